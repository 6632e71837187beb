#pragma once

#include <memory>

#include "protocol/runtime.h"

namespace privacy_relay {

// Tracks whether the output that precedes the last Connection::set_delivery_deadline() has reached the peer.
struct DeliveryDeadline {
  // `is_queue_empty` is true if the connection has no output left in user space after this write.
  void record_write(std::size_t byte_count, bool is_queue_empty) {
    later_byte_count = is_output_queued ? 0 : later_byte_count + byte_count;
    is_output_queued = is_output_queued && !is_queue_empty;
  }

  // `unacknowledged_byte_count` is the length of the kernel's send queue.
  [[nodiscard]] bool is_delivered(std::size_t unacknowledged_byte_count) const {
    return !is_output_queued && unacknowledged_byte_count <= later_byte_count;
  }

  TimePoint time;
  bool is_output_queued = false;  // Some of that output may still be in user space.
  bool is_timer_armed = false;
  std::size_t later_byte_count = 0;  // Written to the kernel after that output.
  std::unique_ptr<Timer> timer;
};

}  // namespace privacy_relay
