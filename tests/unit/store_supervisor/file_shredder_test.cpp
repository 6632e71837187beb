#include "store/supervisor/file_shredder.h"

#include <gtest/gtest.h>

#include <fstream>
#include <set>

#include "support/temporary_directory.h"

namespace privacy_relay::store_supervisor {
namespace {

namespace fs = std::filesystem;

class FileShredderTest : public testing::Test {
 protected:
  FileShredderTest() {
    fs::create_directories(member_path);
    for (const char* name : {"deleted", "kept", "linked"}) {
      std::ofstream(member_path / name) << content;
      readers[name].open(member_path / name);
    }
    link_replica_files(replica_path);
    fs::create_hard_link(member_path / "linked", directory.get_path() / "backup");
    fs::remove(member_path / "deleted");
    fs::remove(member_path / "linked");
  }

  void expect_overwritten(const std::set<std::string>& names) {
    for (auto& [name, reader] : readers) {
      const std::string expected = names.contains(name) ? std::string(content.size(), '\0') : content;
      EXPECT_TRUE(std::string(std::istreambuf_iterator<char>(reader), {}) == expected) << name;
    }
  }

  TemporaryDirectory directory;
  fs::path replica_path = directory.get_path() / "replica";
  fs::path member_path = replica_path / "member";
  std::string content = std::string(3'000'000, 'f');
  std::map<std::string, std::ifstream> readers;
};

TEST_F(FileShredderTest, OverwritesOnlyFilesWithoutAName) {
  shred_deleted_files(replica_path);
  expect_overwritten({"deleted"});
}

TEST_F(FileShredderTest, OverwritesAFileThatWasLinkedTwice) {
  fs::create_hard_link(replica_path / "links" / "0-deleted", replica_path / "links" / "1-deleted");
  shred_deleted_files(replica_path);
  shred_deleted_files(replica_path);
  expect_overwritten({"deleted"});
}

TEST_F(FileShredderTest, OverwritesAllFilesOfARemovedReplicaThatHaveNoOtherName) {
  shred_directory(replica_path);
  expect_overwritten({"deleted", "kept"});
  EXPECT_FALSE(fs::exists(replica_path));
}

}  // namespace
}  // namespace privacy_relay::store_supervisor
