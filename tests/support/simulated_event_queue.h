// The simulated clock and its pending events.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "foundation/base/types.h"

namespace privacy_relay {

// At equal times, I/O events run before timer events, as Runtime requires.
enum class EventPriority : std::uint8_t { kInputOutput, kTimer };

class EventTarget : public std::enable_shared_from_this<EventTarget> {
 public:
  virtual ~EventTarget() = default;
  virtual void handle_event() = 0;

 private:
  friend class SimulatedProcessor;

  bool is_waiting_for_cpu_ = false;
};

// Runs events in the order of time, priority and insertion. An event keeps its target alive.
class SimulatedEventQueue {
 public:
  [[nodiscard]] TimePoint now() const { return now_; }
  [[nodiscard]] std::uint64_t get_event_count() const { return event_count_; }
  [[nodiscard]] bool is_running_timer() const { return is_running_timer_; }

  // Requires time >= now().
  void schedule(TimePoint time, EventPriority priority, EventTarget& target);
  // Runs the next event. If none is due by `limit`, advances the clock to `limit` and returns false.
  bool run_next_event(TimePoint limit);

 private:
  struct Event {
    TimePoint time;
    std::uint64_t order = 0;  // The priority in the top bit, then the insertion index.
    std::shared_ptr<EventTarget> target;

    bool operator>(const Event& other) const {
      return time != other.time ? time > other.time : order > other.order;
    }
  };

  std::vector<Event> heap_;
  TimePoint now_{1h};
  std::uint64_t insertion_count_ = 0;
  std::uint64_t event_count_ = 0;
  bool is_running_timer_ = false;
};

}  // namespace privacy_relay
