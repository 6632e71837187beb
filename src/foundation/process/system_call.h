#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <string>
#include <system_error>

#include "foundation/base/file_descriptor.h"

namespace privacy_relay {

// Returns `result`, or throws std::system_error with errno and `operation` if it is negative.
template <typename Result>
Result check_system_call(Result result, std::string_view operation) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), std::string(operation));
  }
  return result;
}

// Creates files with mode 0600. Throws std::system_error.
[[nodiscard]] inline FileDescriptor open_file(const std::filesystem::path& path, int flags) {
  return FileDescriptor(
      check_system_call(open(path.c_str(), flags | O_CLOEXEC, 0600), "open " + path.string()));
}

// Makes the directory's entries durable. Throws std::system_error.
inline void sync_directory(const std::filesystem::path& path) {
  check_system_call(fsync(open_file(path, O_RDONLY | O_DIRECTORY).get()), "fsync " + path.string());
}

}  // namespace privacy_relay
