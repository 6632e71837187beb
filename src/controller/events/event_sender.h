#pragma once

#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "controller/events/event_queue.h"
#include "protocol/runtime.h"

namespace privacy_relay::events {

// Delivers the queues' events in order, one request at a time, and repeats a request until it succeeds.
class EventSender {
 public:
  // `on_done` gets the cause of a failure, or an empty string. It must not run inside the call.
  using Transport = std::function<void(std::vector<Event>, std::function<void(const std::string&)> on_done)>;
  // The first queue goes first.
  using Queues = std::array<EventQueue*, 2>;

  EventSender(Runtime& runtime, Queues queues, std::size_t max_batch_size, Transport transport,
              const Metrics& metrics);

 private:
  // What a request takes from one queue. A repetition has the same events, apart from dropped ones.
  struct Share {
    std::uint64_t end_index = 0;
    std::uint64_t dropped_count = 0;
  };
  struct Batch {
    std::array<Share, std::tuple_size_v<Queues>> shares;
    Event drop_report;
  };

  [[nodiscard]] Batch select_batch();
  void send_batch();
  void handle_result(std::size_t event_count, const std::string& error);

  Runtime& runtime_;
  Queues queues_;
  std::size_t max_batch_size_;
  Transport transport_;
  prometheus::Counter& delivered_counter_;
  prometheus::Counter& failure_counter_;
  prometheus::Gauge& queue_gauge_;
  std::optional<Batch> batch_;  // Until it is delivered.
  bool is_in_flight_ = false;
  Duration retry_delay_{};
  TimePoint retry_time_ = TimePoint::min();
  PeriodicTimer timer_;
};

}  // namespace privacy_relay::events
