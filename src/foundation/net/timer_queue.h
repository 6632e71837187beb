#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "protocol/runtime.h"

namespace privacy_relay {

// An indexed binary heap of timers. Timers with equal expiry run in order of arming.
class TimerQueue {
 public:
  [[nodiscard]] std::unique_ptr<Timer> create_timer(std::function<void()> callback);
  // TimePoint::max() if no timer is armed.
  [[nodiscard]] TimePoint get_next_expiry() const {
    return heap_.empty() ? TimePoint::max() : heap_[0].expiry;
  }
  // Runs the timers that expire at or before `time`. A timer that a callback arms runs in a later call.
  void run_expired(TimePoint time);

 private:
  class QueuedTimer;
  struct Entry {
    TimePoint expiry;
    std::uint64_t sequence;
    QueuedTimer* timer;

    [[nodiscard]] bool precedes(const Entry& other) const {
      return expiry != other.expiry ? expiry < other.expiry : sequence < other.sequence;
    }
  };

  void arm(QueuedTimer& timer, TimePoint expiry);
  void remove(QueuedTimer& timer);
  // Stores `entry` at `index`, or as far above or below it as the heap order requires.
  void sift_entry(std::size_t index, Entry entry);

  std::vector<Entry> heap_;
  std::size_t timer_count_ = 0;
  std::uint64_t next_sequence_ = 0;
  TimePoint min_expiry_ = TimePoint::min();
};

}  // namespace privacy_relay
