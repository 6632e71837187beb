#pragma once

#include <memory>

#include "protocol/runtime.h"
#include "relay/stream/output_window.h"

namespace privacy_relay::relay {

// Tells a hedging publisher which frames have been emitted, just before it would hedge them. At 30 frames/s,
// one VerifiedAcknowledgment covers two frames.
class Acknowledger {
 public:
  // `window` and `connection` must outlive it. `first_sequence` is that of the PublishOpen.
  Acknowledger(Runtime& runtime, const OutputWindow& window, Connection& connection,
               SequenceNumber first_sequence);

  // Call it when the window's emitted end has advanced.
  void record_output();
  void send_acknowledgment();
  [[nodiscard]] TimePoint get_send_time() const { return send_time_; }

 private:
  Runtime& runtime_;
  const OutputWindow& window_;
  Connection& connection_;
  std::unique_ptr<Timer> timer_;
  SequenceNumber recorded_end_;
  std::optional<SequenceNumber> provisional_sequence_;
  TimePoint due_time_ = TimePoint::max();
  TimePoint send_time_;
};

}  // namespace privacy_relay::relay
