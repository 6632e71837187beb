#pragma once

#include <algorithm>
#include <chrono>
#include <optional>

namespace privacy_relay {

// Turns an input's timestamps into increasing ones that start at 0, and drops frames above the maximum rate.
class InputTimeline {
 public:
  using Time = std::chrono::microseconds;

  // A longer gap between two frames is a discontinuity.
  static constexpr Time kMaxStep = std::chrono::seconds(10);

  // The arguments are the reciprocals of the declared rate and of the maximum rate.
  InputTimeline(Time frame_duration, Time min_duration)
      : frame_duration_(frame_duration), min_duration_(min_duration) {}
  explicit InputTimeline(Time frame_duration) : InputTimeline(frame_duration, frame_duration) {}

  // Returns the frame's timestamp, or nullopt if the frame is dropped. A timestamp that is missing, repeats,
  // decreases or jumps counts as one frame duration.
  [[nodiscard]] std::optional<Time> map_timestamp(std::optional<Time> input_time) {
    const Time step = input_time && previous_input_time_ ? *input_time - *previous_input_time_ : Time::zero();
    previous_input_time_ = input_time;
    time_ =
        !time_ ? Time::zero() : *time_ + (step > Time::zero() && step <= kMaxStep ? step : frame_duration_);
    // The tolerance keeps the jitter of a phone's capture times from dropping frames.
    if (*time_ <= next_due_time_ - min_duration_ + min_duration_ / 4) {
      return std::nullopt;
    }
    next_due_time_ = std::max(next_due_time_, *time_ - min_duration_) + min_duration_;
    return time_;
  }

 private:
  Time frame_duration_;
  Time min_duration_;
  std::optional<Time> previous_input_time_;
  std::optional<Time> time_;
  Time next_due_time_{};
};

}  // namespace privacy_relay
