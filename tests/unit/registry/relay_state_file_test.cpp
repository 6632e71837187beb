#include "relay/registry_client/relay_state_file.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "foundation/base/read_file.h"
#include "support/temporary_directory.h"

namespace privacy_relay::directory {
namespace {

using Status = wire::DirectOverrideStatus;

class RelayStateFileTest : public testing::Test {
 protected:
  RelayStateFileTest() { list_.add_overrides()->set_creator_id(42); }

  std::shared_ptr<RelayStateFile> open_file(std::uint64_t new_disk_id, const std::string& address = "r:1") {
    return open_relay_state_file(state_directory_, "relay.0", address, new_disk_id);
  }

  Status::Storage store_list(RelayStateFile& file) {
    Status::Storage storage = file.store_overrides(list_);
    for (; storage == Status::STORAGE_PENDING; storage = file.store_overrides(list_)) {
      std::this_thread::yield();
    }
    return storage;
  }

  void write_content(const std::string& content) {
    std::filesystem::create_directories(path_.parent_path());
    std::ofstream(path_) << content;
  }

  TemporaryDirectory directory_;
  std::filesystem::path state_directory_ = directory_.get_path() / "state";
  std::filesystem::path path_ = state_directory_ / "direct-overrides" / "relay.0";
  wire::DirectOverrideList list_;
};

TEST_F(RelayStateFileTest, RestartKeepsTheIdAndTheOverrides) {
  ASSERT_EQ(store_list(*open_file(1)), Status::STORAGE_DURABLE);
  const wire::StoredRelayState state = open_file(2)->get_initial_state();
  EXPECT_EQ(state.disk_id(), 1);
  EXPECT_EQ(state.list().SerializeAsString(), list_.SerializeAsString());
  EXPECT_THAT(list_local_relay_addresses(state_directory_), testing::ElementsAre("r:1"));
}

TEST_F(RelayStateFileTest, IdIsNewWhileThePreviousProcessMayRun) {
  auto first_file = open_file(1);
  const auto second_file = open_file(2);
  EXPECT_EQ(second_file->get_initial_state().disk_id(), 2);
  EXPECT_EQ(store_list(*second_file), Status::STORAGE_FAILED);

  std::filesystem::copy(state_directory_, directory_.get_path() / "copy",
                        std::filesystem::copy_options::recursive);
  state_directory_ = directory_.get_path() / "copy";
  const wire::StoredRelayState copy = open_file(3)->get_initial_state();
  EXPECT_EQ(copy.disk_id(), 3);
  EXPECT_THAT(copy.previous_identities(), testing::IsEmpty());
}

TEST_F(RelayStateFileTest, CopyWithTheSameInodeNumberIsANewRelay) {
  ASSERT_EQ(store_list(*open_file(1)), Status::STORAGE_DURABLE);
  wire::StoredRelayState original;
  ASSERT_TRUE(original.ParseFromString(read_file(path_, 100)));
  std::this_thread::sleep_for(std::chrono::milliseconds(20));  // File times have a resolution of up to 10 ms.
  for (const std::string address : {"r:1", "other:1"}) {
    state_directory_ = directory_.get_path() / address;
    path_ = state_directory_ / "direct-overrides" / "relay.0";
    open_file(2);
    struct stat status {};
    ASSERT_EQ(stat((path_.string() + ".lock").c_str(), &status), 0);
    original.set_lock_inode(status.st_ino);
    write_content(original.SerializeAsString());
    const wire::StoredRelayState copy = open_file(3, address)->get_initial_state();
    EXPECT_EQ(copy.disk_id(), 3);
    EXPECT_THAT(copy.previous_identities(), testing::IsEmpty());
    EXPECT_EQ(copy.list().SerializeAsString(), list_.SerializeAsString());
  }
}

TEST_F(RelayStateFileTest, FileOfAnEarlierReleaseAtANewAddressEndsNoIdentity) {
  write_content("\x0a\x03r:1");
  EXPECT_THAT(open_file(1, "other:1")->get_initial_state().previous_identities(), testing::IsEmpty());
}

TEST_F(RelayStateFileTest, NewNameKeepsTheIdentityAndNewAddressReplacesIt) {
  open_file(1);
  EXPECT_EQ(open_relay_state_file(state_directory_, "renamed.0", "r:1", 2)->get_initial_state().disk_id(), 1);
  const wire::StoredRelayState state = open_file(3, "other:1")->get_initial_state();
  EXPECT_EQ(state.disk_id(), 3);
  EXPECT_THAT(state.previous_identities(), testing::ElementsAre("0000000000000001@r:1"));
  EXPECT_THAT(open_file(4, "third:1")->get_initial_state().previous_identities(),
              testing::ElementsAre("0000000000000001@r:1", "0000000000000003@other:1"));
}

TEST_F(RelayStateFileTest, FileOfRelease030KeepsItsAddressAsTheIdentity) {
  using namespace std::string_literals;
  write_content("\x0a\x03r:1\x12\x0b\x0a\x09\x11\x2a\0\0\0\0\0\0\0"s);
  for (int start_count = 1; start_count <= 2; ++start_count) {
    const wire::StoredRelayState state = open_file(start_count)->get_initial_state();
    EXPECT_EQ(state.disk_id(), 0);
    EXPECT_EQ(state.list().SerializeAsString(), list_.SerializeAsString());
  }
}

TEST_F(RelayStateFileTest, DamagedFileIsKeptAndTheRelayIsNew) {
  write_content("damaged");
  auto file = open_file(1);
  EXPECT_EQ(file->get_initial_state().disk_id(), 1);
  EXPECT_EQ(store_list(*file), Status::STORAGE_DURABLE);

  write_content("damaged again");
  open_file(2);
  EXPECT_EQ(read_file(path_, 100), "damaged again") << "another process holds the lock";
  file.reset();
  open_file(3);
  EXPECT_EQ(read_file(path_.string() + ".damaged-0000000000000001", 100), "damaged");
  EXPECT_EQ(read_file(path_.string() + ".damaged-0000000000000003", 100), "damaged again");
}

TEST_F(RelayStateFileTest, UnreadableFileIsNeitherRenamedNorReplaced) {
  // Reading through a link to a directory fails even for root.
  std::filesystem::create_directories(path_.parent_path());
  std::filesystem::create_directory_symlink(state_directory_, path_);
  const auto file = open_file(1);
  EXPECT_EQ(file->get_initial_state().disk_id(), 1);
  EXPECT_EQ(store_list(*file), Status::STORAGE_FAILED);
  EXPECT_TRUE(std::filesystem::is_symlink(path_));
}

TEST_F(RelayStateFileTest, FailedWriteIsRepeated) {
  std::ofstream(state_directory_) << "not a directory";
  auto file = open_file(1);
  EXPECT_EQ(store_list(*file), Status::STORAGE_FAILED);
  std::filesystem::remove(state_directory_);
  for (int attempt = 0; attempt < 60'000 && store_list(*file) != Status::STORAGE_DURABLE; ++attempt) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  file.reset();
  EXPECT_EQ(open_file(2)->get_initial_state().disk_id(), 1);
}

}  // namespace
}  // namespace privacy_relay::directory
