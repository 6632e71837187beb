#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace privacy_relay {

// Equal on every node, unlike std::hash and absl::Hash.
[[nodiscard]] inline std::uint64_t hash_text(std::string_view text) {
  return XXH3_64bits(text.data(), text.size());
}

}  // namespace privacy_relay
