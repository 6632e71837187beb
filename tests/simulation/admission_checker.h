// Checks P5 against the true capacity of the pool, which the controllers can only estimate.
#pragma once

#include <vector>

#include "simulation/simulated_cluster.h"
#include "simulation/violation_log.h"

namespace privacy_relay::simulation {

class AdmissionChecker {
 public:
  AdmissionChecker(SimulatedCluster& cluster, const bench::Scenario& scenario, ViolationLog& violations);

  // While a worker is corrupt it contributes no capacity.
  void set_corrupt(std::uint32_t worker_index, bool is_corrupt) {
    workers_.at(worker_index).is_corrupt = is_corrupt;
  }
  // `frames_per_second` is the declared rate of all live streams, including the one just admitted.
  // The decision was made at some time after `request_time`.
  void check_admission(double frames_per_second, TimePoint request_time);

 private:
  struct WorkerRecord {
    bool is_corrupt = false;
    TimePoint last_usable_time;
  };

  void sample_workers();

  SimulatedCluster& cluster_;
  const bench::Scenario& scenario_;
  ViolationLog& violations_;
  std::vector<WorkerRecord> workers_;
  PeriodicTimer sample_timer_;
};

}  // namespace privacy_relay::simulation
