#pragma once

#include <chrono>
#include <optional>

#include "media/codec/libav.h"

namespace privacy_relay {

// The state of an SRT connection that libav does not expose. libav still owns the socket.
class SrtConnection {
 public:
  // `stream` must be an open srt:// URL. Throws std::runtime_error if its socket cannot be found.
  explicit SrtConnection(AVIOContext& stream);

  // Call it before opening an input. libav reports libsrt's idle timeout like the peer's shutdown, so the
  // caller must time out a silent peer itself.
  static void suspend_idle_timeout();
  // Waits until the receiver has played every packet, because a shutdown discards its buffer. Throws
  // std::runtime_error if packets are unacknowledged after `timeout`.
  void wait_for_delivery(std::chrono::seconds timeout) const;

  // True once a datagram with a sequence number has been received.
  [[nodiscard]] bool has_sequence_numbers() const { return sequence_number_.has_value(); }
  // Call it after each read. Returns the number of datagrams that are missing before the one just read.
  [[nodiscard]] int count_lost_datagrams();

 private:
  using Clock = std::chrono::steady_clock;

  int socket_;
  std::chrono::milliseconds peer_latency_;
  std::optional<std::int32_t> sequence_number_;  // Of the last datagram.
};

}  // namespace privacy_relay
