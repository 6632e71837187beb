// When the pool admits and when it sheds. journal/admission.md derives the utilization thresholds.
#pragma once

#include <cmath>

#include "controller/admission/admitted_streams.h"
#include "controller/admission/pool_capacity.h"

namespace privacy_relay::controller {

// The rest is the reserve for the loss of a tenth of the workers, and for errors of the measurement.
inline constexpr double kAdmissionUtilization = 0.785;
inline constexpr double kMinRemainingFraction = 0.9;
inline constexpr double kSheddingUtilization = 0.92;

// In dispatches per second. The loss that the reserve exists for does not lower it, so that streams which end
// meanwhile can be replaced.
[[nodiscard]] inline double get_admission_limit(const PoolCapacity& pool) {
  return kAdmissionUtilization * pool.get_usable_fraction(true) * pool.get_confirmed_total() /
         std::max(pool.get_remaining_fraction(), kMinRemainingFraction);
}

// The capacity that LoadShedder gets, in dispatches per second. Shedding cures no delay of the network or the
// hosts. A shed stream loses every frame, and one in a pool slightly above its usable fraction only a few, so
// the factor is the geometric mean of that fraction and 1.
[[nodiscard]] inline double get_shedding_capacity(const PoolCapacity& pool) {
  return std::sqrt(pool.get_usable_fraction(false)) * pool.get_sustained_total();
}

class LoadShedder {
 public:
  // Moves the table's shedding threshold. `capacity` is in frames per second. See PoolCapacity::has_queue().
  // `has_lasting_faults` means that a raised quorum has lowered `capacity`, or soon will.
  void update_threshold(TimePoint now, AdmittedStreams& table, double capacity, bool has_queue,
                        bool has_lasting_faults);

  // The threshold may be stale, so has_decided() is false until the next update_threshold().
  void invalidate_decision() { has_decided_ = false; }
  [[nodiscard]] bool has_decided() const { return has_decided_; }

 private:
  struct Recovery {
    TimePoint end_time;
    double frames_per_second = 0;  // The load that was running when the overload began.
  };

  std::optional<Recovery> recovery_;
  // The utilization at which the last queue began. Once that has cleared, the target follows it. With a fixed
  // target, a brief overload would keep streams shed for as long as the load stayed between the two.
  double queue_utilization_ = kSheddingUtilization;
  TimePoint quorum_overload_time_ = TimePoint::min();
  bool had_queue_ = false;
  bool has_decided_ = false;
};

}  // namespace privacy_relay::controller
