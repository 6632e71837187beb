#pragma once

#include <filesystem>
#include <string>

namespace privacy_relay {

// Replaces the file, or the target of a symbolic link, atomically and durably, with mode 0600. Throws
// std::system_error.
void write_private_file(const std::filesystem::path& path, const std::string& content);

}  // namespace privacy_relay
