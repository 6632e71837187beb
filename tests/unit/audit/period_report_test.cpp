#include "relay/audit/period_report.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace privacy_relay::audit {
namespace {

constexpr std::uint64_t kFrameNanoseconds = 100'000'000;

Record& add_record(Records& records, std::uint64_t sequence, std::uint64_t delay_nanoseconds = 0) {
  Record& record = *records.add_records();
  record.set_sequence(sequence);
  record.set_unix_nanoseconds((sequence + 1) * kFrameNanoseconds - 1 + delay_nanoseconds);
  return record;
}

void add_face(Record& record, const std::string& guest_id, float distance) {
  RevealedFace& face = *record.mutable_disclosure()->add_faces();
  face.set_guest_id(guest_id);
  face.set_distance(distance);
}

// Two windows of 10 frames each.
nlohmann::ordered_json describe_logs(const std::vector<Records>& logs, const SourceErrors& errors = {}) {
  PeriodReport period;
  for (const std::uint64_t first_sequence : {0, 10}) {
    Query query;
    query.set_first_unix_nanoseconds(first_sequence * kFrameNanoseconds);
    query.set_last_unix_nanoseconds((first_sequence + 10) * kFrameNanoseconds - 1);
    Report report(query, std::nullopt);
    for (std::size_t index = 0; index < logs.size(); ++index) {
      BlockHeader header;
      header.set_log_name(std::to_string(index));
      header.set_records_hash(compute_sha256(logs[index].SerializeAsString()));
      Evidence evidence;
      evidence.mutable_block()->set_header(header.SerializeAsString());
      evidence.mutable_block()->set_records(logs[index].SerializeAsString());
      report.add_evidence(evidence, "relay");
    }
    period.add_window(report, errors);
  }
  return period.describe_frames();
}

TEST(PeriodReportTest, IntervalSpansWindowsAndEndsWhenThePersonsChange) {
  Records records;
  for (std::uint64_t sequence = 0; sequence < 20; ++sequence) {
    Record& record = add_record(records, sequence);
    add_face(record, "", sequence == 12 ? 0.75 : 0.5);
    if (sequence >= 15) {
      add_face(record, "ann", 0.25);
    }
  }
  const auto intervals = describe_logs({records}).at("intervals");
  ASSERT_EQ(intervals.size(), 2);
  EXPECT_EQ(intervals[0].at("frame_count"), 15);
  EXPECT_EQ(intervals[0].at("shown").dump(), R"([{"person":"creator","guest_id":null,"max_distance":0.75}])");
  EXPECT_EQ(intervals[1].at("first_sequence"), 15);
  EXPECT_EQ(intervals[1].at("shown").at(1).at("guest_id"), "ann");
}

TEST(PeriodReportTest, RecordWithoutDisclosureDoesNotDenyThatAFaceWasShown) {
  Records records;
  add_record(records, 0);
  add_record(records, 1).mutable_disclosure();
  const auto intervals = describe_logs({records}).at("intervals");
  EXPECT_TRUE(intervals.at(0).at("shown").is_null() && intervals.at(0).at("shows_scene").is_null());
  EXPECT_EQ(intervals.at(1).at("shown").dump(), "[]");
}

TEST(PeriodReportTest, PeriodWithoutRecordsIsConfirmedOnlyIfItsRelaysAreKnown) {
  EXPECT_EQ(describe_logs({}).at("is_confirmed"), true);
  EXPECT_EQ(describe_logs({}, {.may_precede_lists = true}).at("unconfirmed").size(), 1);
}

TEST(MatchingRecordsTest, HaveOnlyTheSubjectAndNeedAWholeBlock) {
  Records records;
  add_record(records, 0).set_creator_id(7);
  add_record(records, 1).set_worker_names("\x18\x07");  // The encoded field of creator 7.
  add_record(records, 2).set_creator_id(8);
  *records.add_events() = records.records(0);
  Query query;
  query.set_creator_id(7);
  query.set_last_unix_nanoseconds(kUnboundedTime);
  const std::string bytes = records.SerializeAsString();
  const Records matches = find_matching_records(bytes, query).value();
  EXPECT_EQ(std::pair(matches.records_size(), matches.events_size()), std::pair(1, 1));
  EXPECT_FALSE(find_matching_records(bytes.substr(0, bytes.size() - 1), query));
  EXPECT_FALSE(find_matching_records(bytes + '\0', query));
  query.set_creator_id(0);
  EXPECT_EQ(find_matching_records(bytes, query).value().records(0).sequence(), 1);
}

TEST(PeriodReportTest, HedgedCopyInTheNextWindowCountsOnceAndNamesWhomItShowed) {
  Records primary;
  for (std::uint64_t sequence = 0; sequence < 20; ++sequence) {
    add_record(primary, sequence).set_black_reason(0);
  }
  Records standby;
  add_face(add_record(standby, 9, 1000), "ann", 0.5);
  const auto description = describe_logs({primary, standby});
  EXPECT_EQ(description.at("verified_frame_count"), 1);
  EXPECT_EQ(description.at("black_frame_count"), 19);
  EXPECT_EQ(description.at("intervals").at(1).at("shown").at(0).at("guest_id"), "ann");
  EXPECT_EQ(description.at("is_confirmed"), false);  // The blocks have no seal.
}

}  // namespace
}  // namespace privacy_relay::audit
