#pragma once

#include "protocol/hedging.h"
#include "relay/stream/fanout.h"

namespace privacy_relay::relay {

// Decides whether a standby has room for a hedged frame of one stream, and answers each.
class HedgeIntake {
 public:
  // `window` and `fanout` are the stream's.
  HedgeIntake(RelayContext& context, const wire::Assignment& assignment, const OutputWindow& window,
              const Fanout& fanout);

  // Charges the stream's budget and returns true, unless that or the relay's idle capacity is used up.
  [[nodiscard]] bool try_admit_frame(std::size_t byte_count, Duration age, TimePoint now);
  // The results of hedged frames from `sequence` on go to `connection`, until detach_connection().
  void attach_connection(Connection& connection, SequenceNumber sequence);
  void detach_connection(const Connection& connection);
  void refuse_frame(Connection& connection, SequenceNumber sequence);
  // Call it when the window's emitted end has advanced.
  void report_results();

 private:
  void send_result(Connection& connection, SequenceNumber sequence, HedgeOutcome outcome);

  RelayContext& context_;
  const OutputWindow& window_;
  const Fanout& fanout_;
  double bytes_per_second_;
  bool has_thumbnails_;
  RateLimiter budget_;
  Connection* connection_ = nullptr;
  SequenceNumber reported_end_{};
};

}  // namespace privacy_relay::relay
