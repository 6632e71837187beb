#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <utility>

namespace privacy_relay {

// Finds the timestamp steps that are long enough for a loss which the bitstream would not show. A sender that
// discards encoded frames before it numbers its packets leaves no other trace. A pause of the camera leaves
// the same one, so the result is no proof of damage. See journal/input-loss.md.
class TimestampGapChecker {
 public:
  // Call it in display order. The bitstream shows each loss of up to `max_visible_loss_count` frames before
  // this one. Returns true if more frames may be missing since the last key frame.
  [[nodiscard]] bool add_frame(std::int64_t timestamp, bool is_key, int max_visible_loss_count) {
    const std::optional<std::int64_t> previous_timestamp = std::exchange(previous_timestamp_, timestamp);
    unsettled_step_count_ = is_key ? 0 : unsettled_step_count_;
    if (!previous_timestamp) {
      return false;
    }
    if (timestamp <= *previous_timestamp) {
      return !is_key;
    }
    steps_.push_front(
        {static_cast<double>(timestamp) - static_cast<double>(*previous_timestamp), max_visible_loss_count});
    steps_.resize(std::min(steps_.size(), kWindowStepCount));
    unsettled_step_count_ = is_key ? 0 : std::min(unsettled_step_count_ + 1, kMaxUnsettledStepCount);
    const double min_duration = kMinStepRatio * std::ranges::min(steps_, {}, &Step::duration).duration;
    return std::any_of(steps_.begin(), steps_.begin() + unsettled_step_count_, [&](const Step& step) {
      // A loss of n frames merges n + 1 steps.
      return step.duration >= (step.max_visible_loss_count + 2) * min_duration;
    });
  }

 private:
  struct Step {
    double duration = 0;
    int max_visible_loss_count = 0;
  };

  // The steps of lost frames are assumed to be at least this fraction of the shortest one in the window.
  static constexpr double kMinStepRatio = 0.875;
  static constexpr std::size_t kWindowStepCount = 32;
  // A step is also compared with the following ones, because the first of an input has no earlier one.
  static constexpr int kMaxUnsettledStepCount = 4;

  std::optional<std::int64_t> previous_timestamp_;
  std::deque<Step> steps_;  // The newest first.
  int unsettled_step_count_ = 0;
};

}  // namespace privacy_relay
