#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "foundation/base/types.h"

namespace privacy_relay {

// The delays between the attempts of an operation that keeps failing. They double from `min_delay` up to
// `max_delay`.
class Backoff {
 public:
  constexpr Backoff(Duration min_delay, Duration max_delay)
      : min_delay_(min_delay), max_delay_(max_delay), delay_(min_delay) {}

  [[nodiscard]] Duration take_delay() { return std::exchange(delay_, std::min(2 * delay_, max_delay_)); }
  // For nodes that fail together: 0.5 to 1.5 times take_delay(). `random` must be uniformly distributed.
  [[nodiscard]] Duration take_jittered_delay(std::uint64_t random) {
    const Duration delay = take_delay();
    return delay / 2 + static_cast<std::int64_t>(random % (delay / 1us)) * 1us;
  }
  // Call it after a success.
  void reset() { delay_ = min_delay_; }

 private:
  Duration min_delay_;
  Duration max_delay_;
  Duration delay_;
};

}  // namespace privacy_relay
