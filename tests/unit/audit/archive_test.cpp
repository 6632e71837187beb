#include "relay/audit/archive.h"

#include <gmock/gmock.h>

#include <ctime>
#include <nlohmann/json.hpp>
#include <numeric>

#include "relay/audit/block_builder.h"
#include "relay/audit/bucket_index.h"
#include "relay/audit/sources.h"
#include "support/temporary_directory.h"

namespace privacy_relay::audit {
namespace {

constexpr std::uint64_t kStreamId = 7;

class ArchiveTest : public testing::Test {
 protected:
  static BlockHeader make_identity(std::uint64_t chain_id) {
    BlockHeader identity;
    identity.set_log_name("relay.0");
    identity.set_verifier("checker");
    identity.set_chain_id(chain_id);
    return identity;
  }

  // Each frame gets a block of its own.
  void add_frames(BlockBuilder& builder, std::uint64_t first_sequence, std::uint64_t end_sequence) {
    for (std::uint64_t sequence = first_sequence; sequence < end_sequence; ++sequence) {
      Record record;
      record.set_stream_id(kStreamId);
      record.set_sequence(sequence);
      record.set_worker_names(std::string(1000, 'w'));
      builder.append_record(record);
      archive_->add_block(builder.take_blocks().at(0).block);
    }
  }

  void seal_blocks(const SealKey& key, std::uint64_t delay_seconds = 0) {
    for (const auto& [hash, block] : std::map(archive_->get_unsealed_blocks())) {
      archive_->add_seal(hash, block, key.create_seal(hash, std::time(nullptr) + delay_seconds));
    }
  }

  Report run_query() {
    Query query;
    query.set_stream_id(kStreamId);
    query.set_last_unix_nanoseconds(INT64_MAX);
    Report report(query, key_);
    EXPECT_THAT(query_directory(directory_.get_path(), report), testing::IsEmpty());
    return report;
  }

  template <typename Value>
  std::vector<Value> read_field(const char* name) {
    std::vector<Value> values;
    for (const std::string& line : run_query().format_frames()) {
      values.push_back(nlohmann::json::parse(line).at(name));
    }
    return values;
  }

  // Turns the frame of block 1 black, and optionally makes the block's header agree.
  void edit_second_block(bool updates_header) {
    Database& database = archive_->get_database();
    BlockHeader header;
    Records records;
    database.execute(
        "SELECT header, records FROM blocks WHERE block_index = 1", {}, [&](const Database::Row& row) {
          ASSERT_TRUE(header.ParseFromString(row.get_bytes(0)) && records.ParseFromString(row.get_bytes(1)));
        });
    records.mutable_records(0)->set_black_reason(0);
    if (updates_header) {
      header.set_records_hash(compute_sha256(records.SerializeAsString()));
    }
    database.execute("UPDATE blocks SET header = ?, records = ? WHERE block_index = 1",
                     {header.SerializeAsString(), records.SerializeAsString()});
  }

  static constexpr std::uint64_t kMaxBytes = 500'000;
  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "relay.sqlite";
  Metrics metrics_;
  SealKey key_{"secret"};
  std::optional<Archive> archive_{std::in_place, path_, kMaxBytes};
  BlockBuilder builder_{make_identity(1), metrics_};
};

TEST_F(ArchiveTest, SealCoversEveryEarlierBlockAndNoLaterOne) {
  add_frames(builder_, 0, 2);
  seal_blocks(key_);
  add_frames(builder_, 2, 3);
  EXPECT_THAT(read_field<std::string>("integrity"), testing::ElementsAre("sealed", "sealed", "unsealed"));
}

TEST_F(ArchiveTest, LastBlocksAreSealedAfterARestart) {
  add_frames(builder_, 0, 2);
  archive_.emplace(path_, kMaxBytes);
  seal_blocks(key_);
  EXPECT_THAT(read_field<std::string>("integrity"), testing::ElementsAre("sealed", "sealed"));
  EXPECT_THAT(archive_.emplace(path_, kMaxBytes).get_unsealed_blocks(), testing::IsEmpty());
}

TEST_F(ArchiveTest, EditedRecordIsEvident) {
  add_frames(builder_, 0, 3);
  seal_blocks(key_);
  edit_second_block(false);
  EXPECT_THAT(read_field<std::string>("integrity"), testing::ElementsAre("sealed", "altered", "sealed"));
}

TEST_F(ArchiveTest, EditWithARecomputedHashBreaksTheChainOrTheSeal) {
  add_frames(builder_, 0, 2);
  seal_blocks(key_);
  edit_second_block(true);
  EXPECT_THAT(read_field<std::string>("integrity"), testing::ElementsAre("altered", "altered"));
  archive_->get_database().execute("DELETE FROM seals");
  add_frames(builder_, 2, 3);
  seal_blocks(key_);
  EXPECT_THAT(read_field<std::string>("integrity"), testing::ElementsAre("altered", "altered", "sealed"));
}

TEST_F(ArchiveTest, RewrittenChainGetsNoSealThatCounts) {
  add_frames(builder_, 0, 1);
  seal_blocks(key_, kMaxSealDelaySeconds + 2);
  BlockBuilder other_builder(make_identity(2), metrics_);
  add_frames(other_builder, 1, 2);
  seal_blocks(SealKey("another secret"));
  EXPECT_THAT(read_field<std::string>("integrity"), testing::ElementsAre("unsealed", "unsealed"));
}

TEST_F(ArchiveTest, DeletedBlockIsReportedAsMissingFrames) {
  add_frames(builder_, 0, 3);
  seal_blocks(key_);
  archive_->get_database().execute("DELETE FROM blocks WHERE block_index = 1");
  const Report::Summary summary = run_query().summarize_frames();
  EXPECT_EQ(summary.missing_count, 1);
  EXPECT_EQ(summary.unsealed_count, 1);
}

TEST_F(ArchiveTest, KeepsTheNewestRecordsWithinTheLimit) {
  add_frames(builder_, 0, 1000);
  const std::vector<std::uint64_t> sequences = read_field<std::uint64_t>("sequence");
  ASSERT_GT(sequences.size(), 100);
  std::vector<std::uint64_t> expected(sequences.size());
  std::iota(expected.begin(), expected.end(), 1000 - sequences.size());
  EXPECT_EQ(sequences, expected);
  archive_.reset();
  EXPECT_LT(std::filesystem::file_size(path_), kMaxBytes * 1.1);
}

TEST_F(ArchiveTest, StopsGrowingWhileTheDiskIsNearlyFull) {
  archive_.emplace(path_, UINT64_MAX, UINT64_MAX);
  add_frames(builder_, 0, 8000);
  archive_.reset();
  EXPECT_LT(std::filesystem::file_size(path_), 5'000'000);
}

TEST_F(ArchiveTest, RestartsDisplaceNoHistory) {
  for (std::uint64_t sequence = 0; sequence < 20; ++sequence) {
    archive_.emplace(path_, kMaxBytes);
    BlockBuilder builder(make_identity(sequence), metrics_);
    add_frames(builder, sequence, sequence + 1);
  }
  EXPECT_EQ(read_field<std::uint64_t>("sequence").size(), 20);
}

TEST_F(ArchiveTest, RecordsThatNoWriterTakesAreDroppedAndCounted) {
  constexpr std::size_t kRecordCount = 20'000;
  Record record;
  record.set_worker_names(std::string(1000, 'w'));
  for (std::size_t index = 0; index < kRecordCount; ++index) {
    builder_.append_record(record);
  }
  std::size_t kept_count = 0;
  for (const BlockBuilder::FinishedBlock& block : builder_.take_blocks()) {
    kept_count += block.record_count;
  }
  EXPECT_LT(kept_count, kRecordCount / 2);
  EXPECT_EQ(get_dropped_record_counter(metrics_).Value(), kRecordCount - kept_count);
}

TEST_F(ArchiveTest, CoverageExcludesCrashesAndDeletedBlocks) {
  const auto list_times = [this] {
    std::vector<std::uint64_t> times;
    for (const Interval& interval : archive_->list_coverage()) {
      times.insert(times.end(), {interval.first_unix_nanoseconds(), interval.last_unix_nanoseconds()});
    }
    return times;
  };
  archive_->add_coverage(10, 10, kUnboundedTime);
  archive_->add_coverage(20, 20, 30);
  archive_->add_coverage(40, 40, 50);
  EXPECT_THAT(list_times(), testing::ElementsAre(10, 10, 20, 30, 40, 50));

  const std::uint64_t frame_time = read_unix_nanoseconds();
  add_frames(builder_, 0, 1);
  archive_->add_coverage(40, 50, kUnboundedTime);
  archive_->get_database().execute("DELETE FROM blocks");
  EXPECT_THAT(list_times(), testing::ElementsAre(testing::Gt(frame_time), kUnboundedTime));
}

// One sealed block with three frames and one event of each of 200 creators.
class BucketIndexTest : public ArchiveTest {
 protected:
  static constexpr std::uint64_t kCreatorCount = 200;

  BucketIndexTest() {
    BlockBuilder builder(make_identity(1), Metrics());
    for (std::uint64_t index = 0; index < 4 * kCreatorCount; ++index) {
      Record record;
      record.set_creator_id(index % kCreatorCount);
      record.set_stream_id(1000 + index % kCreatorCount);
      record.set_sequence(index / kCreatorCount);
      record.set_worker_names("worker of creator " + std::to_string(record.creator_id()) + ".");
      record.set_event(record.sequence() < 3 ? EVENT_NONE : EVENT_ENDED);
      record.event() == EVENT_NONE ? builder.append_record(record) : builder.append_event(record);
    }
    block_ = builder.take_blocks().at(0).block;
    archive_->add_block(block_);
    seal_blocks(key_);
  }

  Report create_report(std::uint64_t creator_id) {
    Query query;
    query.set_creator_id(creator_id);
    query.set_last_unix_nanoseconds(INT64_MAX);
    return {query, key_};
  }

  Evidence find_only_evidence(const Query& query) {
    std::vector<Evidence> items;
    find_evidence(archive_->get_database(), query, [&](Evidence item) { items.push_back(std::move(item)); });
    EXPECT_EQ(items.size(), 1);
    return items.at(0);
  }

  Report::Summary summarize_evidence(std::uint64_t creator_id, const Evidence& evidence) {
    Report report = create_report(creator_id);
    report.add_evidence(evidence, "relay");
    return report.summarize_frames();
  }

  Block block_;
};

TEST_F(BucketIndexTest, SmallExcerptProvesEveryRecordOfItsCreator) {
  for (std::uint64_t creator_id = 0; creator_id < kCreatorCount; ++creator_id) {
    const Evidence evidence = find_only_evidence(create_report(creator_id).get_context_query());
    EXPECT_LT(evidence.block().records().size(), block_.records().size() / 8);
    const Report::Summary summary = summarize_evidence(creator_id, evidence);
    EXPECT_EQ(summary.frame_count, 3);
    EXPECT_THAT(list_unconfirmed_reasons(summary, {}), testing::IsEmpty());
  }
}

TEST_F(BucketIndexTest, EarlierReleaseGetsTheWholeBlock) {
  Query query = create_report(5).get_context_query();
  query.clear_accepts_excerpts();
  const Evidence evidence = find_only_evidence(query);
  EXPECT_EQ(evidence.block().records(), block_.records());
  EXPECT_EQ(check_evidence(evidence, &key_), Integrity::kSealed);
}

TEST_F(BucketIndexTest, ChangedTruncatedOrForeignExcerptIsAltered) {
  const Evidence evidence = find_only_evidence(create_report(5).get_context_query());
  const std::string& excerpt = evidence.block().records();
  std::vector<std::string> forgeries = {create_excerpt(block_.records(), 6).value(), ""};
  for (std::size_t index = 0; index < excerpt.size(); index += 7) {
    forgeries.push_back(excerpt.substr(0, index));
    forgeries.emplace_back(excerpt)[index] ^= 1;
  }
  for (const std::string& forgery : forgeries) {
    Evidence forged = evidence;
    forged.mutable_block()->set_records(forgery);
    EXPECT_THAT(summarize_evidence(5, forged).alterations, testing::SizeIs(1));
  }
}

TEST_F(BucketIndexTest, EditInTheArchiveIsReportedForItsCreator) {
  std::string records = block_.records();
  records[records.find("creator 5.")] = 'C';
  archive_->get_database().execute("UPDATE blocks SET records = ?", {records});
  const Evidence evidence = find_only_evidence(create_report(5).get_context_query());
  EXPECT_THAT(summarize_evidence(5, evidence).alterations, testing::SizeIs(1));
}

}  // namespace
}  // namespace privacy_relay::audit
