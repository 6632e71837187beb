#include "store/supervisor/file_shredder.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>
#include <vector>

#include "foundation/process/system_call.h"

namespace privacy_relay::store_supervisor {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLinkDirectory = "links";
constexpr off_t kWriteBytes = off_t{1} << 20U;

struct FileEntry {
  fs::path path;
  ino_t inode = 0;
  nlink_t link_count = 0;
};

// Omits a file that etcd has just renamed or deleted.
std::vector<FileEntry> list_regular_files(const fs::path& directory) {
  std::vector<FileEntry> files;
  if (!fs::exists(directory)) {
    return files;
  }
  for (const fs::path& path : fs::recursive_directory_iterator(directory)) {
    if (struct stat status{}; lstat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode)) {
      files.push_back({path, status.st_ino, status.st_nlink});
    }
  }
  return files;
}

void add_link(const fs::path& path, const fs::path& link_directory) {
  for (unsigned number = 0;; ++number) {
    const fs::path link_path = link_directory / fmt::format("{}-{}", number, path.filename().string());
    const int result = link(path.c_str(), link_path.c_str());
    if (result == 0 || errno == ENOENT) {
      return;
    }
    if (errno != EEXIST) {
      check_system_call(result, "link " + path.string());
    }
  }
}

void remove_link(const fs::path& path) {
  if (fs::hard_link_count(path) == 1) {
    overwrite_file(path, 0);
  }
  fs::remove(path);
}

}  // namespace

void link_replica_files(const fs::path& replica_path) {
  const fs::path link_directory = replica_path / kLinkDirectory;
  fs::create_directory(link_directory);
  std::set<ino_t> linked_inodes;
  for (const FileEntry& file : list_regular_files(link_directory)) {
    linked_inodes.insert(file.inode);
  }
  for (const FileEntry& file : list_regular_files(replica_path / "member")) {
    if (linked_inodes.insert(file.inode).second) {
      add_link(file.path, link_directory);
    }
  }
}

void shred_deleted_files(const fs::path& replica_path) {
  std::set<ino_t> linked_inodes;
  for (const FileEntry& file : list_regular_files(replica_path / kLinkDirectory)) {
    if (file.link_count == 1) {
      // etcd does not sync its deletions, and a power loss must not bring back a file that is overwritten.
      for (const fs::directory_entry& entry : fs::directory_iterator(replica_path / "member")) {
        if (entry.is_directory()) {
          sync_directory(entry.path());
        }
      }
      remove_link(file.path);
    } else if (!linked_inodes.insert(file.inode).second) {
      remove_link(file.path);  // Two threads have linked it.
    }
  }
}

void shred_directory(const fs::path& directory) {
  for (const FileEntry& file : list_regular_files(directory)) {
    remove_link(file.path);
  }
  fs::remove_all(directory);
}

// Holes are skipped, because etcd preallocates 64 MB for each log segment.
void overwrite_file(const fs::path& path, off_t offset) {
  const FileDescriptor file = open_file(path, O_WRONLY | O_NOFOLLOW);
  const std::vector<char> zeros(kWriteBytes);
  for (off_t start = offset; (start = lseek(file.get(), start, SEEK_DATA)) >= 0;) {
    const off_t end = check_system_call(lseek(file.get(), start, SEEK_HOLE), "lseek");
    const auto size = static_cast<std::size_t>(std::min(end - start, kWriteBytes));
    start += check_system_call(pwrite(file.get(), zeros.data(), size, start), "overwrite " + path.string());
  }
  check_system_call(fdatasync(file.get()), "sync " + path.string());
}

}  // namespace privacy_relay::store_supervisor
