// Random fault schedules. A schedule is a pure function of its seed and the cluster shape.
#pragma once

#include <vector>

#include "simulation/scheduled_fault.h"

namespace privacy_relay::simulation {

// Returns faults that end before `duration`, sorted by start time. Faults of one host do not overlap.
[[nodiscard]] std::vector<ScheduledFault> generate_fault_schedule(
    bench::Random& random, SimulatedCluster& cluster, const std::vector<SimulatedRuntime*>& clients,
    Duration duration);

// Returns one fault that a healthy cluster must survive without a blank frame.
[[nodiscard]] ScheduledFault draw_maskable_fault(bench::Random& random, SimulatedCluster& cluster);

// Returns faults that delay or remove all controllers for up to a minute, or cut all relays off from them.
// Running streams must survive them without a blank frame.
[[nodiscard]] std::vector<ScheduledFault> draw_controller_outage(bench::Random& random,
                                                                 SimulatedCluster& cluster);

// Returns simultaneous faults that cut relays off from workers or reduce the pool's capacity, and restart no
// process.
[[nodiscard]] std::vector<ScheduledFault> draw_pool_outage(bench::Random& random, SimulatedCluster& cluster);

// Returns a partition that leaves `relay_count` relays without workers or, with `witness`, with one failure
// domain.
[[nodiscard]] ScheduledFault draw_disabling_partition(bench::Random& random, SimulatedCluster& cluster,
                                                      std::uint32_t relay_count);

// Returns a duration whose logarithm is uniform between those of `minimum` and `maximum`.
[[nodiscard]] Duration draw_log_uniform(bench::Random& random, Duration minimum, Duration maximum);

}  // namespace privacy_relay::simulation
