#include "simulation/admission_checker.h"

#include <algorithm>

namespace privacy_relay::simulation {
namespace {

// The design admits up to about 80% of the measured capacity. The rest is for measurement error.
constexpr double kMaxUtilization = 0.9;
// A failed worker still counts for this long: one probe interval, and the 2 s of P3.
constexpr Duration kDetectionTime = 3s;
constexpr Duration kSampleInterval = 50ms;

}  // namespace

AdmissionChecker::AdmissionChecker(SimulatedCluster& cluster, const bench::Scenario& scenario,
                                   ViolationLog& violations)
    : cluster_(cluster),
      scenario_(scenario),
      violations_(violations),
      workers_(scenario.worker_count),
      sample_timer_(cluster.get_driver(), kSampleInterval, [this] { sample_workers(); }) {}

void AdmissionChecker::sample_workers() {
  for (std::uint32_t index = 0; index < workers_.size(); ++index) {
    const SimulatedNode& node = cluster_.get_node({NodeKind::kWorker, index});
    if (node.worker && node.runtime->is_running() && !node.runtime->is_isolated() &&
        !workers_[index].is_corrupt) {
      workers_[index].last_usable_time = cluster_.get_driver().now();
    }
  }
}

void AdmissionChecker::check_admission(double frames_per_second, TimePoint request_time) {
  sample_workers();
  const double capacity = get_pool_capacity(scenario_, cluster_.get_layout(), [&](std::uint32_t index) {
    return request_time < workers_[index].last_usable_time + kDetectionTime;
  });
  const double relay_capacity =
      static_cast<double>(scenario_.relay_count + cluster_.count_running_added_relays()) *
      cluster_.get_config().relay.max_frames_per_second;
  if (frames_per_second > std::min(kMaxUtilization * capacity, relay_capacity)) {
    violations_.record_violation(
        Property::kAdmission,
        fmt::format("{:.0f} frames/s are admitted; the pool carries {:.0f} and the relays {:.0f}; {}",
                    frames_per_second, capacity, relay_capacity, cluster_.format_state()));
  }
}

}  // namespace privacy_relay::simulation
