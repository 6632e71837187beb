#pragma once

#include <algorithm>

#include "foundation/base/types.h"

namespace privacy_relay::dispatch {

// Averages over all workers, which stand in for a worker that has no recent samples.
struct PoolAverages {
  double service_seconds = 0;
  double utilization = 0;
  double service_sample_count = 0;
};

// One relay's estimate of one worker's speed and of the load that other relays put on it.
// Samples lose weight with age.
class LoadEstimate {
 public:
  // `utilization` is the other relays' running and queued attempts per slot, without queued bursts.
  void record_load(TimePoint now, double utilization, PoolAverages& pool) {
    const double mean = get_mean_utilization(now, pool);
    mean_utilization_ = mean + (utilization - mean) * kLoadGain;
    utilization_ = utilization;
    load_time_ = now;
    pool.utilization += (std::min(utilization, 1.0) - pool.utilization) * kPoolGain;
  }

  // `service` is the round trip without the worker's queueing time. It must come from a correct result:
  // a worker that echoes its input is the fastest.
  void record_service(TimePoint now, Duration service, PoolAverages& pool) {
    const double seconds = to_seconds(service);
    pool.service_seconds +=
        (seconds - pool.service_seconds) * std::max(kPoolGain, 1 / ++pool.service_sample_count);
    update_service(now, seconds, kServiceGain, pool);
  }

  // Records a late or unverified attempt, which can only raise the estimate.
  void record_service_lower_bound(TimePoint now, Duration service, const PoolAverages& pool) {
    if (to_seconds(service) > get_service_seconds(now, pool)) {
      update_service(now, to_seconds(service), kLowerBoundGain, pool);
    }
  }

  [[nodiscard]] double get_service_seconds(TimePoint now, const PoolAverages& pool) const {
    return blend(service_seconds_, kPriorServiceFactor * pool.service_seconds, now - service_time_,
                 kServiceHalfLife);
  }

  [[nodiscard]] double get_utilization(TimePoint now, const PoolAverages& pool) const {
    // The slots turn over once per service time, after which a report says little.
    const double half_life = std::max(pool.service_seconds, kMinReportHalfLife);
    const double backlog_factor = std::max(1.0, utilization_);
    return blend(utilization_, get_mean_utilization(now, pool), now - load_time_, half_life * backlog_factor);
  }

 private:
  static constexpr double kLoadGain = 1.0 / 8;
  static constexpr double kServiceGain = 1.0 / 16;
  static constexpr double kLowerBoundGain = 1.0 / 8;
  static constexpr double kPoolGain = 1.0 / 256;
  // A worker without recent samples is assumed to be a little faster than average, so that it gets some.
  static constexpr double kPriorServiceFactor = 0.9;
  // In seconds.
  static constexpr double kMinReportHalfLife = 0.002;
  static constexpr double kMeanLoadHalfLife = 0.5;
  static constexpr double kServiceHalfLife = 3.0;

  [[nodiscard]] static double blend(double sample, double prior, Duration age, double half_life) {
    return prior + (sample - prior) * half_life / (half_life + to_seconds(age));
  }

  [[nodiscard]] double get_mean_utilization(TimePoint now, const PoolAverages& pool) const {
    return blend(mean_utilization_, pool.utilization, now - load_time_, kMeanLoadHalfLife);
  }

  void update_service(TimePoint now, double seconds, double gain, const PoolAverages& pool) {
    const double estimate = get_service_seconds(now, pool);
    service_seconds_ = estimate + (seconds - estimate) * gain;
    service_time_ = now;
  }

  static constexpr TimePoint kNever{-std::chrono::hours(24 * 365)};

  double utilization_ = 0;
  double mean_utilization_ = 0;
  double service_seconds_ = 0;
  TimePoint load_time_ = kNever;
  TimePoint service_time_ = kNever;
};

}  // namespace privacy_relay::dispatch
