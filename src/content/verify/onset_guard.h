#pragma once

#include <algorithm>
#include <array>

#include "foundation/base/types.h"

namespace privacy_relay::verify {

// Decides how long a confirmed frame is held. The first frames after the onset of a common fault are
// confirmed before FaultMonitor has seen that fault, so each waits for the outcome of attempts that started
// later.
class OnsetGuard {
 public:
  OnsetGuard() { frame_start_times_.fill(TimePoint::min()); }

  void record_confirmed_frame(TimePoint start_time) {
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
  [[nodiscard]] bool has_frames_after(TimePoint start_time) const {
    return frame_start_times_.front() > start_time;
  }
  [[nodiscard]] static bool has_hold_expired(TimePoint start_time, TimePoint now) {
    return now >= start_time + kMaxHoldTime;
  }

 private:
  // Their 64 results show a fault rate of 10% with a probability of 99.9%. Lower rates rarely coincide.
  static constexpr std::size_t kLaterFrameCount = 32;
  // A relay with too few frames collects results for this long. One canary exposes a fault of every attempt.
  static constexpr Duration kMaxHoldTime = 40ms;

  std::array<TimePoint, kLaterFrameCount> frame_start_times_{};  // A min-heap of the latest ones.
  TimePoint canary_start_time_ = TimePoint::min();
};

}  // namespace privacy_relay::verify
