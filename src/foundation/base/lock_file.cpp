#include "foundation/base/lock_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "foundation/base/types.h"

namespace privacy_relay {

LockFile acquire_lock_file(const std::filesystem::path& path) {
  std::filesystem::create_directories(path.parent_path());
  FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct statx status {};
  if (!descriptor || flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0 ||
      statx(descriptor.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME | STATX_CTIME, &status) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot lock " + path.string());
  }
  // No copy can preserve either time. Unlike the change time, the birth time outlasts a chown.
  const statx_timestamp time = (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : status.stx_ctime;
  return {std::move(descriptor), status.stx_ino,
          static_cast<std::uint64_t>((time.tv_sec * 1s + time.tv_nsec * 1ns) / 1ns)};
}

std::optional<LockFile> try_acquire_lock_file(const std::filesystem::path& path) {
  try {
    return acquire_lock_file(path);
  } catch (const std::system_error& error) {
    spdlog::error("{}; the previous process of this node may still run", error.what());
    return std::nullopt;
  }
}

}  // namespace privacy_relay
