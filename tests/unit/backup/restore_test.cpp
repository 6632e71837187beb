#include <gmock/gmock.h>

#include "backup/store_restore.h"
#include "registry/store_format.h"
#include "support/memory_store.h"
#include "support/simulated_network.h"
#include "support/temporary_directory.h"

namespace privacy_relay::backup {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class RestoreTest : public testing::Test {
 protected:
  // Commits one write, and adds it to the records of `controllers`.
  void write_face(std::uint64_t creator_id, const std::string& reference,
                  const std::vector<int>& controllers = {0, 1, 2}) {
    wire::LogBatch batch;
    batch.mutable_previous()->set_revision(revision_++);
    wire::FaceRecord& record = *batch.add_records();
    record.set_creator_id(creator_id);
    record.set_version(revision_);
    record.set_reference(reference);
    store_->apply_transaction({.puts = registry::encode_batch(cipher_, batch)});
    for (const int controller : controllers) {
      records_.at(controller).append_writes({{creator_id, revision_, reference.empty()}}, {});
    }
  }

  wire::FaceRecord read_face(std::uint64_t creator_id) {
    const store::StoreEntry entry =
        execute_({.reads = {{.begin_key = registry::get_record_key(CreatorId{creator_id})}}})
            .ranges.at(0)
            .at(0);
    return decode_face_record(cipher_, entry.key, entry.value);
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
};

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
  lose_store();
  const RestoreSummary second = restore_store(execute_, cipher_, options_);
  EXPECT_THAT(second.incompleteness, HasSubstr("only 0 of 3"));
  EXPECT_GT(second.new_revision, first.new_revision + std::uint64_t{3600} * 1'000'000);
  EXPECT_EQ(second.new_term, first.new_term + 60);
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
  options_.time = {};
  const RestoreSummary summary = restore_store(execute_, cipher_, options_);
  EXPECT_GT(summary.new_revision, std::uint64_t{1} << 40U);
  EXPECT_GT(summary.new_term, 5000);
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
      const store::StoreEntry head =
          execute_({.reads = {{.begin_key = registry::get_head_key()}}}).ranges.at(0).at(0);
      EXPECT_THROW(static_cast<void>(decode_head_revision(cipher_, head.value)), std::runtime_error);
    }
    restore_store(execute_, cipher_, options_);
    EXPECT_EQ(read_face(1).reference(), "");
    EXPECT_EQ(read_face(2).reference(), "face");
  }
}

}  // namespace
}  // namespace privacy_relay::backup
