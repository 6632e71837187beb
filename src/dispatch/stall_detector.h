// Measures the time for which a relay did not run, from the lag of a periodic timer.
// See journal/relay-stalls.md.
#pragma once

#include <algorithm>

#include "dispatch/worker_pool.h"

namespace privacy_relay {

// Both durations are zero if the timer's lag was ordinary.
struct Stall {
  // The time by which this stall postpones the timeouts of requests on `link`. A partly read result waits for
  // this relay, which reads a bounded amount in each iteration, and so do the answers behind it.
  [[nodiscard]] Duration get_timeout_extension(const WorkerLink& link) const {
    return counted_duration > Duration::zero() && !link.has_partial_result() ? duration - counted_duration
                                                                             : duration;
  }

  Duration duration{};
  Duration counted_duration{};  // The part of `duration` that counts against a silent worker.
};

class StallDetector {
 public:
  StallDetector(const WorkerPool& pool, Duration period) : pool_(pool), period_(period) {}

  // The timer has been armed to expire one period after `now`.
  void record_timer_start(TimePoint now) { start_time_ = now; }

  // The timer has expired, and the results that were ready have been read.
  [[nodiscard]] Stall measure_stall(TimePoint now) {
    const Duration lag = get_lag(now);
    const bool has_stalled = is_timer_late(now);
    usual_lag_ += (std::min(lag, kMaxUsualLag) - usual_lag_) / 16;
    if (!has_stalled) {
      return {};
    }
    stall_end_time_ = now;
    const bool have_workers_run = pool_.have_most_workers_answered_since(start_time_);
    return {lag, have_workers_run ? std::min(lag, kMaxCountedStall) : Duration::zero()};
  }

  // Includes a stall that the timer has not measured yet.
  [[nodiscard]] bool has_stalled_since(TimePoint time, TimePoint now) const {
    return time <= stall_end_time_ || is_timer_late(now);
  }

 private:
  // A timer that is this much later than usual means a stall. The usual lag is that of a busy loop's batches,
  // during which the workers do run.
  static constexpr Duration kMaxExtraLag = 5ms;
  static constexpr Duration kMaxUsualLag = 8ms;
  // A stall counts against a silent worker if the others have answered; otherwise a relay that is always late
  // would never time out. A canary still outlasts two stalls: its request may have stayed in the send queue
  // for one, and a worker that shares the relay's host needs one to answer.
  static constexpr Duration kMaxCountedStall = kFrameDeadline / 3;

  [[nodiscard]] Duration get_lag(TimePoint now) const { return now - start_time_ - period_; }
  [[nodiscard]] bool is_timer_late(TimePoint now) const { return get_lag(now) > usual_lag_ + kMaxExtraLag; }

  const WorkerPool& pool_;
  Duration period_;
  Duration usual_lag_{};
  TimePoint start_time_;
  TimePoint stall_end_time_ = TimePoint::min();
};

}  // namespace privacy_relay
