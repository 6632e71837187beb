#include "audit/report.h"

#include <gtest/gtest.h>

namespace privacy_relay::audit {
namespace {

constexpr std::uint64_t kFrameNanoseconds = 100'000'000;

struct FrameRange {
  std::uint64_t chain_id;
  std::uint64_t first_sequence;
  std::uint64_t end_sequence;
  bool is_black = false;
};

// Queries the period of frames 100 to 200.
Report::Summary summarize_ranges(const std::vector<FrameRange>& ranges) {
  Query query;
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
    BlockHeader header;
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
  EXPECT_EQ(summary.missing_count + summary.missing_start_count, 0);
}

TEST(Report, FindsMissingRecordsAtBothEndsOfThePeriod) {
  EXPECT_EQ(summarize_ranges({{1, 150, 300}}).missing_start_count, 1);
  EXPECT_FALSE(summarize_ranges({{1, 0, 150}}).is_period_covered);
  EXPECT_EQ(summarize_ranges({{1, 0, 90}, {1, 110, 190}, {1, 220, 300}}).missing_count, 50);
}

TEST(Report, BlackRecordAfterAFailoverNeedsThePreviousRelaysRecord) {
  EXPECT_EQ(summarize_ranges({{1, 0, 150}, {2, 148, 153, true}, {2, 153, 300}}).failover_black_count, 3);
  EXPECT_EQ(summarize_ranges({{1, 0, 150}, {1, 150, 153, true}, {1, 153, 300}}).failover_black_count, 0);
}

}  // namespace
}  // namespace privacy_relay::audit
