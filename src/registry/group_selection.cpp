#include "registry/group_selection.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>
#include <tuple>

namespace privacy_relay::registry {
namespace {

// Renewals and fences both survive the loss of two members.
constexpr std::size_t kMaxMemberCount = 5;

}  // namespace

GroupMembers select_group_members(std::vector<const wire::RelayEndpoint*> relays) {
  const auto get_priority = [](const wire::RelayEndpoint* relay) {
    return std::pair(XXH3_64bits(relay->node_name().data(), relay->node_name().size()),
                     std::string_view(relay->address()));
  };
  std::ranges::sort(relays, {}, get_priority);

  absl::flat_hash_set<std::string_view> node_names;
  absl::flat_hash_map<std::string_view, std::size_t> domain_sizes;
  std::vector<std::pair<std::size_t, std::string_view>>
      candidates;  // The rank in the domain, and the address.
  for (const wire::RelayEndpoint* relay : relays) {
    if (node_names.insert(relay->node_name()).second) {
      candidates.emplace_back(domain_sizes[relay->failure_domain()]++, relay->address());
    }
  }
  std::ranges::stable_sort(candidates, {}, [](const auto& candidate) { return candidate.first; });

  // With three of five members in one of two domains, the loss of that domain would block every fence.
  const std::size_t max_count = domain_sizes.size() == 2 ? kMaxMemberCount - 1 : kMaxMemberCount;
  GroupMembers members;
  for (std::size_t index = 0; index < std::min(max_count, candidates.size()); ++index) {
    members.emplace_back(candidates[index].second);
  }
  std::ranges::sort(members);
  return members;
}

}  // namespace privacy_relay::registry
