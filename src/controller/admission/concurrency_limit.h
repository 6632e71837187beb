#pragma once

#include <algorithm>

#include "foundation/base/types.h"

namespace privacy_relay::controller {

// How many placement requests may be in progress. While the event loop has idle time, they wait for the store
// and the network, and more of them raise the throughput. Once it has none, more of them only lengthen its
// iterations, for which leases, face writes and overrides wait.
class ConcurrencyLimit {
 public:
  // Enough for efficient batches.
  static constexpr std::size_t kMinCount = 256;
  // Two of the registry's batches.
  static constexpr std::size_t kMaxCount = 2000;

  // `idle_time` is the loop's total.
  void record_idle_time(TimePoint now, Duration idle_time) {
    if (now < sample_time_ + kSamplePeriod) {
      return;
    }
    const Duration added_idle_time = idle_time - idle_time_;
    count_ = added_idle_time * kIdleShareDivisor < now - sample_time_
                 ? std::max(count_ - count_ / 4, kMinCount)
                 : std::min<std::size_t>(count_ + added_idle_time / kRequestCost, kMaxCount);
    sample_time_ = now;
    idle_time_ = idle_time;
  }

  // A slow store or leader leaves the loop idle too, and further requests would only time out there.
  void record_throughput(std::size_t request_count, Duration period) {
    count_ = std::min(count_, std::max<std::size_t>(request_count * kMaxLatency / period, 2 * kMinCount));
  }

  [[nodiscard]] std::size_t get_count() const { return count_; }

 private:
  static constexpr Duration kMaxLatency = 200ms;
  static constexpr Duration kSamplePeriod = 25ms;
  static constexpr int kIdleShareDivisor = 20;
  // Roughly the leader's CPU time for one, so that the limit grows by what the idle time could have served.
  static constexpr Duration kRequestCost = 100us;

  std::size_t count_ = kMinCount;
  TimePoint sample_time_;
  Duration idle_time_{};
};

}  // namespace privacy_relay::controller
