#pragma once

#include <cstddef>

namespace privacy_relay {

// For the zone of a relay or a publisher.
inline constexpr std::size_t kMaxZoneBytes = 255;

}  // namespace privacy_relay
