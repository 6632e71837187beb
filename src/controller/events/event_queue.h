#pragma once

#include <algorithm>
#include <deque>

#include "controller/events/events.pb.h"
#include "foundation/base/metrics.h"

namespace privacy_relay::events {

// Undelivered events, numbered from 0 in their order of arrival. Beyond its limit the oldest is dropped.
class EventQueue {
 public:
  EventQueue(std::size_t max_size, const Metrics& metrics)
      : max_size_(max_size),
        dropped_counter_(
            metrics.add_counter("events_dropped_total", "Events that a full queue has dropped.")) {}

  void add_event(Event event) {
    events_.push_back(std::move(event));
    if (events_.size() > max_size_) {
      remove_events(first_index_ + 1);
      ++dropped_count;
      dropped_counter_.Increment();
    }
  }
  // Removes those below `end_index`.
  void remove_events(std::uint64_t end_index) {
    for (; first_index_ < end_index && !events_.empty(); ++first_index_) {
      events_.pop_front();
    }
  }

  [[nodiscard]] std::uint64_t get_first_index() const { return first_index_; }
  [[nodiscard]] std::uint64_t get_end_index() const { return first_index_ + events_.size(); }
  [[nodiscard]] const std::deque<Event>& get_events() const { return events_; }

  std::uint64_t dropped_count = 0;  // Those that the receiver has not been told of.

 private:
  std::size_t max_size_;
  prometheus::Counter& dropped_counter_;
  std::deque<Event> events_;
  std::uint64_t first_index_ = 0;
};

}  // namespace privacy_relay::events
