#include "controller/leases/peer_rosters.h"

#include <algorithm>

#include "controller/registry/guarded_store_call.h"
#include "controller/registry/store_format.h"

namespace privacy_relay::registry {

void PeerRosters::start_read() {
  if (std::exchange(is_read_in_flight_, true)) {
    return;
  }
  store::StoreTransaction transaction{.puts = {{get_barrier_key(options_.controller_index), ""}}};
  for (std::size_t index = 0; index < options_.controller_addresses.size(); ++index) {
    if (index != options_.controller_index) {
      transaction.reads.push_back({.begin_key = get_groups_key(index)});
    }
  }
  execute_guarded(store_, lifetime_, std::move(transaction),
                  [this, request_time = runtime_.now()](const store::StoreResult& result) {
                    is_read_in_flight_ = false;
                    if (result.error.empty()) {
                      records_ = parse_group_records(result, options_.deployment_id);
                      on_read_(request_time);
                    }
                  });
}

bool PeerRosters::is_excluded(const std::string& relay) const {
  return holds_in_every_majority(
      [&](const auto& record) { return std::ranges::count(record.roster().admitted_relays(), relay) == 0; });
}

bool PeerRosters::has_departed(const std::string& relay) const {
  return holds_in_every_majority(
      [&](const auto& record) { return std::ranges::count(record.departed_relays(), relay) > 0; });
}

bool PeerRosters::holds_in_every_majority(
    const std::function<bool(const wire::StoredLeaseGroups&)>& predicate) const {
  return std::ranges::count_if(records_, predicate) >= (std::ssize(options_.controller_addresses) + 1) / 2;
}

std::vector<wire::StoredLeaseGroups> parse_group_records(const store::StoreResult& result,
                                                         const std::string& deployment_id) {
  std::vector<wire::StoredLeaseGroups> records;
  for (const std::vector<store::StoreEntry>& range : result.ranges) {
    wire::StoredLeaseGroups record;
    if (!range.empty() && !range.front().value.empty() && record.ParseFromString(range.front().value) &&
        record.deployment_id() == deployment_id) {
      records.push_back(std::move(record));
    }
  }
  return records;
}

}  // namespace privacy_relay::registry
