#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "foundation/base/file_descriptor.h"

namespace privacy_relay {

// An exclusive lock. Whoever holds it knows that each earlier holder with the same `inode` and
// `creation_time` has exited. A copy of the file differs in them, unless it is a block-level clone.
struct LockFile {
  FileDescriptor descriptor;
  std::uint64_t inode = 0;
  std::uint64_t creation_time = 0;  // In nanoseconds.

  [[nodiscard]] std::uint64_t get_disk_id() const { return creation_time ^ inode; }
};

// Creates the file and its directory if necessary. Throws std::system_error, also if the lock is held.
[[nodiscard]] LockFile acquire_lock_file(const std::filesystem::path& path);
// Logs the error instead.
[[nodiscard]] std::optional<LockFile> try_acquire_lock_file(const std::filesystem::path& path);

}  // namespace privacy_relay
