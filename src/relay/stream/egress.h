// The only code that sends frame bytes to a client. It takes them from a VerifiedFrame and nowhere else (P1).
#pragma once

#include <optional>

#include "protocol/client_messages.h"
#include "relay/stream/drain_meter.h"
#include "relay/stream/output_window.h"
#include "relay/stream/relay_context.h"

namespace privacy_relay::relay {

// One subscription's position in a stream.
struct EgressCursor {
  StreamId stream{};
  std::uint32_t subscription_id = 0;
  std::optional<SequenceNumber> next_sequence;  // Empty for a watch, and until the start is known.
  bool accepts_hedged_frames = false;
  std::optional<SequenceNumber> next_hedged_sequence;  // Only for a watch that accepts them.
  bool has_failed = false;  // The subscriber has been sent an error, and gets nothing more.
};

struct EgressCost {
  std::size_t message_count = 0;
  std::size_t payload_bytes = 0;
};

// Multiplexes the output of any number of streams on one connection, and bounds its send queue.
class Egress {
 public:
  Egress(RelayMetrics& metrics, Connection& connection) : metrics_(metrics), connection_(connection) {}

  // Sends every emitted frame from the cursor on, and advances the cursor. Does nothing once is_slow().
  // A watch gets at most the verified hedged frames, and none while the queue has a backlog.
  // With `merges_black_frames`, consecutive black frames are one message with the reason kNotRetained.
  EgressCost send_frames(EgressCursor& cursor, const OutputWindow& window, bool merges_black_frames = false);
  // Does nothing once is_slow().
  void send_update(const wire::SubscriptionUpdate& update);
  void send_failure(std::uint32_t subscription_id, const wire::Error& error);

  // The declared rates of the subscribed streams determine the queue bounds. Negative releases a rate.
  void add_subscribed_rate(double bytes_per_second) { bytes_per_second_ += bytes_per_second; }
  void sweep();
  // True, permanently, once the subscriber has fallen too far behind.
  [[nodiscard]] bool is_slow() const { return is_slow_; }

 private:
  EgressCost send_hedged_frames(EgressCursor& cursor, const OutputWindow& window);
  [[nodiscard]] bool may_receive(const verify::VerifiedFrame& frame) const;
  [[nodiscard]] bool has_backlog() const;
  [[nodiscard]] bool has_queue_space();
  void send_frame(OutputFrameHeader header, const verify::VerifiedFrame& frame);
  void send_frame(OutputFrameHeader header, const verify::BlackFrame& frame);

  RelayMetrics& metrics_;
  Connection& connection_;
  double bytes_per_second_ = 0;
  Duration backlog_duration_{};
  std::uint64_t payload_bytes_ = 0;  // Of all frames sent.
  DrainMeter drain_meter_;
  bool is_slow_ = false;
};

}  // namespace privacy_relay::relay
