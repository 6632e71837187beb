#pragma once

#include <algorithm>
#include <map>
#include <span>

#include "protocol/admission.pb.h"
#include "relay/dispatch/worker_meter.h"

namespace privacy_relay::dispatch {

// The workers of the whole pool, not only of this relay's subset, that may receive frames.
struct PoolSize {
  std::uint32_t worker_count = 0;
  std::uint32_t slot_count = 0;
  bool is_exact = false;  // The subset is the whole pool.
};

// Sums over results.
struct PoolLoad {
  double result_count = 0;
  double wait_seconds = 0;  // For a slot or the worker's event loop.
  double slot_seconds = 0;
  double busy_slot_seconds = 0;
  double usable_fraction = 1;  // No sum: the share of the healthy workers' slots that accepts frames now.
  double dispatch_count = 1;   // No sum: the mean of a frame.

  [[nodiscard]] double get_utilization() const {
    return slot_seconds > 0 ? busy_slot_seconds / slot_seconds : 0;
  }
  [[nodiscard]] Duration get_mean_wait() const {
    return from_seconds(wait_seconds / std::max(result_count, 1.0));
  }
};

// Sums the rates of one relay's workers. PoolCapacity combines the relays' reports. See
// journal/capacity-of-each-worker.md.
class PoolMeter {
 public:
  // `needs_own_canaries` is Demand::needs_own_canary before any result.
  explicit PoolMeter(bool needs_own_canaries = false) : needs_own_canaries_(needs_own_canaries) {}

  // Returns WorkerMeter::record_result().
  Duration record_result(WorkerMeter& worker, const ResultSample& sample);
  void record_quorum(std::uint32_t quorum_size) {
    dispatch_count_.add_sample(count_dispatches(quorum_size));
    counts_.max_quorum_size = std::max(counts_.max_quorum_size, quorum_size);
  }
  // The dispatches of a frame with a quorum of `quorum_size`, which is 0 if it is unknown.
  [[nodiscard]] std::uint32_t count_dispatches(std::uint32_t quorum_size) const {
    return needs_own_canaries_ ? std::max(quorum_size, 2U) + 1 : quorum_size;
  }
  [[nodiscard]] double get_mean_dispatch_count() const {
    return std::max<double>(dispatch_count_.value, count_dispatches(0));
  }
  // In the interval of the last report.
  [[nodiscard]] bool has_recent_frame() const { return has_recent_frame_; }
  // Returns the sums since the previous call. If a frame `needs_two_domains`, the least busy one is left out:
  // it cannot take load off the others.
  [[nodiscard]] PoolLoad take_load(bool needs_two_domains);

  // Sets the interval and the sums of the healthy `workers` since the previous report. An early call leaves
  // `report` unchanged: the leader applies a report's rates until the next one, so a burst in 1 ms would
  // count 200 times.
  void fill_report(TimePoint now, std::span<WorkerMeter* const> workers, wire::PoolReport& report);

 private:
  // Since the last report.
  struct Counts {
    std::uint32_t result_count = 0;
    std::uint32_t canary_count = 0;
    std::uint32_t max_quorum_size = 0;
  };

  bool needs_own_canaries_;
  Counts counts_;
  // A frame gives a sample for each of its results too.
  MovingMean<8 * WorkerMeter::kSampleCount> dispatch_count_;
  std::map<std::uint64_t, PoolLoad> domain_loads_;
  TimePoint report_time_;
  bool has_recent_frame_ = false;
};

}  // namespace privacy_relay::dispatch
