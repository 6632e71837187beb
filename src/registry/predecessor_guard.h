#pragma once

#include "protocol/lease_rules.h"
#include "registry/registry.h"
#include "registry/roster.h"

namespace privacy_relay::registry {

// A *predecessor* is an earlier process of this controller that had another disk. It may still run behind a
// partition, and grant leases to the relays of its roster for as long as that lasts. This class has the
// relays that may still use it (journal/replaced-controller.md).
class PredecessorGuard {
 public:
  void load_relays(const wire::StoredLeaseGroups& record, const RegistryOptions& options) {
    relays_.clear();
    if (record.deployment_id() != options.deployment_id || !options.replaced_address.empty()) {
      return;
    }
    relays_.insert(record.predecessor_relays().begin(), record.predecessor_relays().end());
    if (record.disk_id() != 0 && options.disk_id != 0 && record.disk_id() != options.disk_id) {
      relays_.insert(record.roster().admitted_relays().begin(), record.roster().admitted_relays().end());
    }
  }

  // `relay` gets no further lease from the predecessor, and its last one lasts for at most `lease`.
  void remove_relay(const std::string& relay, Duration lease, TimePoint now) {
    if (relays_.erase(relay) > 0) {
      lease_expiry_ = std::max(lease_expiry_, get_granter_expiry(lease, now));
    }
  }

  [[nodiscard]] const RelaySet& get_relays() const { return relays_; }
  [[nodiscard]] bool have_leases_ended(TimePoint now) const {
    return relays_.empty() && now >= lease_expiry_;
  }

 private:
  RelaySet relays_;
  TimePoint lease_expiry_ = TimePoint::min();
};

}  // namespace privacy_relay::registry
