#include "store/supervisor/etcd_log.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>
#include <iterator>

#include "store/supervisor/etcd_log_segment.h"
#include "support/temporary_directory.h"

namespace privacy_relay::store_supervisor {
namespace {

using etcd_log::Record;

// The integration tests cover compatibility with real etcd logs.
class EtcdLogTest : public testing::Test {
 protected:
  EtcdLogTest() { start_segment(); }

  void start_segment() {
    path_ = directory_.get_path() / fmt::format("member/wal/{:016x}-0.wal", segment_count_++);
    std::filesystem::create_directories(path_.parent_path());
    append_record(Record::CHECKSUM, etcd_log::Metadata());
    etcd_log::Metadata metadata;
    metadata.set_member_id(5);
    metadata.set_cluster_id(6);
    append_record(Record::METADATA, metadata);
  }

  void append_entry(std::uint64_t term, std::uint64_t index) {
    etcd_log::Entry entry;
    entry.set_term(term);
    entry.set_index(index);
    append_record(Record::ENTRY, entry);
  }

  void append_hard_state(std::uint64_t term, std::uint64_t commit_index) {
    etcd_log::HardState hard_state;
    hard_state.set_term(term);
    hard_state.set_commit_index(commit_index);
    append_record(Record::HARD_STATE, hard_state);
  }

  void append_snapshot(std::uint64_t term, std::uint64_t index) {
    etcd_log::Snapshot snapshot;
    snapshot.set_term(term);
    snapshot.set_index(index);
    append_record(Record::SNAPSHOT, snapshot);
  }

  void append_record(Record::Type type, const google::protobuf::MessageLite& message) {
    std::ofstream(path_, std::ios::app) << encode_log_record(type, message, checksum_);
  }

  LogPosition read_position() { return read_log_summary(directory_.get_path()).value().last_position; }

  TemporaryDirectory directory_;
  std::filesystem::path path_;
  std::uint32_t checksum_ = 0;
  unsigned segment_count_ = 0;
};

TEST_F(EtcdLogTest, LogWithoutEntriesIsEmpty) {
  EXPECT_EQ(read_log_summary(directory_.get_path()), std::nullopt);
  EXPECT_EQ(read_log_summary(directory_.get_path() / "missing"), std::nullopt);
}

TEST_F(EtcdLogTest, LaterEntryTruncatesTheLog) {
  append_entry(2, 8);
  append_entry(2, 9);
  append_entry(3, 8);
  append_hard_state(4, 7);
  EXPECT_EQ(read_log_summary(directory_.get_path()), (LogSummary{6, {3, 8}, 4}));
}

TEST_F(EtcdLogTest, FindsTheLastEntryInAnEarlierSegment) {
  append_entry(2, 9);
  start_segment();
  append_hard_state(2, 9);
  append_snapshot(2, 5);
  EXPECT_EQ(read_position(), (LogPosition{2, 9}));
}

TEST_F(EtcdLogTest, SnapshotCountsOnceItIsCommitted) {
  append_entry(2, 9);
  append_snapshot(3, 500);
  EXPECT_EQ(read_position(), (LogPosition{2, 9}));
  append_hard_state(3, 500);
  EXPECT_EQ(read_position(), (LogPosition{3, 500}));
}

TEST_F(EtcdLogTest, IgnoresARecordWithAWrongChecksum) {
  append_entry(2, 9);
  ++checksum_;
  append_entry(2, 10);
  EXPECT_EQ(read_position(), (LogPosition{2, 9}));
}

TEST_F(EtcdLogTest, RefusesAnIntactRecordWithAnUnknownField) {
  append_entry(2, 9);
  etcd_log::HardState snapshot_with_third_field;
  snapshot_with_third_field.set_commit_index(1);
  append_record(Record::SNAPSHOT, snapshot_with_third_field);
  append_entry(2, 10);
  const std::uintmax_t size = std::filesystem::file_size(path_);
  EXPECT_THROW(read_position(), std::runtime_error);
  EXPECT_THROW(commit_log_for_recovery(directory_.get_path(), 7), std::runtime_error);
  EXPECT_EQ(std::filesystem::file_size(path_), size);
}

TEST_F(EtcdLogTest, SegmentInAnotherFormatIsNotTakenForAnEmptyLog) {
  std::ofstream(path_) << "another format";
  EXPECT_THROW(static_cast<void>(read_log_summary(directory_.get_path())), std::runtime_error);
}

TEST_F(EtcdLogTest, RecoveryReplacesATornRecordAndCommitsEverything) {
  append_hard_state(2, 3);
  append_entry(2, 9);
  append_entry(2, 10);
  std::filesystem::resize_file(path_, std::filesystem::file_size(path_) - 9);
  std::filesystem::resize_file(path_, 4096);

  commit_log_for_recovery(directory_.get_path(), 7);

  std::ifstream file(path_);
  const LogSegment segment = parse_log_segment(std::string(std::istreambuf_iterator<char>(file), {}));
  EXPECT_EQ(segment.last_entry, (LogPosition{7, 10}));
  EXPECT_EQ(segment.hard_state.commit_index(), 10);
  EXPECT_EQ(segment.valid_byte_count, std::filesystem::file_size(path_));
}

}  // namespace
}  // namespace privacy_relay::store_supervisor
