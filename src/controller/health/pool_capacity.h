#pragma once

#include "controller/health/membership.h"
#include "controller/health/slowdown_detector.h"
#include "controller/health/usable_fraction.h"

namespace privacy_relay {

// The dispatches per second that the healthy workers can serve: slots over measured service time.
class PoolCapacity {
 public:
  void record_evidence(const wire::Evidence& evidence);
  void recompute(TimePoint now, Membership& membership);

  [[nodiscard]] double get_total() const { return total_; }
  // Also counts the workers that relays use on other controllers' verdicts, for example while this
  // controller's connections to them are being reestablished.
  [[nodiscard]] double get_pool_wide_total() const {
    return total_ + mean_worker_capacity_ * std::max(pool_wide_worker_count_ - own_worker_count_, 0.0);
  }
  [[nodiscard]] double get_usable_fraction() const { return usable_fraction_.get_value(); }
  // Below 1 while the total rests on so few frames that it may be far too high, as after a restart of all
  // workers.
  [[nodiscard]] double get_confidence() const;
  // If every slot did nothing else. Infinite if loads take no time.
  [[nodiscard]] double get_face_loads_per_second() const { return face_loads_per_second_; }

 private:
  void update_pool_mean(TimePoint now, const Membership& membership);
  void update_pool_wide_count(const Membership& membership);
  void detect_slowdown(TimePoint now, const Membership& membership, double slot_count);

  UsableFraction usable_fraction_;
  SlowdownDetector slowdown_detector_;
  double face_loads_per_second_ = 0;
  double pool_mean_seconds_ = 0;  // 0 until a healthy worker has reported a sample.
  double pool_sample_count_ = 0;
  double total_ = 0;
  double own_worker_count_ = 0;
  // These two keep their last values while nothing is connected.
  double mean_worker_capacity_ = 0;
  double pool_wide_worker_count_ = 0;
};

}  // namespace privacy_relay
