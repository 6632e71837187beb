#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/types.h"

namespace privacy_relay {

// Derives the frame rate that a relay's event loop can process from its idle time, the length of its
// iterations and the delay of its frames. They include every cause of a CPU shortage: other processes, a
// quota, host steal and the hardware itself. journal/relay-overload.md has the measurements.
class CpuLimiter {
 public:
  // A loop whose iterations take longer is sampled in each of them.
  static constexpr Duration kSamplePeriod = 10ms;

  // All fields count from the previous sample.
  struct Sample {
    Duration elapsed{};
    Duration idle{};
    std::uint64_t dispatched_frame_count = 0;  // Emitted frames that were not black on arrival.
    std::uint64_t slow_frame_count = 0;        // Those of them that used most of their deadline.
  };

  // Declared rates of the streams that are published to this relay.
  struct StreamRates {
    double offered_frames_per_second = 0;
    double kept_frames_per_second = 0;
  };

  // Call it for each input frame.
  void record_frame(TimePoint now, StreamRates rates);
  void record_sample(TimePoint now, Sample sample, StreamRates rates);

  // In frames per second. Absent unless the loop has been overloaded recently.
  [[nodiscard]] std::optional<double> get_limit() const { return limit_; }
  // True if the limit is new or rising, so that it may be well below the capacity.
  [[nodiscard]] bool is_limit_provisional(TimePoint now) const {
    return limit_ && now < provisional_end_time_;
  }
  // True if the last window had no idle time and a long iteration. It precedes most overloads.
  [[nodiscard]] bool is_saturated() const { return is_saturated_; }
  // The recent share of time in which the loop had work.
  [[nodiscard]] double get_utilization() const { return utilization_; }

 private:
  // The time from the last sample to the last frame.
  struct Iteration {
    Duration work{};
    Duration stall{};
    bool has_lowered_limit = false;  // Publishers learn of it only after the iteration.
  };

  void evaluate_window(TimePoint now, StreamRates rates);
  void lower_limit(TimePoint now, StreamRates rates, double factor);
  void raise_limit(TimePoint now, StreamRates rates, double utilization);

  Iteration iteration_;
  TimePoint frame_time_;
  // The newest consecutive long iterations without idle time, oldest first. Zero where there are fewer.
  std::array<Duration, 3> long_iterations_{};

  Sample window_;
  std::uint32_t window_long_iteration_count_ = 0;
  // Consecutive windows without idle time, in which most frames were slow, or at least some delay built up.
  Duration backlog_duration_{};
  Duration marginal_duration_{};
  double utilization_ = 0;
  bool is_saturated_ = false;

  std::optional<double> limit_;
  TimePoint provisional_end_time_;
  TimePoint removal_time_;
  TimePoint probe_start_time_ = TimePoint::min();
  bool has_raised_limit_ = false;  // Since the last decrease.
};

}  // namespace privacy_relay
