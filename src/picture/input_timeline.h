#pragma once

#include <algorithm>
#include <chrono>
#include <optional>

namespace privacy_relay {

// Turns an input's timestamps into increasing ones that start at 0, and drops frames above the declared rate.
class InputTimeline {
 public:
  using Time = std::chrono::microseconds;

  // A longer gap between two frames is a discontinuity.
  static constexpr Time kMaxStep = std::chrono::seconds(10);

  // `frame_duration` is the reciprocal of the declared rate.
  explicit InputTimeline(Time frame_duration) : frame_duration_(frame_duration) {}

  // Returns the frame's timestamp, or nullopt if the frame is dropped. A timestamp that is missing, repeats,
  // decreases or jumps counts as one frame duration.
  [[nodiscard]] std::optional<Time> map_timestamp(std::optional<Time> input_time) {
    const Time step = input_time && previous_input_time_ ? *input_time - *previous_input_time_ : Time::zero();
    previous_input_time_ = input_time;
    time_ =
        !time_ ? Time::zero() : *time_ + (step > Time::zero() && step <= kMaxStep ? step : frame_duration_);
    // The tolerance keeps the jitter of a phone's capture times from dropping frames.
    if (*time_ <= next_due_time_ - frame_duration_ + frame_duration_ / 4) {
      return std::nullopt;
    }
    next_due_time_ = std::max(next_due_time_, *time_ - frame_duration_) + frame_duration_;
    return time_;
  }

 private:
  Time frame_duration_;
  std::optional<Time> previous_input_time_;
  std::optional<Time> time_;
  Time next_due_time_{};
};

}  // namespace privacy_relay
