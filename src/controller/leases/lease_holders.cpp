#include "controller/leases/lease_holders.h"

#include <map>

#include "controller/leases/peer_rosters.h"
#include "controller/registry/guarded_store_call.h"
#include "controller/registry/store_format.h"
#include "protocol/relay_identity.h"

namespace privacy_relay::registry {
namespace {

constexpr Duration kReadPeriod = 1s;

}  // namespace

LeaseHolders::LeaseHolders(Runtime& runtime, store::Store& store, const RegistryOptions& options)
    : runtime_(runtime),
      store_(store),
      options_(options),
      read_timer_(runtime.create_timer([this] { read_rosters(); })) {
  read_rosters();
}

void LeaseHolders::read_rosters() {
  store::StoreTransaction transaction;
  if (!addresses_) {
    // A stale read could omit a relay that already has streams.
    transaction.puts.push_back({get_barrier_key(options_.controller_index), ""});
  }
  for (std::size_t index = 0; index < options_.controller_addresses.size(); ++index) {
    transaction.reads.push_back({.begin_key = get_groups_key(index)});
  }
  execute_guarded(store_, lifetime_, std::move(transaction), [this](const store::StoreResult& result) {
    if (result.error.empty() && result.revision >= revision_) {
      apply_rosters(result);
    }
    read_timer_->arm_at(runtime_.now() + kReadPeriod);
  });
}

void LeaseHolders::apply_rosters(const store::StoreResult& result) {
  revision_ = result.revision;
  addresses_.emplace();
  std::map<std::string, std::size_t> roster_counts;
  for (const wire::StoredLeaseGroups& record : parse_group_records(result, options_.deployment_id)) {
    for (const std::string& identity : record.roster().admitted_relays()) {
      if (++roster_counts[identity] > result.ranges.size() / 2) {
        addresses_->insert(get_relay_address(identity));
      }
    }
  }
}

}  // namespace privacy_relay::registry
