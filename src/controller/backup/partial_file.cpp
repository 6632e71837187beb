#include "controller/backup/partial_file.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <random>

#include "foundation/process/system_call.h"

namespace privacy_relay::backup {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxLinkCount = 40;  // As in Linux.

// It locks a byte that SQLite does not. On NFS, flock() would conflict with SQLite's own locks.
int lock_first_byte(const FileDescriptor& file) {
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_len = 1};
  return fcntl(file.get(), F_OFD_SETLK, &lock);
}

// weakly_canonical() alone keeps a link whose target does not exist yet. It throws for a cycle.
fs::path resolve_links(const fs::path& path) {
  fs::path resolved = fs::weakly_canonical(fs::absolute(path));
  for (int count = 0; count < kMaxLinkCount && fs::is_symlink(resolved); ++count) {
    resolved = fs::weakly_canonical(resolved.parent_path() / fs::read_symlink(resolved));
  }
  return resolved;
}

void remove_abandoned_files(const fs::path& target) {
  for (const fs::path& path : fs::directory_iterator(target.parent_path())) {
    const std::string suffix = path.stem().extension();
    std::uint64_t number = 0;
    if (path.extension() == ".partial" && path.stem().stem() == target.filename() && !suffix.empty() &&
        absl::SimpleAtoi(suffix.substr(1), &number) &&
        lock_first_byte(FileDescriptor(open(path.c_str(), O_RDWR | O_CLOEXEC))) == 0) {
      fs::remove(path);
    }
  }
}

}  // namespace

PartialFile::PartialFile(const fs::path& target)
    : target_(resolve_links(target)),
      path_(fmt::format("{}.{}.partial", target_.string(), std::random_device()())) {
  if (const fs::file_status status = fs::symlink_status(target_);
      fs::exists(status) && !fs::is_regular_file(status)) {
    throw std::runtime_error(fmt::format("{} is neither a regular file nor a link to one", target.string()));
  }
  remove_abandoned_files(target_);
  lock_ = open_file(path_, O_WRONLY | O_CREAT | O_EXCL);
  check_system_call(lock_first_byte(lock_), "lock " + path_.string());
}

PartialFile::~PartialFile() {
  std::error_code error;
  fs::remove(path_, error);
}

void PartialFile::replace_target() const {
  fs::rename(path_, target_);
  sync_directory(target_.parent_path());
}

}  // namespace privacy_relay::backup
