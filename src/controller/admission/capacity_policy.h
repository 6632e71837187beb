// When the pool admits and when it sheds. journal/admission.md derives the utilization thresholds.
#pragma once

#include <cmath>

#include "controller/admission/admitted_streams.h"
#include "controller/health/pool_capacity.h"

namespace privacy_relay {

// Leaves the pool at about 86% after the loss of a tenth of its workers.
inline constexpr double kAdmissionUtilization = 0.78;

[[nodiscard]] inline double get_admission_utilization(const PoolCapacity& pool) {
  return kAdmissionUtilization * pool.get_usable_fraction();
}

// The share of the capacity that LoadShedder gets. A shed stream loses every frame, and one in a pool
// slightly above its usable fraction only a few, so it is the geometric mean of that fraction and 1.
[[nodiscard]] inline double get_shedding_fraction(const PoolCapacity& pool) {
  return std::sqrt(pool.get_usable_fraction());
}

class LoadShedder {
 public:
  // Moves the table's shedding threshold. `capacity` is in frames per second.
  void update_threshold(TimePoint now, AdmittedStreams& table, double capacity);

  [[nodiscard]] bool has_decided() const { return has_decided_; }

 private:
  struct Recovery {
    TimePoint end_time;
    double frames_per_second = 0;  // The load that was running when the overload began.
  };

  std::optional<Recovery> recovery_;
  bool has_decided_ = false;
};

}  // namespace privacy_relay
