#pragma once

#include <filesystem>

#include "client/stream/controller_session.h"

namespace privacy_relay {

// Returns a provider that reads `path` for every request. While the file is missing or empty, as during its
// replacement, the previous token is used. Throws std::runtime_error if `path` has no token now.
[[nodiscard]] TokenProvider create_token_file_reader(const std::filesystem::path& path);

}  // namespace privacy_relay
