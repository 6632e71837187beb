#pragma once

#include <optional>
#include <string_view>

namespace privacy_relay {

// Returns the name of the file format whose header `reference` starts with, if any. Files of one format share
// their first bytes, so a transform that takes those bytes as the identity would confuse their persons.
// Random bytes match with a probability below 1e-7.
[[nodiscard]] std::optional<std::string_view> find_file_format(std::string_view reference);

}  // namespace privacy_relay
