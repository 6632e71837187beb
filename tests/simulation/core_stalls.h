#pragma once

#include <vector>

#include "app/bench/random.h"
#include "support/simulated_network.h"

namespace privacy_relay::simulation {

// A hypervisor takes each core away in bursts, which stops every process on that core.
struct CoreStalls {
  double share = 0;  // Of each core's time.
  double min_ms = 5;
  double max_ms = 40;
  std::uint32_t core_count = 32;
};

// Assigns `hosts` to the cores in turn, and pauses them from `start` until `end`, which count from now.
void schedule_core_stalls(const CoreStalls& stalls, const std::vector<SimulatedRuntime*>& hosts,
                          Duration start, Duration end, std::uint64_t seed, SimulatedRuntime& driver);

}  // namespace privacy_relay::simulation
