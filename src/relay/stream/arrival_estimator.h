#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "foundation/base/types.h"

namespace privacy_relay::relay {

// A shorter delay cannot hide enough of a frame's age to matter.
inline constexpr Duration kMinStall = kFrameDeadline / 3;

// Derives, from a periodic timer, the last time at which the relay is known to have read its connections.
// A late timer proves no read: the process may have stalled between its poll and its timers.
class PollTracker {
 public:
  explicit PollTracker(TimePoint now) : poll_time_(now), tick_time_(now), stall_start_time_(now) {}

  // `idle_time` is Runtime::get_idle_time().
  void record_tick(TimePoint now, Duration idle_time) {
    const TimePoint previous_tick_time = std::exchange(tick_time_, now);
    const bool was_idle = std::exchange(idle_time_, idle_time) < idle_time;
    if (now - previous_tick_time <= kMinStall) {
      poll_time_ = now;
    } else {
      poll_time_ = was_idle ? previous_tick_time : poll_time_;
      stall_start_time_ = is_recovering(previous_tick_time) ? stall_start_time_ : previous_tick_time;
      resume_time_ = now;
    }
  }

  [[nodiscard]] TimePoint get_poll_time() const { return poll_time_; }
  [[nodiscard]] TimePoint get_tick_time() const { return tick_time_; }
  // True while frames that arrived during a stall of this relay may be unfinished.
  [[nodiscard]] bool has_backlog(TimePoint now) const {
    return now - tick_time_ > kMinStall || is_recovering(now);
  }
  // The part of `delay` that stalls of this relay can have caused to a message with `receive_time`. A short
  // run between two stalls may leave a backlog unread, so they count as one.
  [[nodiscard]] Duration limit_delay(Duration delay, TimePoint receive_time, TimePoint now) const {
    const TimePoint start_time = is_recovering(tick_time_) ? stall_start_time_ : tick_time_;
    return has_backlog(now) ? std::clamp(receive_time - start_time, Duration{}, delay) : Duration{};
  }

 private:
  [[nodiscard]] bool is_recovering(TimePoint time) const { return time - kFrameDeadline < resume_time_; }

  TimePoint poll_time_;
  TimePoint tick_time_;
  TimePoint stall_start_time_;
  TimePoint resume_time_ = TimePoint::min();
  Duration idle_time_{};
};

// Measures, from the send times on one connection, how much longer than the fastest a message has taken.
class SenderClock {
 public:
  [[nodiscard]] Duration measure_delay(std::uint64_t send_microseconds, TimePoint receive_time) {
    // Modulo 71 minutes, so that no send time overflows.
    const auto offset = static_cast<std::uint32_t>(receive_time.time_since_epoch() / 1us - send_microseconds);
    const TimePoint previous_time = std::exchange(sample_time_, receive_time).value_or(receive_time);
    // The clocks may drift by 0.1%.
    const std::uint32_t min_offset =
        min_offset_.value_or(offset) + static_cast<std::uint32_t>((receive_time - previous_time) / 1ms);
    const std::int32_t delay = std::max(static_cast<std::int32_t>(offset - min_offset), 0);
    min_offset_ = offset - static_cast<std::uint32_t>(delay);
    return delay * 1us;
  }

 private:
  std::optional<std::uint32_t> min_offset_;
  std::optional<TimePoint> sample_time_;
};

// Estimates when each frame of one stream reached this host, or would have if the relay had kept reading.
//
// Message::arrival_time alone makes a backlog look young: the frames of one read share the time of the
// newest, and those that waited at the publisher behind a full window arrive late. The frames of a backlog
// that a stall of this relay caused are therefore spaced at the declared frame rate. That is only an upper
// bound, for a relay that is behind without a stall, and for publishers without a FrameStamp.
class ArrivalEstimator {
 public:
  explicit ArrivalEstimator(double frames_per_second)
      : frame_interval_(from_seconds(1 / frames_per_second)) {}

  // `poll_time` is the last time at which the relay is known to have read its connections.
  // A frame that `has_expired` at the publisher may be from before that time, so it takes no interval.
  [[nodiscard]] TimePoint estimate_arrival(TimePoint receive_time, TimePoint poll_time, TimePoint now,
                                           bool has_expired = false) {
    const bool continues_backlog = receive_time - std::exchange(read_time_, now) < frame_interval_ / 2;
    const TimePoint scheduled_time = estimate_ + (has_expired ? Duration{} : frame_interval_);
    if (continues_backlog) {
      estimate_ = std::min(scheduled_time, receive_time);
    } else if (receive_time - poll_time > kMinStall) {
      estimate_ = std::clamp(scheduled_time, poll_time, receive_time);
    } else {
      estimate_ = receive_time;
    }
    return estimate_;
  }

 private:
  static constexpr TimePoint kNever{-std::chrono::hours(24)};

  Duration frame_interval_;
  TimePoint read_time_ = kNever;
  TimePoint estimate_ = kNever;
};

}  // namespace privacy_relay::relay
