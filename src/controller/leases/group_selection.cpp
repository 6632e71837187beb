#include "controller/leases/group_selection.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>

#include "protocol/lease_rules.h"

namespace privacy_relay::registry {
namespace {

// Renewals and fences both survive the loss of two members.
constexpr std::size_t kMaxMemberCount = 5;

}  // namespace

GroupMembers select_group_members(const EndpointsByIdentity& relays) {
  std::multimap<std::uint64_t, const EndpointsByIdentity::value_type*> relays_by_priority;
  for (const auto& entry : relays) {
    const std::string& name = entry.second->node_name();
    relays_by_priority.emplace(XXH3_64bits(name.data(), name.size()), &entry);
  }

  absl::flat_hash_set<std::string_view> node_names;
  absl::flat_hash_map<std::string_view, std::size_t> domain_sizes;
  std::vector<std::pair<std::size_t, std::string_view>>
      candidates;  // The rank in the domain, and the identity.
  for (const auto& [priority, entry] : relays_by_priority) {
    const auto& [identity, relay] = *entry;
    if (node_names.insert(relay->node_name()).second) {
      candidates.emplace_back(domain_sizes[relay->failure_domain()]++, identity);
    }
  }
  std::ranges::stable_sort(candidates, {}, [](const auto& candidate) { return candidate.first; });

  // A domain with a renewal quorum could renew leases alone, so its loss would block every fence. The last
  // member has the highest rank.
  std::size_t member_count = std::min(kMaxMemberCount, candidates.size());
  while (domain_sizes.size() > 1 &&
         candidates[member_count - 1].first + 1 >= get_renewal_quorum(member_count)) {
    --member_count;
  }
  GroupMembers members;
  for (std::size_t index = 0; index < member_count; ++index) {
    members.emplace_back(candidates[index].second);
  }
  std::ranges::sort(members);
  return members;
}

}  // namespace privacy_relay::registry
