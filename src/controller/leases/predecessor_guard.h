#pragma once

#include "controller/leases/roster.h"
#include "controller/registry/registry.h"
#include "protocol/process_ids.h"

namespace privacy_relay::registry {

// A *predecessor* is an earlier process of this controller that had another disk. It may still run behind a
// partition, and grant leases to the relays of its roster for as long as that lasts. This class has the
// relays that may still use it (journal/replaced-controller.md).
class PredecessorGuard {
 public:
  void load_relays(const wire::StoredLeaseGroups& record, const RegistryOptions& options) {
    relays_.clear();
    process_ids_.Clear();
    append_process_ids(process_ids_, record.replaced_process_ids(), kMaxReplacedProcessCount);
    const bool has_other_disk =
        record.disk_id() != 0 && options.disk_id != 0 && record.disk_id() != options.disk_id;
    if (has_other_disk) {
      ProcessIds ids;
      ids.Add(record.process_id());
      append_process_ids(process_ids_, ids, kMaxReplacedProcessCount);
    }
    if (record.deployment_id() != options.deployment_id || !options.replaced_address.empty()) {
      return;
    }
    relays_.insert(record.predecessor_relays().begin(), record.predecessor_relays().end());
    if (has_other_disk) {
      relays_.insert(record.roster().admitted_relays().begin(), record.roster().admitted_relays().end());
    }
  }

  // No lease of the predecessor counts for `relay` any more.
  void remove_relay(const std::string& relay) { relays_.erase(relay); }

  // True if a relay that has stored `replaced_ids` accepts no grant of a predecessor.
  [[nodiscard]] bool is_refused_by(const ProcessIds& replaced_ids) const {
    return std::ranges::all_of(process_ids_,
                               [&](std::uint64_t id) { return std::ranges::count(replaced_ids, id) > 0; });
  }

  void clear_relays() { relays_.clear(); }

  [[nodiscard]] const ProcessIds& get_process_ids() const { return process_ids_; }
  [[nodiscard]] const RelaySet& get_relays() const { return relays_; }

 private:
  RelaySet relays_;
  ProcessIds process_ids_;
};

}  // namespace privacy_relay::registry
