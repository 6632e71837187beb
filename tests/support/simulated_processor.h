// The CPU of one simulated host, which runs one single-threaded event loop.
#pragma once

#include <deque>
#include <memory>
#include <random>

#include "support/simulated_event_queue.h"

namespace privacy_relay {

// The CPU time that a process is charged for each operation. With the default of 0, callbacks take no time.
struct CpuCosts {
  Duration read{};              // The wake-up and system call for all messages that are read together.
  Duration write{};             // The system call for all messages to one connection in one loop iteration.
  Duration message{};           // Each message, sent or received.
  Duration timer{};             // Each timer expiry.
  Duration handshake{};         // Each end of a new connection.
  double byte_nanoseconds = 0;  // Each byte, sent or received.
  double control_byte_nanoseconds = 0;  // In addition, each received byte of a protobuf message.
};

// Serializes the callbacks of a host. While it is busy, sockets and timers wait. As in the real event loop,
// an iteration reads each ready socket once and then runs the due timers.
class SimulatedProcessor : public EventTarget {
 public:
  SimulatedProcessor(SimulatedEventQueue& events, std::mt19937_64& random)
      : events_(events), random_(random) {}

  // Returns true if `target` may run a callback now. Otherwise its handle_event() is invoked in its turn,
  // which with `continues_read` is the next one.
  [[nodiscard]] bool acquire_cpu(EventTarget& target, EventPriority priority, bool continues_read = false);
  void consume_cpu_time(Duration cost);
  void handle_event() override;

  // Multiplies every later cost, as for a process that has a small share of a core.
  void set_slowdown(double factor) { slowdown_ = factor; }
  // The host loses this fraction of its busy time, in stalls of random length.
  void set_stolen_fraction(double fraction) { stolen_fraction_ = fraction; }

  [[nodiscard]] bool is_running(const EventTarget& target) const { return running_target_ == &target; }
  [[nodiscard]] std::uint64_t get_iteration_count() const { return iteration_count_; }
  // The time until the work that has been charged is complete.
  [[nodiscard]] Duration get_backlog() const { return std::max(busy_end_time_ - events_.now(), Duration{}); }
  // Excludes stolen time.
  [[nodiscard]] Duration get_cpu_time() const { return cpu_time_; }
  // The CPU time and stolen time that have elapsed.
  [[nodiscard]] Duration get_busy_time() const { return cpu_time_ + stolen_time_ - get_backlog(); }

 private:
  using Queue = std::deque<std::shared_ptr<EventTarget>>;

  [[nodiscard]] bool has_waiting_targets() const {
    return !iteration_.empty() || !ready_sockets_.empty() || !due_timers_.empty();
  }
  void schedule_next_turn();

  SimulatedEventQueue& events_;
  std::mt19937_64& random_;
  TimePoint busy_end_time_;
  const EventTarget* running_target_ = nullptr;
  bool is_turn_scheduled_ = false;
  std::uint64_t iteration_count_ = 0;
  double slowdown_ = 1;
  double stolen_fraction_ = 0;
  Duration cpu_time_{};
  Duration stolen_time_{};
  Queue iteration_;  // What remains of the current iteration.
  Queue ready_sockets_;
  Queue due_timers_;
};

}  // namespace privacy_relay
