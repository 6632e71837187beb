#pragma once

#include <chrono>

#include "codec/libav.h"

namespace privacy_relay {

// The state of an SRT connection that libav does not expose. libav still owns the socket.
class SrtConnection {
 public:
  // `stream` must be an open srt:// URL. Throws std::runtime_error if its socket cannot be found.
  explicit SrtConnection(AVIOContext& stream);

  // Call it at least every 100 ms while waiting for input.
  void record_arrivals();
  // libav reports libsrt's idle timeout and the peer's shutdown with the same status.
  [[nodiscard]] bool has_idle_timeout_expired() const;
  // Waits until the receiver has played every packet, because a shutdown discards its buffer. Throws
  // std::runtime_error if packets are unacknowledged after `timeout`.
  void wait_for_delivery(std::chrono::seconds timeout) const;

 private:
  using Clock = std::chrono::steady_clock;

  int socket_;
  std::chrono::milliseconds idle_timeout_;
  std::chrono::milliseconds peer_latency_;
  std::int64_t received_packet_count_ = 0;
  Clock::time_point arrival_time_ = Clock::now();
};

}  // namespace privacy_relay
