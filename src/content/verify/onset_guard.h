#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "foundation/base/types.h"

namespace privacy_relay::verify {

// Decides how long a confirmed frame is held. The first frames after the onset of a common fault are
// confirmed before FaultMonitor has seen that fault, so each waits for the outcome of attempts that started
// later.
class OnsetGuard {
 public:
  OnsetGuard() {
    frame_start_times_.fill(TimePoint::min());
    window_end_times_.fill(TimePoint::min());
  }

  // In frames per second.
  [[nodiscard]] static double get_min_busy_rate() { return kLaterFrameCount / to_seconds(kMaxHoldTime); }

  void record_confirmed_frame(TimePoint start_time) {
    last_frame_start_time_ = std::max(last_frame_start_time_, start_time);
    const TimePoint end_time = last_frame_start_time_ + kRateWindowFactor * kMaxHoldTime;
    TimePoint& window_end_time = window_end_times_[frame_count_++ % window_end_times_.size()];
    busy_end_time_ =
        last_frame_start_time_ < std::exchange(window_end_time, end_time) ? end_time : TimePoint::min();
    if (start_time > frame_start_times_.front()) {
      std::ranges::pop_heap(frame_start_times_, std::greater());
      frame_start_times_.back() = start_time;
      std::ranges::push_heap(frame_start_times_, std::greater());
    }
  }
  void record_passed_canary(TimePoint start_time) {
    canary_start_time_ = std::max(canary_start_time_, start_time);
  }

  [[nodiscard]] bool has_canary_after(TimePoint start_time) const { return canary_start_time_ >= start_time; }
  // True if frames are confirmed at such a rate that later ones will soon release this one. It becomes false
  // once a canary or a frame has passed that started long after it, as when the other streams have ended.
  // `start_time` is TimePoint::max() for a frame without a result.
  [[nodiscard]] bool is_release_imminent(TimePoint start_time) const {
    const TimePoint latest_time = std::max(last_frame_start_time_, canary_start_time_);
    return latest_time < busy_end_time_ && latest_time - kMaxImminentDelay < start_time;
  }
  [[nodiscard]] bool can_release(TimePoint start_time, bool has_canary, TimePoint now,
                                 bool is_near_deadline) const {
    return frame_start_times_.front() > start_time ||
           (has_canary && (is_near_deadline || now >= start_time + kMaxHoldTime));
  }

 private:
  // Their 64 results show a fault rate of 10% with a probability of 99.9%. Lower rates rarely coincide.
  static constexpr std::size_t kLaterFrameCount = 32;
  // A relay with too few frames collects results for this long. One canary exposes a fault of every attempt.
  static constexpr Duration kMaxHoldTime = 40ms;
  static constexpr Duration kMaxImminentDelay = 60ms;
  // The frame rate is measured over this many holds. Over one, a queue would look like a low rate, and the
  // canaries would then lengthen that queue.
  static constexpr int kRateWindowFactor = 4;

  std::array<TimePoint, kLaterFrameCount> frame_start_times_{};  // A min-heap of the latest ones.
  TimePoint canary_start_time_ = TimePoint::min();
  TimePoint last_frame_start_time_ = TimePoint::min();
  std::uint64_t frame_count_ = 0;
  // A ring. Each frame starts a window, and the relay is busy if it fills that window before this time.
  std::array<TimePoint, kRateWindowFactor * kLaterFrameCount> window_end_times_{};
  TimePoint busy_end_time_ = TimePoint::min();
};

}  // namespace privacy_relay::verify
