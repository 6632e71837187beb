// The rule by which a relay is gray. The leader applies it, and so does a relay that cannot reach the leader.
// journal/gray-relays.md has the measurements.
#pragma once

#include "base/types.h"
#include "protocol/admission.pb.h"

namespace privacy_relay {

// A relay is ejected once it has been gray for this long. Meanwhile the others show whether they have the
// same trouble.
inline constexpr Duration kGrayConfirmation = 250ms;

// The canary delay that is clearly worse than `peer_delay`, the median of the relays' 95th percentiles. A
// relay is gray if its 85th percentile exceeds it, so trouble that reaches the relays at different times
// makes none gray.
[[nodiscard]] constexpr Duration get_gray_threshold(Duration peer_delay) {
  return peer_delay * 3 / 2 + 30ms;
}

enum class RelayHealth : std::uint8_t {
  kHealthy,
  kSuspect,  // Only its 95th percentile exceeds the threshold.
  kGray,
};

[[nodiscard]] inline bool is_gray(const wire::CanaryDelay& delay, Duration peer_delay) {
  return delay.p85_microseconds() * 1us > get_gray_threshold(peer_delay);
}

[[nodiscard]] inline RelayHealth get_relay_health(const wire::CanaryDelay& delay, Duration peer_delay) {
  if (is_gray(delay, peer_delay)) {
    return RelayHealth::kGray;
  }
  return delay.p95_microseconds() * 1us > get_gray_threshold(peer_delay) ? RelayHealth::kSuspect : RelayHealth::kHealthy;
}

}  // namespace privacy_relay
