#pragma once

#include <algorithm>
#include <utility>

#include "protocol/admission.pb.h"
#include "protocol/worker_messages.h"
#include "verify/onset_guard.h"

namespace privacy_relay::dispatch {

// The workers of the whole pool, not only of this relay's subset, that may receive frames.
struct PoolSize {
  std::uint32_t worker_count = 0;
  std::uint32_t slot_count = 0;
};

// Sums over the results since the start.
struct PoolLoad {
  double result_count = 0;
  double utilization = 0;  // The share of its worker's slots that each result left busy.
  Duration queue_wait{};
};

// Sums what one relay's results show of the workers' speed and load. PoolCapacity evaluates the sums.
class PoolMeter {
 public:
  // `needs_own_canaries` is Demand::needs_own_canary for the first frames of an idle relay.
  explicit PoolMeter(bool needs_own_canaries = false) : needs_own_canaries_(needs_own_canaries) {}

  // Call it for each correct result, of a frame or a canary. `latency` is from the dispatch until the
  // result's Message::arrival_time, so that it excludes the time for which this relay did not read.
  void record_result(const ResultHeader& header, Duration latency, double slot_count, bool is_canary) {
    const Duration wait = std::min<Duration>(std::chrono::microseconds(header.wait_microseconds), latency);
    ++sums_.result_count;
    sums_.canary_count += is_canary ? 1 : 0;
    sums_.backlogged_count +=
        wait > kBacklogWait && header.queued_count + header.queued_burst_count == 0 ? 1 : 0;
    const double service_seconds =
        std::min(to_seconds(latency - wait), kMaxMeanRatio * std::max(mean_seconds_, kMinMeanSeconds));
    mean_seconds_ += (service_seconds - mean_seconds_) * std::max(1.0 / ++load_.result_count, kMeanGain);
    sums_.service_seconds += service_seconds;
    sums_.squared_service_seconds += service_seconds * service_seconds;
    const Duration queue_wait = header.queued_count > 0 ? wait : Duration{};
    sums_.queue_wait += queue_wait;
    load_.queue_wait += queue_wait;
    load_.utilization +=
        std::min((header.busy_slot_count + static_cast<double>(header.queued_count)) / slot_count, 1.0);
    sums_.worker_share += 1 / (header.busy_slot_count + 1.0);
  }

  void record_quorum(std::uint32_t quorum_size) {
    sums_.quorum_size_sum += quorum_size;
    ++sums_.quorum_count;
  }
  void record_frame() { ++sums_.frame_count; }
  void record_own_canary() { ++sums_.own_canary_count; }
  [[nodiscard]] const PoolLoad& get_load() const { return load_; }

  // Sets the interval and the sums since the previous report. An early call leaves `report` unchanged: the
  // leader applies a report's rates until the next one, so a burst in 1 ms would count 200 times.
  void fill_report(TimePoint now, wire::PoolReport& report) {
    if (now < report_time_ + kMinInterval) {
      return;
    }
    const Sums sums = std::exchange(sums_, {});
    report.set_interval_seconds(to_seconds(now - std::exchange(report_time_, now)));
    report.set_result_count(sums.result_count);
    report.set_canary_count(sums.canary_count);
    report.set_backlogged_count(sums.backlogged_count);
    report.set_service_seconds(sums.service_seconds);
    report.set_squared_service_seconds(sums.squared_service_seconds);
    report.set_queue_wait_seconds(to_seconds(sums.queue_wait));
    report.set_quorum_size(compute_dispatches_per_frame(sums));
    report.set_quiet_frames_per_second(needs_own_canaries_ ? verify::OnsetGuard::get_min_busy_rate() : 0);
    report.set_worker_share(sums.worker_share);
  }

 private:
  static constexpr Duration kMinInterval = 100ms;
  static constexpr Duration kBacklogWait = kFrameDeadline / 4;
  // One result counts as at most this multiple of the recent mean, so that a stall of a host is not taken
  // for a loss of capacity. A lasting slowdown raises the mean within a few results.
  static constexpr double kMaxMeanRatio = 3;
  static constexpr double kMinMeanSeconds = 0.001;
  static constexpr double kMeanGain = 1.0 / 16;
  // A busy relay sends some own canaries after each stall. Admission's reserve covers those.
  static constexpr double kMaxUncountedCanaryShare = 0.25;

  struct Sums {
    std::uint32_t result_count = 0;
    std::uint32_t canary_count = 0;
    std::uint32_t backlogged_count = 0;
    std::uint32_t quorum_size_sum = 0;
    std::uint32_t quorum_count = 0;
    std::uint32_t frame_count = 0;
    std::uint32_t own_canary_count = 0;
    double service_seconds = 0;
    double squared_service_seconds = 0;
    Duration queue_wait{};
    double worker_share = 0;
  };

  [[nodiscard]] std::uint32_t compute_dispatches_per_frame(const Sums& sums) const {
    // The maximum would count a few frames with a larger quorum as all of them.
    const std::uint32_t quorum_size =
        sums.quorum_count == 0 ? 0 : (sums.quorum_size_sum - 1) / sums.quorum_count + 1;
    const bool has_own_canaries = sums.frame_count == 0
                                      ? needs_own_canaries_
                                      : sums.own_canary_count > kMaxUncountedCanaryShare * sums.frame_count;
    return has_own_canaries ? std::max(quorum_size, 2U) + 1 : quorum_size;
  }

  bool needs_own_canaries_;
  Sums sums_;
  double mean_seconds_ = to_seconds(kFrameDeadline) / kMaxMeanRatio;
  PoolLoad load_;
  TimePoint report_time_;
};

}  // namespace privacy_relay::dispatch
