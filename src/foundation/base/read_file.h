#pragma once

#include <cstddef>
#include <filesystem>
#include <string>

namespace privacy_relay {

// Both throw std::runtime_error that names the input if it cannot be read or has more than `max_bytes`.
[[nodiscard]] std::string read_file(const std::filesystem::path& path, std::size_t max_bytes);
[[nodiscard]] std::string read_standard_input(std::size_t max_bytes);

}  // namespace privacy_relay
