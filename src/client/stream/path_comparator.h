#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "foundation/base/types.h"

namespace privacy_relay {

// Decides when a publisher reports a relay whose path is much slower than its standby's. No canary crosses
// that path. While acknowledgments are late, both relays are pinged at the same time. See
// journal/unusable-client-path.md.
class PathComparator {
 public:
  // Of an acknowledgment. A timely one shows that the earlier lags were stalls, which the standby may share.
  void record_latency(Duration latency, Duration standby_round_trip) {
    is_late_ = latency > standby_round_trip + kMaxLatencyExcess;
    slower_count_ = is_late_ ? slower_count_ : 0;
  }
  [[nodiscard]] bool is_comparison_due(TimePoint now) const {
    return is_late_ && !start_time_ && now >= next_start_time_;
  }
  void start_comparison(TimePoint now) { start_time_ = now; }
  // Call it for each Pong of the current relay. `standby_time` is that of the standby's last ready Pong.
  void record_pong(TimePoint arrival_time, TimePoint standby_time) {
    if (const std::optional<TimePoint> start_time = std::exchange(start_time_, std::nullopt)) {
      const bool is_slower = standby_time >= *start_time && arrival_time - standby_time >= kMinLag &&
                             arrival_time - standby_time <= kMaxLag;
      slower_count_ = is_slower ? slower_count_ + 1 : 0;
      // A relay that stalls now and then is running at this moment, and answers the next Ping at once.
      next_start_time_ = is_slower ? arrival_time : *start_time + retry_delay_;
      retry_delay_ = is_slower ? retry_delay_ : std::min(2 * retry_delay_, kMaxRetryDelay);
    }
  }
  [[nodiscard]] bool is_standby_faster() const { return slower_count_ >= required_count_; }
  // Each report doubles the evidence that the next one needs.
  void record_report() {
    required_count_ = std::min(2 * required_count_, kMaxRequiredCount);
    slower_count_ = 0;
  }
  void record_move() {
    slower_count_ = 0;
    is_late_ = false;
    start_time_.reset();
  }

 private:
  static constexpr Duration kMaxLatencyExcess = 150ms;
  static constexpr Duration kMinLag = 75ms;
  // A longer lag is the backlog of a stall, and a move would overtake it by more than a relay retains.
  static constexpr Duration kMaxLag = 500ms;
  static constexpr int kMaxRequiredCount = 40;
  static constexpr Duration kMaxRetryDelay = 4s;

  std::optional<TimePoint> start_time_;  // Until the current relay's Pong.
  TimePoint next_start_time_;
  Duration retry_delay_ = 500ms;
  bool is_late_ = false;
  int slower_count_ = 0;  // Of consecutive comparisons.
  int required_count_ = 10;
};

}  // namespace privacy_relay
