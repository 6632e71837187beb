#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "foundation/base/types.h"

namespace privacy_relay {

// A disk counts as failing while a write takes longer. A face write fails after about this long.
inline constexpr Duration kStalledWriteDuration = 3s;

enum class FileOwner : std::uint8_t {
  kProcess,
  kInherited,  // If the process is root: the owner of the replaced file, or else of the directory.
};

// Replaces the file, or the target of a symbolic link, atomically and durably, with mode 0600. Throws
// std::system_error.
void write_private_file(const std::filesystem::path& path, const std::string& content,
                        FileOwner owner = FileOwner::kProcess);

}  // namespace privacy_relay
