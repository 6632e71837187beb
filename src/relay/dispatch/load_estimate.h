#pragma once

#include <algorithm>
#include <cmath>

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
    update_service(now, seconds, pool);
  }

  // Records a late or unverified attempt, which can only raise the estimate.
  void record_service_lower_bound(TimePoint now, Duration service, const PoolAverages& pool) {
    if (to_seconds(service) > get_service_seconds(now, pool)) {
      update_service(now, to_seconds(service), pool);
    }
  }

  [[nodiscard]] double get_service_seconds(TimePoint now, const PoolAverages& pool) const {
    return blend(service_seconds_, pool.service_seconds, now - service_time_,
                 service_seconds_ > 0 ? to_seconds(kServiceHalfLife) : 0);
  }

  [[nodiscard]] double get_utilization(TimePoint now, const PoolAverages& pool) const {
    // The slots turn over once per service time, after which a report says little.
    const double half_life = pool.service_seconds * std::max(1.0, utilization_);
    return blend(utilization_, pool.utilization, now - load_time_, half_life);
  }

 private:
  static constexpr double kServiceGain = 1.0 / 16;
  static constexpr double kPoolGain = 1.0 / 256;
  static constexpr Duration kServiceHalfLife = 3s;

  [[nodiscard]] static double blend(double sample, double prior, Duration age, double half_life) {
    return half_life > 0 ? prior + (sample - prior) * half_life / (half_life + to_seconds(age)) : prior;
  }

  void update_service(TimePoint now, double seconds, const PoolAverages& pool) {
    service_seconds_ = std::lerp(get_service_seconds(now, pool), seconds, kServiceGain);
    service_time_ = now;
  }

  double utilization_ = 0;
  double service_seconds_ = 0;  // 0 before the first sample.
  TimePoint load_time_;
  TimePoint service_time_;
};

}  // namespace privacy_relay::dispatch
