#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "controller/backup/revision_marker.h"
#include "controller/backup/store_restore.h"
#include "controller/registry/shard_ownership.h"
#include "controller/registry/store_format.h"
#include "protocol/direct_overrides.h"
#include "support/memory_store.h"
#include "support/simulated_network.h"
#include "support/temporary_directory.h"

namespace privacy_relay::backup {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::uint64_t kOverridesId = to_integer(kOverridesRecordId);

std::string make_override_list(const std::string& forced_creator) {
  wire::OverrideList list;
  list.add_entries()->set_target(forced_creator);
  return list.SerializeAsString();
}

class RestoreTest : public testing::Test {
 protected:
  // Commits one write, and adds it to the records of `controllers`.
  void write_face(std::uint64_t creator_id, const std::string& reference,
                  const std::vector<int>& controllers = {0, 1, 2}) {
    wire::LogBatch batch;
    batch.mutable_previous()->set_revision(revision_++);
    batch.set_history_id(history_id_);
    wire::FaceRecord& record = *batch.add_records();
    record.set_creator_id(creator_id);
    record.set_version(revision_);
    record.set_reference(reference);
    store_->apply_transaction({.puts = registry::encode_batch(cipher_, batch)});
    for (const int controller : controllers) {
      records_.at(controller)
          .append_writes({{creator_id, revision_, reference.empty(),
                           creator_id == kOverridesId ? reference : "", history_id_}},
                         {});
    }
  }

  wire::FaceRecord read_face(std::uint64_t creator_id) {
    const store::StoreEntry entry =
        execute_({.reads = {{.begin_key = registry::get_record_key(CreatorId{creator_id})}}})
            .ranges.at(0)
            .at(0);
    return decode_face_record(cipher_, entry.key, entry.value);
  }

  void expect_refused_restore(const std::string& cause) {
    const std::int64_t store_revision = store_->get_revision();
    EXPECT_THAT([&] { restore_store(execute_, cipher_, options_); },
                ThrowsMessage<std::runtime_error>(HasSubstr(cause)));
    EXPECT_EQ(store_->get_revision(), store_revision);
  }

  void expect_refused_backup(const std::string& cause) {
    const std::uint64_t record_count = verify_backup(cipher_, get_path("backup")).record_count;
    EXPECT_THAT([&] { write_backup(execute_, cipher_, get_path("backup")); },
                ThrowsMessage<std::runtime_error>(HasSubstr(cause)));
    EXPECT_EQ(verify_backup(cipher_, get_path("backup")).record_count, record_count);
  }

  void lose_store() { store_.emplace(runtime_); }
  [[nodiscard]] std::filesystem::path get_path(const char* name) const {
    return directory_.get_path() / name;
  }

  SimulatedNetwork network_{1};
  Runtime& runtime_ = network_.add_node("controller", Role::kController);
  registry::RecordCipher cipher_{runtime_, "key"};
  std::optional<MemoryStoreBackend> store_{std::in_place, runtime_};
  TransactionExecutor execute_ = [this](const store::StoreTransaction& transaction) {
    return store_->apply_transaction(transaction);
  };
  TemporaryDirectory directory_;
  std::array<ChangeRecord, 3> records_{ChangeRecord(get_path("0")), ChangeRecord(get_path("1")),
                                       ChangeRecord(get_path("2"))};
  RestoreOptions options_{.backup_path = get_path("backup"),
                          .record_paths = {{get_path("0")}, {get_path("1")}, {}}};
  std::uint64_t revision_ = 0;
  std::uint64_t history_id_ = 1;
};

TEST_F(RestoreTest, BackupCopiesUnevenIdsWithALinearNumberOfVisitedKeys) {
  std::set<std::uint64_t> creator_ids = {0, (std::uint64_t{1} << 63U) - 1};
  for (std::uint64_t index = 0; index < 20'000; ++index) {
    creator_ids.insert({0xfff00 + index, index << 40U, runtime_.generate_random() >> 1U});
  }
  for (const std::uint64_t creator_id : creator_ids) {
    write_face(creator_id, "face", {});
  }
  std::size_t visited_count = 0;
  const auto execute = [&](const store::StoreTransaction& transaction) {
    for (const store::StoreRange& range : transaction.reads) {
      visited_count += execute_({.reads = {{range.begin_key, range.end_key}}}).ranges[0].size();
    }
    return execute_(transaction);
  };
  EXPECT_EQ(write_backup(execute, cipher_, options_.backup_path).record_count, creator_ids.size());
  EXPECT_LT(visited_count, 16 * creator_ids.size());
}

TEST_F(RestoreTest, RecordsFillEachOthersGapsAndARemainingGapIsRefused) {
  write_face(1, "face");
  write_face(2, "face");
  write_backup(execute_, cipher_, options_.backup_path);
  write_face(1, "", {2});
  write_face(3, "face", {0, 1});
  lose_store();
  EXPECT_THAT([&] { restore_store(execute_, cipher_, options_); },
              ThrowsMessage<std::runtime_error>(HasSubstr("no change record has revision 3")));
  EXPECT_EQ(store_->get_revision(), 1);

  options_.record_paths[2] = {get_path("2")};
  const RestoreSummary summary = restore_store(execute_, cipher_, options_);
  EXPECT_EQ(read_face(1).reference(), "");
  EXPECT_EQ(read_face(2).reference(), "face");
  EXPECT_THAT(summary.lost_creator_ids, testing::ElementsAre(3));
}

TEST_F(RestoreTest, WithoutARecordALaterRestoreStillIssuesHigherIdentifiers) {
  write_face(1, "face");
  write_backup(execute_, cipher_, options_.backup_path);
  options_.record_paths = {{}, {}, {}};
  options_.accepts_incomplete_record = true;
  lose_store();
  const RestoreSummary first = restore_store(execute_, cipher_, options_);
  options_.time += std::chrono::hours(1);
  // Without the marker of the term, only the clock is left.
  for (const auto& entry : std::filesystem::directory_iterator(options_.backup_path.parent_path())) {
    if (entry.path().filename().string().find("-term-") != std::string::npos) {
      std::filesystem::remove(entry);
    }
  }
  lose_store();
  const RestoreSummary second = restore_store(execute_, cipher_, options_);
  EXPECT_THAT(second.incompleteness, HasSubstr("only 0 of 3"));
  EXPECT_GT(second.new_revision, first.new_revision + std::uint64_t{3600} * 1'000'000);
  EXPECT_EQ(second.new_term, first.new_term + 60);
  lose_store();
  EXPECT_EQ(restore_store(execute_, cipher_, options_).new_term, second.new_term + 1000);
}

TEST_F(RestoreTest, LeaseSerialsExceedThoseOfStartsAfterTheBackup) {
  const std::string key = registry::get_groups_key(2);
  wire::StoredLeaseGroups groups;
  groups.set_start_count(7);
  groups.add_groups()->add_members("relay:1");
  store_->apply_transaction({.puts = {{key, groups.SerializeAsString()}}});
  write_backup(execute_, cipher_, options_.backup_path);
  options_.accepts_incomplete_record = true;
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    const std::uint64_t last_start_count = groups.start_count() + 50;
    lose_store();
    options_.time += std::chrono::hours(1);
    restore_store(execute_, cipher_, options_);
    ASSERT_TRUE(groups.ParseFromString(execute_({.reads = {{.begin_key = key}}}).ranges.at(0).at(0).value));
    EXPECT_GE(groups.start_count(), last_start_count);
    EXPECT_TRUE(groups.groups().empty());
  }
}

TEST_F(RestoreTest, RecordOverridesAClockThatIsBehind) {
  write_backup(execute_, cipher_, options_.backup_path);
  records_[0].append_writes({}, {.revision = std::uint64_t{1} << 40U, .term = 5000});
  wire::RecordedState state;
  state.mutable_restores()->add_restores()->set_new_revision(std::uint64_t{1} << 40U);
  state.mutable_groups()->set_start_count(9000);
  records_[0].write_state(state);
  options_.time = {};
  const RestoreSummary summary = restore_store(execute_, cipher_, options_);
  EXPECT_GT(summary.new_revision, std::uint64_t{1} << 40U);
  EXPECT_GT(summary.new_term, 5000);
  wire::StoredLeaseGroups groups;
  ASSERT_TRUE(groups.ParseFromString(
      execute_({.reads = {{.begin_key = registry::get_groups_key(0)}}}).ranges.at(0).at(0).value));
  EXPECT_GT(groups.start_count(), 9000);
}

TEST_F(RestoreTest, DeletionDuringTheBackupIsRepeated) {
  constexpr std::uint64_t kCreatorCount = 600;
  for (std::uint64_t creator_id = 0; creator_id < kCreatorCount; ++creator_id) {
    write_face(creator_id, "face", {});
  }
  const auto execute_and_write = [&](const store::StoreTransaction& transaction) {
    store::StoreResult result = execute_(transaction);
    if (result.ranges[0].size() > 100) {
      write_face(0, "");
      write_face(kCreatorCount - 1, "new face");
    }
    return result;
  };
  EXPECT_EQ(write_backup(execute_and_write, cipher_, options_.backup_path).record_count, kCreatorCount);
  lose_store();
  EXPECT_THAT(restore_store(execute_, cipher_, options_).lost_creator_ids, testing::IsEmpty());
  EXPECT_EQ(read_face(0).reference(), "");
  EXPECT_EQ(read_face(kCreatorCount - 1).reference(), "new face");
}

TEST_F(RestoreTest, InterruptionAtAnyStepLeavesNoReadableRegistryAndCanBeRepeated) {
  write_face(1, "face");
  write_face(2, "face");
  write_backup(execute_, cipher_, options_.backup_path);
  write_face(1, "");
  for (int step_count = 0;; ++step_count) {
    lose_store();
    int remaining_count = step_count;
    try {
      restore_store(
          [&](const store::StoreTransaction& transaction) {
            return remaining_count-- > 0 ? execute_(transaction) : throw std::runtime_error("interrupted");
          },
          cipher_, options_);
      EXPECT_GT(step_count, 5);
      return;
    } catch (const std::runtime_error& error) {
      ASSERT_STREQ(error.what(), "interrupted");
    }
    if (store_->get_revision() > 1) {
      EXPECT_THROW(static_cast<void>(read_store_history(execute_, cipher_)), std::runtime_error);
    }
    restore_store(execute_, cipher_, options_);
    EXPECT_EQ(read_face(1).reference(), "");
    EXPECT_EQ(read_face(2).reference(), "face");
  }
}

TEST_F(RestoreTest, BackupIsNotReplacedByAnEmptyStoreOrAnotherHistory) {
  write_face(1, "face");
  write_backup(execute_, cipher_, options_.backup_path);
  lose_store();
  expect_refused_backup("the store is at revision 0, but revision 1 was committed earlier");
  revision_ = 0;
  history_id_ = 2;
  write_face(2, "face", {});
  write_face(3, "face", {});
  expect_refused_backup("lacks revision 1 of history 0000000000000001");
  EXPECT_THROW(write_backup(execute_, cipher_, get_path("other"), {registry::make_position(1, 1)}),
               std::runtime_error);
  EXPECT_FALSE(std::filesystem::exists(get_path("other")));
}

TEST_F(RestoreTest, BackupIsReplacedOnlyAfterARestoreThatHadItsContent) {
  write_face(1, "face");
  std::ofstream(options_.backup_path) << "no backup";
  write_backup(execute_, cipher_, options_.backup_path);
  lose_store();
  restore_store(execute_, cipher_,
                {.record_paths = options_.record_paths, .accepts_incomplete_record = true});
  expect_refused_backup("the store was restored from revision 0");
  lose_store();
  restore_store(execute_, cipher_, options_);
  EXPECT_EQ(write_backup(execute_, cipher_, options_.backup_path).record_count, 1);
}

TEST_F(RestoreTest, DamagedEntryOfABackupIsRefusedInBothFormats) {
  write_face(kOverridesId, make_override_list("8"));
  write_backup(execute_, cipher_, options_.backup_path);
  lose_store();
  Database backup(options_.backup_path);
  backup.execute("UPDATE entries SET value = '7' WHERE key = ?", {registry::get_history_key(1)});
  expect_refused_restore("its checksum is");
  backup.execute("UPDATE summary SET format_version = 1");
  backup.execute("UPDATE entries SET key = 'x' WHERE key = ?",
                 {registry::get_record_key(kOverridesRecordId)});
  expect_refused_restore("unknown key");
}

TEST_F(RestoreTest, TwoHistoriesAreRefusedOrMergedWithEveryDeletionAndOverride) {
  write_face(1, "face");
  write_backup(execute_, cipher_, options_.backup_path);
  const std::int64_t store_revision = store_->get_revision();
  write_face(1, "", {0});
  write_face(kOverridesId, make_override_list("8"), {0});
  store_->roll_back(store_revision);
  revision_ = 1;
  history_id_ = 2;
  write_face(2, "face", {1});
  write_face(3, "face", {1});
  write_face(kOverridesId, make_override_list("9"), {1});
  for (const std::filesystem::path& backup_path : {std::filesystem::path(), get_path("backup")}) {
    options_.backup_path = backup_path;
    options_.accepts_incomplete_record = false;
    expect_refused_restore("two histories have written revision 3");
    options_.accepts_incomplete_record = true;
    restore_store(execute_, cipher_, options_);
    EXPECT_EQ(read_face(1).reference(), "");
    EXPECT_THAT(read_face(kOverridesId).reference(),
                testing::AllOf(HasSubstr(make_override_list("8")), HasSubstr(make_override_list("9"))));
    lose_store();
  }
}

TEST_F(RestoreTest, RecordThatBeganAtTheRolledBackRevisionDoesNotCount) {
  write_face(1, "face", {0});
  wire::RecordedState state;
  state.set_first_revision(1);
  records_[1].write_state(state);
  records_[1].append_writes({}, {.revision = 1});
  options_.backup_path.clear();
  expect_refused_restore("may have been created after the loss");
}

TEST_F(RestoreTest, DamagedRecordIsIgnoredAndDoesNotCount) {
  write_face(1, "face");
  write_backup(execute_, cipher_, options_.backup_path);
  write_face(kOverridesId, make_override_list("8"));
  Database(get_path("0"))
      .execute("UPDATE writes SET overrides = ? WHERE version = 2", {make_override_list("9")});
  lose_store();
  expect_refused_restore("is damaged");
  options_.record_paths[2] = {get_path("2")};
  restore_store(execute_, cipher_, options_);
  EXPECT_EQ(read_face(kOverridesId).reference(), make_override_list("8"));
}

TEST_F(RestoreTest, DamageToAnyTableOfARecordIsDetected) {
  int index = 0;
  for (const char* damage :
       {"DELETE FROM writes WHERE version = 2", "UPDATE progress SET term = 9", "DELETE FROM state",
        "DELETE FROM checksums", "UPDATE revision_ranges SET first = 0", "UPDATE histories SET last = 9"}) {
    const std::filesystem::path path = get_path("damaged").concat(std::to_string(++index));
    ChangeRecord(path).append_writes({{1, 1, false, "", history_id_}, {2, 2, true, "", history_id_}}, {});
    EXPECT_EQ(read_recorded_changes({{path}}, {}, true).incompleteness, "");
    Database(path).execute(damage);
    EXPECT_THAT(read_recorded_changes({{path}}, {}, true).incompleteness, HasSubstr("is damaged")) << damage;
  }
}

TEST_F(RestoreTest, WriteThatIsRecordedAgainReplacesNothingNewer) {
  write_backup(execute_, cipher_, options_.backup_path);
  write_face(1, "face", {0});
  write_face(1, "", {0});
  write_face(2, "face", {0});
  records_[0].append_writes({{2, 3, false, "", history_id_}, {1, 1, false, "", history_id_}}, {});
  lose_store();
  EXPECT_EQ(restore_store(execute_, cipher_, options_).replayed_deletion_count, 1);
}

TEST_F(RestoreTest, BackupReplacesTheTargetOfASymbolicLink) {
  std::filesystem::create_symlink(get_path("backup"), get_path("link"));
  write_backup(execute_, cipher_, get_path("link"));
  EXPECT_THROW(write_backup(execute_, cipher_, directory_.get_path()), std::runtime_error);
  write_face(1, "face");
  write_backup(execute_, cipher_, get_path("link"));
  EXPECT_EQ(verify_backup(cipher_, get_path("backup")).record_count, 1);
}

TEST_F(RestoreTest, SlowerOfTwoBackupsSucceedsAndKeepsTheNewerFile) {
  const auto execute_and_overtake = [&](const store::StoreTransaction& transaction) {
    store::StoreResult result = execute_(transaction);
    if (revision_ == 0) {
      write_face(1, "face");
      write_backup(execute_, cipher_, options_.backup_path);
    }
    return result;
  };
  write_backup(execute_and_overtake, cipher_, options_.backup_path);
  EXPECT_EQ(verify_backup(cipher_, options_.backup_path).history.head.revision(), 1);
}

TEST_F(RestoreTest, NoDelayedRequestRevivesADeletedFace) {
  write_face(1, "face");
  write_backup(execute_, cipher_, options_.backup_path);
  write_face(1, "");
  lose_store();
  std::vector<store::StoreTransaction> earlier_transactions;
  restore_store(
      [&](const store::StoreTransaction& transaction) {
        store::StoreResult result = execute_(transaction);
        std::ranges::for_each(earlier_transactions, execute_);
        earlier_transactions.insert(earlier_transactions.begin(), transaction);
        return result;
      },
      cipher_, options_);
  EXPECT_EQ(read_face(1).reference(), "");
}

TEST_F(RestoreTest, RepetitionAfterTheLastWriteListsTheSameLostCreators) {
  write_face(1, "face");
  write_face(3, "face");
  write_backup(execute_, cipher_, options_.backup_path);
  write_face(1, "second face");
  write_face(2, "face");
  lose_store();
  for (const std::filesystem::path& backup_path :
       {get_path("backup"), get_path("backup"), std::filesystem::path()}) {
    options_.backup_path = backup_path;
    EXPECT_THAT(restore_store(execute_, cipher_, options_).lost_creator_ids, testing::ElementsAre(1, 2));
    EXPECT_EQ(read_face(3).reference(), "face");
  }
}

class CellRestoreTest : public RestoreTest {
 protected:
  static constexpr std::array kCells = {CellId{0}, CellId{1}};

  CellRestoreTest() {
    options_.fetch_other_tables = [this] {
      ++fetch_count_;
      return std::vector{ShardTable::create_initial(kCells[1], kCells)};
    };
  }

  static std::uint64_t find_creator(CellId cell) {
    std::uint64_t creator_id = 0;
    while (get_default_cell(get_shard(CreatorId{creator_id}), kCells) != cell) {
      ++creator_id;
    }
    return creator_id;
  }

  void write_table(const ShardTable& table, const std::vector<int>& controllers = {0, 1, 2}) {
    wire::OverrideList list;
    list.set_shard_table(table.serialize());
    write_face(kOverridesId, list.SerializeAsString(), controllers);
  }

  ShardTable read_table() {
    return registry::decode_shard_table(read_face(kOverridesId).reference(), options_.cell, true).value();
  }

  const std::uint64_t own_creator_ = find_creator(kCells[0]);
  const std::uint64_t foreign_creator_ = find_creator(kCells[1]);
  int fetch_count_ = 0;
};

TEST_F(CellRestoreTest, ChangeRecordsKeepAnOldBackupFromTakingShardsBack) {
  write_face(own_creator_, "face");
  write_backup(execute_, cipher_, options_.backup_path);
  write_face(own_creator_, "later face");
  write_face(foreign_creator_, "face");
  write_table(ShardTable::create_initial(kCells[0], kCells));
  lose_store();
  EXPECT_THAT(restore_store(execute_, cipher_, options_).lost_creator_ids,
              testing::ElementsAre(own_creator_));
  EXPECT_EQ(read_table().get_map(), ShardTable::create_initial(kCells[0], kCells).get_map());
  EXPECT_FALSE(read_table().is_served(CreatorId{foreign_creator_}));
  EXPECT_EQ(fetch_count_, 0);
}

TEST_F(CellRestoreTest, WithoutChangeRecordsTheOtherCellsDecideAndNoLaterRestoreForgetsThat) {
  write_face(own_creator_, "face");
  write_backup(execute_, cipher_, options_.backup_path);
  lose_store();
  const RecordPaths record_paths = std::exchange(options_.record_paths, {{}, {}, {}});
  options_.accepts_incomplete_record = true;
  const RestoreSummary summary = restore_store(execute_, cipher_, options_);
  EXPECT_TRUE(read_table().is_served(CreatorId{own_creator_}));
  EXPECT_FALSE(read_table().is_served(CreatorId{foreign_creator_}));

  wire::RecordedState state;
  *state.mutable_restores() = read_store_history(execute_, cipher_).restores;
  for (ChangeRecord& record : records_) {
    record.write_state(state);
    record.append_writes({}, {.revision = summary.new_revision});
  }
  lose_store();
  options_.record_paths = record_paths;
  options_.accepts_incomplete_record = false;
  expect_refused_restore("no change record has revision 2");
}

TEST_F(CellRestoreTest, CellThatHasLostEverythingRegainsTheShardsThatOthersName) {
  options_ = {.record_paths = {{}, {}, {}},
              .accepts_incomplete_record = true,
              .fetch_other_tables = options_.fetch_other_tables};
  restore_store(execute_, cipher_, options_);
  EXPECT_EQ(read_table().list_shards(wire::SHARD_SERVED),
            ShardTable::create_initial(kCells[0], kCells).list_shards(wire::SHARD_SERVED));
}

TEST_F(CellRestoreTest, SourceKeepsItsFrozenShardsAndErasesThoseThatHaveLeft) {
  write_face(foreign_creator_, "face");
  write_backup(execute_, cipher_, options_.backup_path);
  ShardTable table = ShardTable::create_initial(kCells[0], kCells);
  table.set_state(get_shard(CreatorId{own_creator_}), wire::SHARD_FROZEN);
  table.get_moves().mutable_outgoing()->set_move_id(5);
  write_table(table);
  lose_store();
  restore_store(execute_, cipher_, options_);
  EXPECT_EQ(read_table().get_state(get_shard(CreatorId{own_creator_})), wire::SHARD_FROZEN);
  EXPECT_EQ(read_table().get_moves().outgoing().move_id(), 5);
  EXPECT_NE(read_table().get_moves().erasure_id(), 0);
}

TEST_F(CellRestoreTest, TargetAbandonsItsCopyAndNamesTheArrivedCreatorsThatItHasLost) {
  write_table(ShardTable(kCells[0]));
  write_backup(execute_, cipher_, options_.backup_path);
  write_face(own_creator_, "arrived face");
  write_face(foreign_creator_, "copied face");
  ShardTable table = ShardTable::create_initial(kCells[0], kCells);
  table.set_state(get_shard(CreatorId{foreign_creator_}), wire::SHARD_ARRIVING);
  table.get_moves().mutable_incoming()->set_token(5);
  write_table(table);
  lose_store();
  EXPECT_THAT(restore_store(execute_, cipher_, options_).lost_creator_ids,
              testing::ElementsAre(own_creator_));
  EXPECT_TRUE(read_table().is_served(CreatorId{own_creator_}));
  EXPECT_FALSE(read_table().has_token(5));
  EXPECT_EQ(read_table().get_state(get_shard(CreatorId{foreign_creator_})), wire::SHARD_FOREIGN);
}

TEST_F(CellRestoreTest, WithoutChangeRecordsItWaitsForACellThatIsReceivingItsShards) {
  write_face(own_creator_, "face");
  write_backup(execute_, cipher_, options_.backup_path);
  lose_store();
  options_.record_paths = {{}, {}, {}};
  options_.accepts_incomplete_record = true;
  options_.fetch_other_tables = [] {
    ShardTable table(kCells[1]);
    table.get_moves().mutable_incoming()->set_peer_cell_id(0);
    return std::vector{table};
  };
  expect_refused_restore("cell 1 is receiving shards");
}

TEST_F(CellRestoreTest, RevisionsThatAMoveSkipsAreNoGapInTheChangeRecord) {
  write_face(own_creator_, "face");
  write_backup(execute_, cipher_, options_.backup_path);
  for (ChangeRecord& record : records_) {
    record.append_writes({{.creator_id = own_creator_,
                           .version = 900,
                           .is_deletion = true,
                           .history_id = history_id_,
                           .skipped_revision_count = 898}},
                         {});
  }
  lose_store();
  EXPECT_EQ(restore_store(execute_, cipher_, options_).replayed_deletion_count, 1);
}

TEST_F(CellRestoreTest, BackupOrChangeRecordOfAnotherCellIsRefused) {
  write_face(own_creator_, "face");
  write_backup(execute_, cipher_, options_.backup_path);
  write_table(ShardTable::create_initial(kCells[1], kCells));
  lose_store();
  expect_refused_restore("a change record belongs to cell 1, expected cell 0");
  options_.cell = kCells[1];
  expect_refused_restore("the backup belongs to cell 0, expected cell 1");
}

}  // namespace
}  // namespace privacy_relay::backup
