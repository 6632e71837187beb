#include "store_supervisor/file_shredder.h"

#include <sys/stat.h>

#include <algorithm>
#include <vector>

#include "process/system_call.h"

namespace privacy_relay::store_supervisor {
namespace {

constexpr off_t kWriteBytes = off_t{1} << 20U;

struct stat get_file_status(const FileDescriptor& file) {
  struct stat status {};
  check_system_call(fstat(file.get(), &status), "fstat");
  return status;
}

// Holes are skipped, because etcd preallocates 64 MB for each log segment.
void overwrite_data(const FileDescriptor& file) {
  const std::vector<char> zeros(kWriteBytes);
  for (off_t offset = 0; (offset = lseek(file.get(), offset, SEEK_DATA)) >= 0;) {
    const off_t end = check_system_call(lseek(file.get(), offset, SEEK_HOLE), "lseek");
    const auto size = static_cast<std::size_t>(std::min(end - offset, kWriteBytes));
    offset += check_system_call(pwrite(file.get(), zeros.data(), size, offset), "overwrite a deleted file");
  }
  check_system_call(fdatasync(file.get()), "sync a deleted file");
}

}  // namespace

void FileShredder::track_files(const std::filesystem::path& directory) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    // The open fails for a directory, a symbolic link, and a file that etcd has just renamed.
    if (FileDescriptor file{open(entry.path().c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC)}) {
      const ino_t inode = get_file_status(file).st_ino;
      files_.try_emplace(inode, std::move(file));
    }
  }
}

void FileShredder::shred_deleted_files() {
  std::erase_if(files_, [](const auto& entry) {
    const bool is_deleted = get_file_status(entry.second).st_nlink == 0;
    if (is_deleted) {
      overwrite_data(entry.second);
    }
    return is_deleted;
  });
}

}  // namespace privacy_relay::store_supervisor
