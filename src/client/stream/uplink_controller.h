#pragma once

#include <optional>

#include "foundation/base/types.h"

namespace privacy_relay {

// Bounds the delay on an uplink that is slower than the stream, by limiting the payload bytes in flight.
//
// The queue is in the kernel and in the network, so it is measured by the latency of acknowledgments. A stall
// also raises that latency, but only until its backlog has been delivered; as in CoDel, the limit starts when
// the latency has stayed above the target for a whole interval. See journal/slow-links.md.
class UplinkController {
 public:
  static constexpr Duration kTargetDelay = 250ms;
  static constexpr Duration kInterval = 500ms;
  // A standing queue beyond this delay is discarded with its connection.
  static constexpr Duration kMaxDelay = 2s;

  // The state when a payload was sent, to be passed to record_acknowledgment().
  struct Transmission {
    TimePoint send_time;
    std::uint64_t start_offset = 0;  // The payload bytes that were sent before it.
    std::uint64_t end_offset = 0;
    std::uint64_t acknowledged_offset = 0;
  };

  explicit UplinkController(double declared_bytes_per_second)
      : declared_bytes_per_second_(declared_bytes_per_second) {}

  [[nodiscard]] bool can_send_payload() const;
  [[nodiscard]] Transmission record_payload(std::size_t byte_count, TimePoint now);
  // `newest` is the last payload that the acknowledgment covers.
  void record_acknowledgment(const Transmission& newest, TimePoint now);
  // Stops counting the payloads up to `newest` as in flight, without a latency sample.
  void forget_payload(const Transmission& newest) { acknowledged_offset_ = newest.end_offset; }
  // Forgets the bytes in flight. The network may still hold them, so the next latency may exceed the path's.
  void reset_connection();

  // The measured rate of the uplink, while that is the bottleneck.
  [[nodiscard]] std::optional<double> get_bytes_per_second() const { return bytes_per_second_; }
  // The shortest recent time from sending a payload until its acknowledgment.
  [[nodiscard]] Duration get_base_latency() const { return base_latency_; }
  // From sending a payload until the last acknowledgment on this connection.
  [[nodiscard]] std::optional<Duration> get_latency() const { return latency_; }
  [[nodiscard]] bool has_excessive_queue() const { return has_excessive_queue_; }

 private:
  double declared_bytes_per_second_;
  std::uint64_t sent_offset_ = 0;
  std::uint64_t acknowledged_offset_ = 0;
  std::uint64_t connection_offset_ = 0;  // Of this connection's first payload.
  std::optional<Duration> latency_;
  Duration base_latency_{};  // Of an acknowledgment without a queue of this stream.
  // Until a connection has a sample of its path, base_latency_ may include the previous connection's queue,
  // and path_latency_ may be that of a shorter path. Afterwards they are equal.
  Duration path_latency_{};
  bool has_path_sample_ = false;
  std::optional<TimePoint> queue_start_time_;
  Duration queue_start_delay_{};
  std::optional<double> bytes_per_second_;
  bool has_excessive_queue_ = false;
};

}  // namespace privacy_relay
