// The rule by which a relay is gray. The leader applies it, and so does a relay that cannot reach the leader.
// journal/gray-relays.md has the measurements.
#pragma once

#include <algorithm>

#include "foundation/base/types.h"
#include "protocol/admission.pb.h"

namespace privacy_relay {

// The median of this over all relays is the peer delay.
[[nodiscard]] inline Duration get_higher_delay(const wire::CanaryDelay& delay) {
  return std::max(delay.widespread_microseconds(), delay.p95_microseconds()) * 1us;
}

// A relay is judged by this. It rises only after three times as many late canaries as the higher delay, so
// trouble that reaches the relays at different times makes none gray.
[[nodiscard]] inline Duration get_lower_delay(const wire::CanaryDelay& delay) {
  return std::min(delay.widespread_microseconds(), delay.p95_microseconds()) * 1us;
}

// The canary delay that is clearly worse than `peer_delay`.
[[nodiscard]] constexpr Duration get_gray_threshold(Duration peer_delay) {
  return peer_delay * 3 / 2 + 30ms;
}

enum class RelayHealth : std::uint8_t {
  kHealthy,
  kSuspect,  // Its higher delay is near or above the threshold.
  kGray,
};

[[nodiscard]] inline bool is_gray(const wire::CanaryDelay& delay, Duration peer_delay) {
  return get_lower_delay(delay) > get_gray_threshold(peer_delay);
}

[[nodiscard]] inline RelayHealth get_relay_health(const wire::CanaryDelay& delay, Duration peer_delay) {
  if (is_gray(delay, peer_delay)) {
    return RelayHealth::kGray;
  }
  // Without the margin, shared trouble at the threshold would move streams to the relays just below it.
  return get_higher_delay(delay) > get_gray_threshold(peer_delay) * 4 / 5 ? RelayHealth::kSuspect
                                                                          : RelayHealth::kHealthy;
}

[[nodiscard]] inline bool is_recurring(const wire::CanaryDelay& delay, Duration peer_delay) {
  return delay.recurring_microseconds() * 1us > get_gray_threshold(peer_delay);
}

// With this delay on most canaries, frames have no time for a retry or a slow result.
[[nodiscard]] inline bool is_always_late(const wire::CanaryDelay& delay) {
  return delay.p25_microseconds() * 1us > kFrameDeadline * 3 / 4;
}

// Confirms that a relay stays gray. A single stall makes it gray for about 1.5 s, and costs no later frame.
class GrayTimer {
 public:
  static constexpr Duration kConfirmation = 2s;

  void record_period(Duration period, bool is_gray, bool is_recurring) {
    const Duration gain = is_recurring ? kConfirmation : period;
    duration_ = std::clamp(duration_ + (is_gray ? gain : -period), Duration{}, kConfirmation);
  }
  [[nodiscard]] bool is_confirmed() const { return duration_ == kConfirmation; }

 private:
  Duration duration_{};
};

}  // namespace privacy_relay
