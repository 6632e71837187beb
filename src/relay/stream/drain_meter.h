#pragma once

#include <algorithm>
#include <cstdint>

#include "relay/stream/relay_context.h"

namespace privacy_relay::relay {

// Tells a connection that is clearing a backlog from one that is too slow. On a long path, TCP's slow start
// takes several seconds to reach the rate of large frames.
class DrainMeter {
 public:
  // Call it every kSweepPeriod. `sent_bytes` is the total that has entered the queue.
  void record_sweep(std::uint64_t sent_bytes, std::size_t queued_bytes) {
    if (++sweep_count_ % (kInterval / kSweepPeriod) != 0) {
      return;
    }
    const double queue_growth = static_cast<double>(queued_bytes) - static_cast<double>(queued_bytes_);
    const double drained_bytes = static_cast<double>(sent_bytes - sent_bytes_) - queue_growth;
    is_catching_up_ = queue_growth < 0 || drained_bytes > kMinRateGrowth * std::max(drained_bytes_, 0.0);
    sent_bytes_ = sent_bytes;
    queued_bytes_ = queued_bytes;
    drained_bytes_ = drained_bytes;
  }
  // True if the queue has shrunk in the last interval, or the connection has become faster.
  [[nodiscard]] bool is_catching_up() const { return is_catching_up_; }

 private:
  static constexpr Duration kInterval = 1s;
  static constexpr double kMinRateGrowth = 1.5;

  std::int64_t sweep_count_ = 0;
  // Of the last interval.
  std::uint64_t sent_bytes_ = 0;
  std::size_t queued_bytes_ = 0;
  double drained_bytes_ = 0;
  bool is_catching_up_ = false;
};

}  // namespace privacy_relay::relay
