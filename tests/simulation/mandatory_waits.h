// The states in which a controller must wait for registry.max_outage, because relays that were lost with
// their disks look like relays behind a partition. See docs/design/leases.md.
#pragma once

#include "simulation/simulated_cluster.h"

namespace privacy_relay::simulation {

// The number of controllers in each state.
struct MandatoryWaits {
  // Every admitted relay is lost. They may hold a direct override, so no other relay may join.
  std::uint32_t join_count = 0;
  // A renewal quorum of a lease group is lost, so that group cannot be fenced.
  std::uint32_t fence_count = 0;
  // A lost relay is listed until a write fences it, so a direct force-black cannot report success.
  std::uint32_t roster_count = 0;
};

// Compares the stored rosters and groups with the disks that exist.
[[nodiscard]] MandatoryWaits count_mandatory_waits(SimulatedCluster& cluster);

}  // namespace privacy_relay::simulation
