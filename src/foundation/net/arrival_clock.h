#pragma once

#include <optional>

#include "foundation/base/types.h"

namespace privacy_relay {

// Converts the kernel's receive timestamps, which are on CLOCK_REALTIME, to CLOCK_BOOTTIME. The offset
// between the two clocks changes only when the wall clock is stepped.
class ArrivalClock {
 public:
  struct Sample {
    TimePoint now;
    Duration offset{};  // CLOCK_REALTIME minus CLOCK_BOOTTIME.
  };

  [[nodiscard]] static Sample read_sample();

  // `sample` must be taken after `timestamp` was received. A packet that was queued during a step may have
  // been stamped with either offset; the result is then the later of the two possible times.
  [[nodiscard]] TimePoint convert_timestamp(Duration timestamp, const Sample& sample);

 private:
  std::optional<Duration> offset_;
  // The offset before the last step, and the time at which that step was detected.
  std::optional<Sample> last_step_;
};

}  // namespace privacy_relay
