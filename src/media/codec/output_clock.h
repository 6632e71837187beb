#pragma once

#include <algorithm>
#include <chrono>
#include <optional>

#include "foundation/base/types.h"

namespace privacy_relay {

// Maps the timestamps of a creator's successive streams to one timeline that follows real time. A browser
// needs 20 s to align its tracks again after a gap or a burst, so the output must have neither.
// See journal/gateway-output-clock.md.
class OutputClock {
 public:
  using Time = std::chrono::microseconds;

  // The output time is 0 at `start_time`.
  explicit OutputClock(TimePoint start_time) : start_time_(start_time) {}

  // What maps the latest picture's timestamp to its output time.
  [[nodiscard]] Time get_offset() const { return offset_; }

  // Returns the output time of a picture that arrives at `now`. A picture that is late keeps the offset, so
  // that players with a buffer lose no sound to a phone's jitter.
  [[nodiscard]] Time map_picture(Time timestamp, TimePoint now) {
    const Time position = get_position(now);
    if (!picture_time_ || timestamp + offset_ <= *picture_time_) {
      offset_ = position - timestamp;
    } else if (timestamp + offset_ > position + kTolerance) {
      const bool is_jump = timestamp + offset_ - *picture_time_ > 2 * interval_ + kSoundPieceDuration;
      offset_ = std::max(position + kTolerance, is_jump ? *picture_time_ + kSoundPieceDuration : Time()) -
                timestamp;
    } else {
      interval_ = std::min(timestamp + offset_ - *picture_time_, kMaxGap);
    }
    follow_lateness(position - timestamp - offset_, position);
    picture_time_ = std::max(timestamp + offset_, picture_time_.value_or(-1ms) + 1ms);
    is_sound_overdue_ = is_sound_overdue_ && position - *picture_time_ > kTolerance;
    arrival_time_ = position;
    return *picture_time_;
  }

  // Returns the output time of a black picture, if one is due because the input has none.
  [[nodiscard]] std::optional<Time> take_filler_time(TimePoint now) {
    const Time position = get_position(now);
    if (position < arrival_time_ + interval_ + kMaxGap ||
        position < picture_time_.value() + kFillerInterval) {
      return std::nullopt;
    }
    return picture_time_ = position;
  }

  // Returns the output time up to which a player without a buffer needs silence, if the pictures that bring
  // the sound are overdue.
  [[nodiscard]] std::optional<Time> find_silence_end(TimePoint now) {
    const Time end = get_position(now) - interval_;
    is_sound_overdue_ |= end > picture_time_.value() + kMaxSoundDelay;
    return is_sound_overdue_ ? std::optional(end) : std::nullopt;
  }

 private:
  static constexpr Time kTolerance = 30ms;
  // A frame that waits for its hedge loses no sound.
  static constexpr Time kMaxSoundDelay = std::chrono::duration_cast<Time>(kFrameDeadline);
  // A picture's last piece of sound outlasts it by up to this, and must not play after a jump.
  static constexpr Time kSoundPieceDuration = 24ms;
  static constexpr Time kMaxGap = 1s;
  static constexpr Time kFillerInterval = 100ms;
  static constexpr Time kWindow = 2s;
  // For each window: 500 ppm, which exceeds the error of a phone's clock.
  static constexpr Time kMaxSlew = 1ms;

  [[nodiscard]] Time get_position(TimePoint now) const {
    return std::chrono::duration_cast<Time>(now - start_time_);
  }

  // Keeps the lateness of each window's earliest picture at 0.
  void follow_lateness(Time lateness, Time position) {
    min_lateness_ = std::min(min_lateness_, lateness);
    if (position < window_end_) {
      return;
    }
    if (min_lateness_ > kTolerance) {
      offset_ += min_lateness_;
    } else {
      start_time_ += std::clamp(min_lateness_, -kMaxSlew, kMaxSlew);
    }
    window_end_ = position + kWindow;
    min_lateness_ = Time::max();
  }

  TimePoint start_time_;
  Time offset_{};
  std::optional<Time> picture_time_;  // Of the latest picture, which may be a filler.
  Time arrival_time_{};               // Of the input's latest picture.
  Time interval_{};                   // Before that picture.
  Time window_end_{};
  Time min_lateness_ = Time::max();
  bool is_sound_overdue_ = false;
};

}  // namespace privacy_relay
