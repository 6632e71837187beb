#pragma once

#include <fmt/format.h>

#include <filesystem>
#include <stdexcept>

namespace privacy_relay {

// Returns the path of a file in PREFIX/lib/privacy-relay, where this executable is in PREFIX/bin. The codecs
// and the detector are separate files, so that only the processes that use them load their libraries.
[[nodiscard]] inline std::filesystem::path get_component_path(std::string_view file_name) {
  std::filesystem::path path = std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path() /
                               "lib" / "privacy-relay" / file_name;
  if (!std::filesystem::exists(path)) {
    throw std::runtime_error(
        fmt::format("{} does not exist; it is in the package privacy-relay-video", path.string()));
  }
  return path;
}

}  // namespace privacy_relay
