// The arithmetic of leases that relays and controllers must agree on. docs/design/leases.md has the protocol.
#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "foundation/base/types.h"

namespace privacy_relay {

// Hosts' clocks may run at rates that differ by 1/100.
inline constexpr int kClockDriftDivisor = 100;

// The end of a lease for its holder, which requested it at `request_time`.
[[nodiscard]] inline TimePoint get_holder_expiry(std::int64_t request_time, std::uint32_t duration_ms,
                                                 TimePoint now) {
  const Duration duration = std::chrono::milliseconds(duration_ms);
  return std::min(TimePoint(Duration(request_time)), now) + duration - duration / kClockDriftDivisor;
}

// The time by which a lease has ended that lasts for `remaining` more on another host's clock.
[[nodiscard]] inline TimePoint get_granter_expiry(Duration remaining, TimePoint now) {
  return now + remaining + remaining / kClockDriftDivisor;
}

// The number of members that must grant a group lease. A relay alone renews nothing, because nobody could
// then tell a controller that its lease has ended.
[[nodiscard]] constexpr std::size_t get_renewal_quorum(std::size_t member_count) {
  return std::max<std::size_t>(2, member_count / 2 + 1);
}

// The number of members that must answer a fence: the smallest set that intersects every renewal quorum.
[[nodiscard]] constexpr std::size_t get_fence_quorum(std::size_t member_count) {
  return member_count < 2 ? 0 : member_count - get_renewal_quorum(member_count) + 1;
}

// Returns the highest value that `quorum` of `values` reach. Requires 1 <= quorum <= values.size().
template <typename Value>
[[nodiscard]] Value select_quorum_value(std::vector<Value> values, std::size_t quorum) {
  std::ranges::sort(values, std::greater());
  return values[quorum - 1];
}

[[nodiscard]] inline std::uint32_t to_wire_milliseconds(Duration duration) {
  return static_cast<std::uint32_t>(std::chrono::ceil<std::chrono::milliseconds>(duration).count());
}

}  // namespace privacy_relay
