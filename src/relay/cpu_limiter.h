#pragma once

#include <cstdint>
#include <optional>

#include "base/types.h"

namespace privacy_relay::relay {

// Derives the frame rate that a relay's event loop can process, with CoDel's rule: a backlog that clears
// within an interval is a burst or a stall, and only one that stands for longer is an overload. The rule
// covers every cause of a CPU shortage. journal/relay-overload.md has the measurements.
class CpuLimiter {
 public:
  // All fields count from the previous sample.
  struct Sample {
    Duration elapsed{};
    Duration idle{};
    std::uint64_t frame_count = 0;       // Emitted frames that the relay meant to process.
    std::uint64_t late_frame_count = 0;  // Those that used most of their deadline, counted from arrival.
  };

  // Declared rates of the streams that are published to this relay.
  struct StreamRates {
    double offered_frames_per_second = 0;
    double kept_frames_per_second = 0;
  };

  // Call it every kSweepPeriod, or after each iteration of a loop that is slower.
  void record_sample(Sample sample, StreamRates rates);

  // In frames per second. Absent unless the loop has been overloaded recently.
  [[nodiscard]] std::optional<double> get_limit() const { return limit_; }
  // True while frames are late and the loop is busy.
  [[nodiscard]] bool has_backlog() const { return has_backlog_; }
  // The recent share of time in which the loop had work.
  [[nodiscard]] double get_utilization() const { return utilization_; }

 private:
  Duration backlog_duration_{};
  bool has_backlog_ = false;
  double utilization_ = 0;
  std::optional<double> limit_;
};

}  // namespace privacy_relay::relay
