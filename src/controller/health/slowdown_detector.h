#pragma once

#include <optional>

#include "base/types.h"

namespace privacy_relay {

// Detects a sudden slowdown of the whole pool that the workers do not report, from the relays' real frames.
// Canaries show it too (SlotTimeEstimate), but they are few, and an overloaded worker refuses them.
class SlowdownDetector {
 public:
  // The workers' claim, and means over the relays' recent results.
  struct Observation {
    double claimed_slot_seconds = 0;
    double slot_count = 0;  // Of all healthy workers.
    double results_per_second = 0;
    double latency_seconds = 0;  // Without the wait for a slot.
    double wait_seconds = 0;
  };

  void record_observation(TimePoint now, const Observation& observation);

  // The true slot time while a slowdown lasts.
  [[nodiscard]] std::optional<double> get_slot_seconds(TimePoint now) const;

 private:
  TimePoint observation_time_{-std::chrono::hours(1)};
  double network_seconds_ = 0;
  std::optional<TimePoint> slow_since_;
  double slot_seconds_ = 0;
  TimePoint expiry_ = TimePoint::min();
};

}  // namespace privacy_relay
