#pragma once

#include <algorithm>

#include "foundation/base/types.h"

namespace privacy_relay {

// Chooses the time between the iterations of a busy loop. Longer batches cost less CPU time per message, and
// send fewer packets, but only a loop with enough messages has any to combine. The thread's CPU time
// measures that. See journal/frame-path-at-target-shape.md.
class CoalescingPolicy {
 public:
  static constexpr Duration kSamplePeriod = 100ms;

  // The interval grows to its maximum as the thread's share of a core approaches `high_utilization`.
  explicit CoalescingPolicy(Duration base_interval = {}, double high_utilization = 1)
      : base_interval_(base_interval), high_utilization_(high_utilization) {}

  [[nodiscard]] Duration get_interval() const {
    const double pressure = std::clamp(1 - (high_utilization_ - utilization_) / kRampUtilization, 0.0, 1.0);
    return base_interval_ + from_seconds(pressure * to_seconds(kMaxExtension));
  }
  [[nodiscard]] bool is_enabled() const { return base_interval_ > Duration::zero(); }
  [[nodiscard]] bool is_sample_due(TimePoint now) const { return now - sample_time_ >= kSamplePeriod; }

  // `cpu_time` is the total of the loop's thread.
  void record_sample(TimePoint now, Duration cpu_time) {
    const double utilization = to_seconds(cpu_time - cpu_time_) / to_seconds(now - sample_time_);
    utilization_ += (utilization - utilization_) * kGain;
    sample_time_ = now;
    cpu_time_ = cpu_time;
  }

 private:
  static constexpr double kRampUtilization = 0.1;
  // Each further millisecond would save about 2.5% of the CPU time, and add 1.5 ms of delay.
  static constexpr Duration kMaxExtension = 3ms;
  static constexpr double kGain = 0.25;

  Duration base_interval_;
  double high_utilization_;
  TimePoint sample_time_;
  Duration cpu_time_{};
  double utilization_ = 0;
};

}  // namespace privacy_relay
