#pragma once

#include <optional>

#include "controller/leases/roster.h"
#include "controller/registry/registry.h"
#include "protocol/process_ids.h"

namespace privacy_relay::registry {

// A *predecessor* is an earlier process of this controller that had another disk. It may still run behind a
// partition, and grant leases to the relays of its roster until its LeaseHorizon. This class has the relays
// that may still use it (journal/bugs/replaced-controller.md).
class PredecessorGuard {
 public:
  void load_record(const wire::StoredLeaseGroups& record, const RegistryOptions& options);
  void fill_record(wire::StoredLeaseGroups& record) const;

  // Does nothing unless `replaced_ids`, which `relay` has stored, name every predecessor.
  void record_refusal(const std::string& relay, const ProcessIds& replaced_ids);
  // No lease of a predecessor counts for `relay` any more.
  void remove_relay(const std::string& relay) { relays_.erase(relay); }
  void clear_relays() { relays_.clear(); }
  // Removes all relays after the predecessors' horizon. Requires that the store has this process's record.
  void update(TimePoint now);

  [[nodiscard]] const ProcessIds& get_process_ids() const { return process_ids_; }
  [[nodiscard]] const RelaySet& get_relays() const { return relays_; }
  // Absent while a predecessor may still extend its horizon.
  [[nodiscard]] std::optional<TimePoint> get_horizon() const { return horizon_; }

 private:
  RelaySet relays_;
  ProcessIds process_ids_;
  RelaySet supporters_;     // Listed by a predecessor, and not known to refuse its grants.
  wire::HorizonRule rule_;  // The weakest one of all predecessors.
  std::optional<TimePoint> horizon_;
};

}  // namespace privacy_relay::registry
