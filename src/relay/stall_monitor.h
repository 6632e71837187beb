#pragma once

#include "base/types.h"

namespace privacy_relay::relay {

// Notices when a relay's thread did not run for about as long as its publishers wait before they move.
class StallMonitor {
 public:
  // A relay that is away for longer has failed, and its publishers should move.
  static constexpr Duration kMaxStall = 1s;

  // `gap` is the time between two runs of a short timer.
  void record_gap(TimePoint now, Duration gap) {
    if (gap >= kMinStall && gap <= kMaxStall) {
      expiry_ = now + kMemoryDuration;
    }
  }

  [[nodiscard]] bool has_stalled_recently(TimePoint now) const { return now < expiry_; }

 private:
  static constexpr Duration kMinStall = 120ms;
  static constexpr Duration kMemoryDuration = 60s;

  TimePoint expiry_ = TimePoint::min();
};

}  // namespace privacy_relay::relay
