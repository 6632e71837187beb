#pragma once

#include <cstdint>
#include <optional>

#include "foundation/base/types.h"

namespace privacy_relay::relay {

// Derives the frame rate that a relay and its workers can process, with CoDel's rule: a backlog that clears
// within an interval is a burst or a stall, and only one that stands for longer is an overload. The rule
// covers every cause of a shortage, and needs no controller. journal/relay-overload.md has the measurements.
class LoadLimiter {
 public:
  static constexpr double kUtilizationGain = 0.25;

  // All fields count from the previous sample.
  struct Sample {
    Duration elapsed{};
    double utilization = 0;              // Of the event loop or of the workers' slots, whichever is higher.
    Duration queue_wait{};               // The mean wait for a worker's slot.
    std::uint64_t frame_count = 0;       // Emitted frames that the relay meant to process.
    std::uint64_t late_frame_count = 0;  // Those that used most of their deadline, counted from arrival.
    double foreign_utilization = 0;      // The part of `utilization` that other relays cause.
  };

  // Declared rates of the streams that are published to this relay.
  struct StreamRates {
    double offered_frames_per_second = 0;
    double kept_frames_per_second = 0;
    std::uint32_t shed_count = 0;
    StreamId first_shed_id{};  // 0 if no stream is shed.
  };

  // Call it every kSweepPeriod, or after each iteration of a loop that is slower.
  void record_sample(Sample sample, StreamRates rates);

  // Lowers the limit to `frames_per_second`, from where it rises as usual. Only a backlog lowers it further.
  void apply_limit(double frames_per_second);

  // In frames per second. Absent unless the relay has been overloaded recently.
  [[nodiscard]] std::optional<double> get_limit() const { return limit_; }
  // True while frames are late and the loop or the workers are busy.
  [[nodiscard]] bool has_backlog() const { return has_backlog_; }
  // The recent mean of Sample::utilization.
  [[nodiscard]] double get_utilization() const { return utilization_; }

 private:
  Duration backlog_duration_{};
  Duration idle_duration_{};  // Since the last busy sample.
  bool has_backlog_ = false;
  double utilization_ = 0;
  double foreign_utilization_ = 0;
  std::optional<double> limit_;
  double applied_limit_ = 0;  // Of apply_limit(), until a backlog or the end of the limit.
};

}  // namespace privacy_relay::relay
