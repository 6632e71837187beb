#pragma once

#include <algorithm>

#include "base/types.h"

namespace privacy_relay {

// Chooses the time between the iterations of a busy loop. Longer batches cost less CPU time per message, so
// a loop that nears saturation trades delay for capacity. See journal/frame-path-tuning.md.
class CoalescingPolicy {
 public:
  static constexpr Duration kSamplePeriod = 100ms;

  explicit CoalescingPolicy(Duration base_interval = {}) : base_interval_(base_interval) {}

  [[nodiscard]] Duration get_interval() const {
    const double pressure =
        std::clamp((utilization_ - kLowUtilization) / (kHighUtilization - kLowUtilization), 0.0, 1.0);
    return base_interval_ + from_seconds(pressure * pressure * to_seconds(kMaxExtension));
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
  static constexpr double kLowUtilization = 0.55;
  static constexpr double kHighUtilization = 0.75;
  // Longer batches outgrow the CPU cache, and add delay for little gain. See journal/batch-length.md.
  static constexpr Duration kMaxExtension = 3ms;
  static constexpr double kGain = 0.25;

  Duration base_interval_;
  TimePoint sample_time_;
  Duration cpu_time_{};
  double utilization_ = 0;
};

}  // namespace privacy_relay
