#include "store_supervisor/file_shredder.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace privacy_relay::store_supervisor {
namespace {

TEST(FileShredderTest, OverwritesOnlyFilesWithoutAName) {
  const TemporaryDirectory directory;
  const std::string content(3'000'000, 'f');
  std::map<std::string, std::ifstream> readers;
  for (const char* name : {"deleted", "kept", "linked"}) {
    std::ofstream(directory.get_path() / name) << content;
    readers[name].open(directory.get_path() / name);
  }
  FileShredder shredder;
  shredder.track_files(directory.get_path());
  std::filesystem::create_hard_link(directory.get_path() / "linked", directory.get_path() / "backup");
  std::filesystem::remove(directory.get_path() / "deleted");
  std::filesystem::remove(directory.get_path() / "linked");
  shredder.shred_deleted_files();

  for (auto& [name, reader] : readers) {
    const std::string expected = name == "deleted" ? std::string(content.size(), '\0') : content;
    EXPECT_TRUE(std::string(std::istreambuf_iterator<char>(reader), {}) == expected) << name;
  }
}

}  // namespace
}  // namespace privacy_relay::store_supervisor
