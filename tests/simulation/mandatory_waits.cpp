#include "simulation/mandatory_waits.h"

#include <algorithm>
#include <utility>

#include "controller/registry/store_format.h"
#include "protocol/lease_rules.h"

namespace privacy_relay::simulation {

MandatoryWaits count_mandatory_waits(SimulatedCluster& cluster) {
  const auto is_lost = [&](const std::string& identity) {
    return cluster.get_discarded_identities().contains(identity);
  };
  const auto is_quorum_lost = [&](const wire::StoredLeaseGroups::Group& group) {
    return std::cmp_greater_equal(std::ranges::count_if(group.members(), is_lost),
                                  get_renewal_quorum(group.members().size()));
  };
  MandatoryWaits waits;
  for (std::size_t index = 0; index < bench::kControllerCount; ++index) {
    const store::StoreResult result =
        cluster.get_store().apply_transaction({.reads = {{.begin_key = registry::get_groups_key(index)}}});
    wire::StoredLeaseGroups record;
    if (!result.ranges.at(0).empty() && record.ParseFromString(result.ranges[0][0].value)) {
      const auto& admitted_relays = record.roster().admitted_relays();
      waits.join_count += !admitted_relays.empty() && std::ranges::all_of(admitted_relays, is_lost) ? 1 : 0;
      waits.roster_count += std::ranges::any_of(admitted_relays, is_lost) ||
                                    std::ranges::any_of(record.roster().unadmitted_relays(), is_lost)
                                ? 1
                                : 0;
      waits.fence_count += std::ranges::any_of(record.groups(), is_quorum_lost) ? 1 : 0;
    }
  }
  return waits;
}

}  // namespace privacy_relay::simulation
