#pragma once

#include <set>
#include <string>

#include "protocol/registry.pb.h"

namespace privacy_relay::registry {

using RelaySet = std::set<std::string>;  // Of identities.

// The relays that may hold one controller's lease, as the store has them. A direct force-black must reach
// every *listed* relay, and only *admitted* ones get leases. A relay is admitted once an admitted one has
// acknowledged a version that lists it: that one then names it to an administrator, or has already reported
// the override. tests/model/roster.pml checks these rules.
class Roster {
 public:
  struct Observation {
    RelaySet active_relays;  // Those that request a lease, or whose lease from this process has not ended.
    bool has_earlier_leases = true;         // Of this controller's earlier processes.
    bool has_responsive_relay = false;      // Among the admitted ones.
    bool have_delegations_expired = false;  // And the silent relays were given up.
  };

  // Must be called once, with the previous process's roster. Its versions are all below `first_version`.
  void load_roster(const wire::StoredRoster& roster, std::uint64_t first_version);
  // Returns the roster that should replace the stored one.
  [[nodiscard]] wire::StoredRoster plan_roster(Observation observation) const;
  // The store has `roster`, and no other write can commit.
  void set_stored_roster(const wire::StoredRoster& roster);

  void add_acknowledgment(const std::string& relay, std::uint64_t version);
  void set_departed(const std::string& relay, bool has_departed);

  [[nodiscard]] bool is_admitted(const std::string& relay) const { return admitted_relays_.contains(relay); }
  [[nodiscard]] bool has_departed(const std::string& relay) const { return departed_relays_.contains(relay); }
  [[nodiscard]] const wire::StoredRoster& get_stored_roster() const { return stored_roster_; }
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  [[nodiscard]] bool has_admitted_relay() const { return !admitted_relays_.empty(); }

 private:
  wire::StoredRoster stored_roster_;
  RelaySet admitted_relays_;
  RelaySet departed_relays_;  // Admitted ones that have left and not returned.
  std::uint64_t version_ = 0;
  std::uint64_t acknowledged_version_ = 0;
};

}  // namespace privacy_relay::registry
