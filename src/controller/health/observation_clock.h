#pragma once

#include <algorithm>
#include <optional>

#include "base/types.h"

namespace privacy_relay {

// Advances only while messages from relays or workers arrive. Silence is measured on this clock, so a
// controller that was paused or partitioned does not mistake its own outage for that of every other node.
class ObservationClock {
 public:
  void record_message(TimePoint real_time) {
    const Duration gap = real_time - last_message_at_.value_or(real_time);
    observed_time_ += std::clamp<Duration>(gap, 0ms, kMaxStep);
    if (gap > kMinOutageDuration) {
      outage_end_time_ = real_time;
    }
    last_message_at_ = real_time;
  }

  [[nodiscard]] TimePoint now() const { return observed_time_; }
  // The real time at which messages last resumed after none had arrived from any node.
  [[nodiscard]] TimePoint get_outage_end_time() const { return outage_end_time_; }

 private:
  // Above the period of health reports and heartbeats, and well below every silence timeout.
  static constexpr Duration kMaxStep = 300ms;
  static constexpr Duration kMinOutageDuration = 750ms;

  TimePoint observed_time_;
  std::optional<TimePoint> last_message_at_;
  TimePoint outage_end_time_ = TimePoint::min();
};

}  // namespace privacy_relay
