#include "relay/audit/report.h"

#include <gmock/gmock.h>

namespace privacy_relay::audit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t kFrameNanoseconds = 100'000'000;

struct FrameRange {
  std::uint64_t chain_id;
  std::uint64_t first_sequence;
  std::uint64_t end_sequence;
  bool is_black = false;
  std::uint32_t epoch = 0;  // Unless it is 0, EVENT_OPENED precedes the frames.
  Event last_event = EVENT_NONE;
};

// Queries the period of frames 100 to 200.
Report::Summary summarize_ranges(const std::vector<FrameRange>& ranges, bool selects_stream = false) {
  Query query;
  if (selects_stream) {
    query.set_stream_id(0);
  }
  query.set_first_unix_nanoseconds(100 * kFrameNanoseconds);
  query.set_last_unix_nanoseconds(200 * kFrameNanoseconds);
  Report report(query, std::nullopt);
  for (const FrameRange& range : ranges) {
    Records records;
    for (std::uint64_t sequence = range.first_sequence; sequence < range.end_sequence; ++sequence) {
      Record& record = *records.add_records();
      record.set_sequence(sequence);
      record.set_unix_nanoseconds(sequence * kFrameNanoseconds);
      if (range.is_black) {
        record.set_black_reason(0);
      }
    }
    const auto add_event = [&](Event event, std::uint64_t sequence) {
      Record& record = *records.add_events();
      record.set_event(event);
      record.set_epoch(range.epoch);
      record.set_sequence(sequence);
      record.set_unix_nanoseconds(sequence * kFrameNanoseconds - event);
    };
    if (range.epoch > 0) {
      add_event(EVENT_OPENED, range.first_sequence);
    }
    if (range.last_event != EVENT_NONE) {
      add_event(range.last_event, range.end_sequence);
    }
    BlockHeader header;
    header.set_log_name(std::to_string(range.chain_id));
    header.set_verifier("checker");
    header.set_chain_id(range.chain_id);
    header.set_records_hash(compute_sha256(records.SerializeAsString()));
    Evidence evidence;
    evidence.mutable_block()->set_header(header.SerializeAsString());
    evidence.mutable_block()->set_records(records.SerializeAsString());
    report.add_evidence(evidence, "relay");
  }
  return report.summarize_frames();
}

TEST(Report, ContextCoversThePeriodAndIsNotCounted) {
  const Report::Summary summary = summarize_ranges({{1, 0, 60}, {1, 70, 300}});
  EXPECT_TRUE(summary.is_period_covered);
  EXPECT_EQ(summary.frame_count, 101);
  EXPECT_EQ(summary.missing_count, 0);
  EXPECT_THAT(summary.incomplete_log_names, IsEmpty());
}

TEST(Report, FindsMissingRecordsAtBothEndsOfThePeriod) {
  EXPECT_THAT(summarize_ranges({{1, 150, 300}}).incomplete_log_names, ElementsAre("1"));
  EXPECT_FALSE(summarize_ranges({{1, 0, 150}}).is_period_covered);
  EXPECT_EQ(summarize_ranges({{1, 0, 90}, {1, 110, 190}, {1, 220, 300}}).missing_count, 50);
}

TEST(Report, BlackRecordAfterAFailoverNeedsThePreviousRelaysRecord) {
  EXPECT_THAT(summarize_ranges({{1, 0, 150}, {2, 148, 153, true, 2}, {2, 153, 300}}).incomplete_log_names,
              ElementsAre("1"));
  EXPECT_THAT(summarize_ranges({{1, 0, 150}, {1, 150, 153, true}, {1, 153, 300}}).incomplete_log_names,
              IsEmpty());
}

TEST(Report, RecordsThatStopInThePeriodNeedAClosingEvent) {
  EXPECT_THAT(summarize_ranges({{1, 0, 150}}).incomplete_log_names, ElementsAre("1"));
  EXPECT_THAT(summarize_ranges({{1, 0, 150, false, 1, EVENT_HEARTBEAT}}).incomplete_log_names,
              ElementsAre("1"));
  EXPECT_THAT(summarize_ranges({{1, 0, 140}, {1, 150, 150, false, 0, EVENT_ENDED}}).incomplete_log_names,
              ElementsAre("1"));
  EXPECT_THAT(summarize_ranges({{1, 0, 150, false, 1, EVENT_ENDED}}).incomplete_log_names, IsEmpty());
  EXPECT_THAT(summarize_ranges({{1, 0, 150, false, 1, EVENT_CLOSED}}).incomplete_log_names, IsEmpty());
}

TEST(Report, ReturnToAnEarlierRelayNeedsTheEpochInBetween) {
  const FrameRange first{1, 0, 130, false, 1, EVENT_CLOSED};
  const FrameRange third{1, 130, 300, true, 3};
  EXPECT_FALSE(summarize_ranges({first, third}).is_period_covered);
  EXPECT_THAT(summarize_ranges({first, {2, 130, 135, false, 2}, third}).incomplete_log_names,
              testing::Contains("2"));
  EXPECT_TRUE(summarize_ranges({first, {2, 130, 135, false, 2, EVENT_CLOSED}, third}).is_period_covered);
}

TEST(Report, HandoverNeedsRecordsOfBothRelays) {
  const FrameRange first{1, 0, 150, false, 1, EVENT_MOVED};
  const FrameRange second{2, 150, 300, false, 2};
  EXPECT_TRUE(summarize_ranges({first}).has_unrecorded_relay);
  EXPECT_TRUE(summarize_ranges({second}).has_unrecorded_relay);
  EXPECT_FALSE(summarize_ranges({first, second}).has_unrecorded_relay);
}

TEST(Report, EndCoversTheRestOfThePeriodOnlyForItsOwnStream) {
  const FrameRange ended{1, 0, 150, false, 1, EVENT_ENDED};
  EXPECT_TRUE(summarize_ranges({ended}, /*selects_stream=*/true).is_period_covered);
  EXPECT_FALSE(summarize_ranges({ended}).is_period_covered);
  EXPECT_FALSE(
      summarize_ranges({{1, 0, 150, false, 1, EVENT_CLOSED}}, /*selects_stream=*/true).is_period_covered);
}

}  // namespace
}  // namespace privacy_relay::audit
