#pragma once

#include <cstddef>
#include <string_view>

namespace privacy_relay {

// For the zone of a relay or a publisher.
inline constexpr std::size_t kMaxZoneBytes = 255;

// A stream that was admitted before the pools were configured may use any relay.
[[nodiscard]] constexpr bool may_carry_stream(std::string_view relay_pool, std::string_view stream_pool) {
  return stream_pool.empty() || stream_pool == relay_pool;
}

}  // namespace privacy_relay
