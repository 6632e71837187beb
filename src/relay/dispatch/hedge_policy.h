// Decides when an attempt is late, and how many extra attempts a relay may send.
#pragma once

#include <array>
#include <cstddef>

#include "foundation/base/types.h"

namespace privacy_relay::dispatch {

// Derives hedge delays from the latencies of recent correct results.
class HedgeTiming {
 public:
  void record_latency(Duration latency);

  [[nodiscard]] Duration get_median_latency() const { return median_; }
  // The age at which an attempt is later than nearly all healthy ones.
  [[nodiscard]] Duration get_overdue_delay() const { return overdue_delay_; }
  // The latest age at which a hedge is still useful to an attempt that has `remaining` time.
  // `attempt_count` is the number of attempts that the frame may still have, including this one.
  [[nodiscard]] Duration get_latest_hedge_delay(Duration remaining, bool is_first_attempt,
                                                std::uint32_t attempt_count) const;

 private:
  static constexpr std::size_t kSampleCount = 512;
  static constexpr std::size_t kSamplesPerUpdate = 256;

  void update_quantiles();

  std::array<Duration, kSampleCount> samples_{};
  std::size_t recorded_count_ = 0;
  Duration median_{};
  Duration affordable_delay_{};
  Duration overdue_delay_ = kFrameDeadline / 2;
};

// The time that attempts currently wait for a slot throughout the pool. It is the median of the last few
// reports, so it follows a backlog within milliseconds and ignores single workers.
class PoolWaitEstimate {
 public:
  void record_wait(Duration wait) { samples_[recorded_count_++ % samples_.size()] = wait; }
  [[nodiscard]] Duration get_wait() const;

 private:
  std::array<Duration, 5> samples_{};
  std::size_t recorded_count_ = 0;
};

// One token bucket for hedges and retries, which bounds the load that failures can add to the pool.
class RetryBudget {
 public:
  void set_stream_count(std::size_t stream_count);
  void record_first_attempt();
  void record_elapsed_time(Duration elapsed);
  // A low-priority attempt leaves half of the bucket to the other streams.
  [[nodiscard]] bool has_token(bool is_low_priority) const;
  void consume_token() { tokens_ -= 1; }

 private:
  static constexpr double kMinCapacity = 64;

  double capacity_ = kMinCapacity;
  double tokens_ = kMinCapacity;
};

}  // namespace privacy_relay::dispatch
