#pragma once

#include <filesystem>

#include "foundation/base/file_descriptor.h"
#include "foundation/base/types.h"

namespace privacy_relay {

// Creates `directory` with mode 0700 if it is missing and locks it. The lock lasts until the descriptor
// and every inherited copy are closed. Throws std::runtime_error if it is still held after `timeout`.
[[nodiscard]] FileDescriptor lock_directory(const std::filesystem::path& directory, Duration timeout);

}  // namespace privacy_relay
