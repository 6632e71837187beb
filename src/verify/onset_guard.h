#pragma once

#include <algorithm>
#include <array>
#include <deque>

#include "base/types.h"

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
  void record_passed_canary(std::uint64_t worker_incarnation, TimePoint start_time) {
    canary_start_time_ = std::max(canary_start_time_, start_time);
    canaries_.push_back({worker_incarnation, start_time});
    while (canaries_.front().start_time + 2 * kFrameDeadline < start_time) {
      canaries_.pop_front();
    }
  }

  [[nodiscard]] bool has_canary_after(TimePoint start_time) const { return canary_start_time_ >= start_time; }
  [[nodiscard]] bool has_canary_on_worker(std::uint64_t worker_incarnation, TimePoint start_time) const {
    return std::ranges::any_of(canaries_, [&](const Canary& canary) {
      return canary.worker_incarnation == worker_incarnation && canary.start_time >= start_time;
    });
  }
  // True if frames are confirmed at such a rate that later ones will soon release this one. It becomes false
  // once a canary has passed that started long after them, as when the other streams have ended.
  [[nodiscard]] bool is_release_imminent(TimePoint start_time) const {
    return frame_start_times_.front() > std::max(start_time, canary_start_time_) - kMaxHoldTime;
  }
  [[nodiscard]] bool can_release(TimePoint start_time, bool has_canary, TimePoint now,
                                 bool is_near_deadline) const {
    return frame_start_times_.front() > start_time ||
           (has_canary && (is_near_deadline || now >= start_time + kMaxHoldTime));
  }

 private:
  struct Canary {
    std::uint64_t worker_incarnation;
    TimePoint start_time;
  };

  // Their 64 results show a fault rate of 10% with a probability of 99.9%. Lower rates rarely coincide.
  static constexpr std::size_t kLaterFrameCount = 32;
  // A relay with too few frames collects results for this long. One canary exposes a fault of every attempt.
  static constexpr Duration kMaxHoldTime = 40ms;

  std::array<TimePoint, kLaterFrameCount> frame_start_times_{};  // A min-heap of the latest ones.
  TimePoint canary_start_time_ = TimePoint::min();
  std::deque<Canary> canaries_;  // The recently passed ones, in the order of arrival.
};

}  // namespace privacy_relay::verify
