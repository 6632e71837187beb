#pragma once

#include <algorithm>
#include <vector>

#include "protocol/runtime.h"

namespace privacy_relay {

// The Unix time by which a relay expires guests: the latest of its own wall clock and of each controller's,
// which the monotonic clock carries on from the last lease grant. So a guest is hidden in time unless all of
// these clocks are slow, also without controllers.
class ExpiryClock {
 public:
  ExpiryClock(const Runtime& runtime, std::size_t controller_count)
      : runtime_(runtime), offsets_(controller_count, Duration::min() / 2) {}

  // The controller has read `wall_time` after `request_time`, so the result errs toward an early expiry.
  void record_controller_time(std::size_t controller_index, TimePoint request_time, Duration wall_time) {
    offsets_.at(controller_index) = wall_time - request_time.time_since_epoch();
  }

  [[nodiscard]] Duration get_wall_time() const {
    return std::max(runtime_.get_wall_time(), runtime_.now().time_since_epoch() + std::ranges::max(offsets_));
  }

 private:
  const Runtime& runtime_;
  std::vector<Duration> offsets_;  // From the monotonic clock to each controller's wall clock.
};

}  // namespace privacy_relay
