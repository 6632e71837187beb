#pragma once

#include <string>
#include <string_view>

namespace privacy_relay {

inline constexpr std::size_t kHmacBytes = 32;

// Returns the HMAC-SHA256 of `message`, which has kHmacBytes. Thread-safe.
[[nodiscard]] std::string compute_hmac(std::string_view key, std::string_view message);

}  // namespace privacy_relay
