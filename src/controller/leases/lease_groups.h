#pragma once

#include <functional>
#include <map>
#include <string>

#include "controller/leases/group_history.h"
#include "controller/leases/lease_horizon.h"
#include "controller/leases/peer_rosters.h"
#include "controller/leases/predecessor_guard.h"
#include "controller/leases/relay_list.h"
#include "controller/leases/roster.h"
#include "controller/leases/stored_groups.h"
#include "controller/registry/registry.h"
#include "foundation/base/metrics.h"
#include "protocol/direct_overrides.h"

namespace privacy_relay::registry {

// Delegates the renewal of one controller's leases to a group of relays, and revokes delegations by fences.
// It stores the groups together with the roster, from which it selects them.
//
// The serial advances once for each period in which the controller runs. Counting periods instead of elapsed
// time keeps a controller that resumes after a pause from fencing relays whose requests it has not read yet.
class LeaseGroups {
 public:
  using OverrideCallback = std::function<void(const wire::DirectOverrideList&)>;

  // `direct_overrides` are stored with the roster. `on_overrides_loaded` gets those of the previous process,
  // before any relay is admitted.
  LeaseGroups(Runtime& runtime, store::Store& store, const RegistryOptions& options,
              const DirectOverrides& direct_overrides, OverrideCallback on_overrides_loaded,
              const Metrics& metrics);

  // What the rest of the controller knows.
  struct Conditions {
    bool is_fencing_paused = false;
    bool has_earlier_grants = true;  // Those of this controller's earlier processes may be unexpired.
  };

  // Must be called for each change. The groups are loaded and stored only while the store is verified.
  void set_store_verified(bool is_verified) { stored_groups_.set_store_verified(is_verified); }

  // Returns false if the connection has not named its relay, or that relay has a later connection.
  [[nodiscard]] bool add_request(Connection& connection, const wire::LeaseRequest& request);
  // True if the connection's relay may get a lease.
  [[nodiscard]] bool is_admitted(const Connection& connection) const;
  // False until the roster has been read.
  [[nodiscard]] bool is_roster_empty() const {
    return roster_.get_version() > 0 && !roster_.has_admitted_relay();
  }
  // Requires is_admitted().
  void add_delegation(wire::LeaseGrant& grant) const;
  void apply_fence_response(Connection& connection, const wire::GroupFenceResponse& response);
  // The answer follows later.
  void apply_leave(Connection& connection);
  void remove_connection(const Connection& connection);

  // Revokes the delegations up to `serial`. It does nothing while a responsive relay may still hold that
  // serial, so the caller repeats it until is_fenced().
  void request_fence(std::uint64_t serial);
  // See Registry.
  [[nodiscard]] bool forget_lost_relays();
  // Must be called periodically.
  void update(const Conditions& conditions);

  [[nodiscard]] bool is_fenced(std::uint64_t serial) const { return history_.is_fenced(serial); }
  // True once no lease of this controller's earlier processes can be renewed.
  [[nodiscard]] bool is_restart_complete() const {
    return is_delegating_ && is_fenced(first_serial_ - 1) && predecessor_.get_relays().empty();
  }
  // See StoredGroups.
  [[nodiscard]] const std::string& get_refusal() const { return stored_groups_.get_refusal(); }
  // Names the relays whose silence delays writes or new relays. Empty if there is none.
  [[nodiscard]] std::vector<std::string> describe_waits() const;

 private:
  struct SentFence {
    std::uint64_t min_serial = 0;
    std::uint64_t roster_version = 0;
  };

  void load_groups(const wire::StoredLeaseGroups& record);
  void on_stored();
  void remove_relay(const std::string& identity);
  void apply_peer_rosters(TimePoint read_time);
  [[nodiscard]] GroupMembers list_silent_members(const GroupHistory::Group& group) const;
  [[nodiscard]] bool is_fence_blocked(const GroupHistory::Group& group) const;
  void advance_serial();
  void update_horizons();
  void plan_roster(bool has_earlier_grants);
  [[nodiscard]] EndpointsByIdentity list_member_candidates() const;
  [[nodiscard]] bool has_lease_ended(const RelayList::Relay& relay) const;
  void select_group();
  void store_groups();
  void send_fences();
  void send_fence(const std::string& member);
  [[nodiscard]] Duration get_longest_group_lease() const;
  [[nodiscard]] Duration get_remaining_delegation(std::uint64_t serial) const;
  [[nodiscard]] bool have_delegations_expired() const {
    return get_remaining_delegation(last_grant_serial_) <= Duration();
  }
  [[nodiscard]] std::uint64_t count_periods(Duration duration) const;
  [[nodiscard]] const GroupMembers& get_members() const { return history_.get_groups().back().members; }

  Runtime& runtime_;
  RegistryOptions options_;
  const DirectOverrides& direct_overrides_;
  OverrideCallback on_overrides_loaded_;
  Duration period_;
  prometheus::Counter& fence_counter_;
  prometheus::Gauge& member_gauge_;
  prometheus::Gauge& group_gauge_;
  prometheus::Gauge& wait_gauge_;

  GroupHistory history_;
  GroupMembers selected_members_;  // They become the current group once they are in the store.
  Duration earlier_group_lease_{};
  Duration earlier_delegation_{};
  bool is_delegating_ = false;
  bool is_paused_ = false;
  std::uint64_t first_serial_ = 0;
  std::uint64_t serial_ = 0;
  std::uint64_t min_serial_ = 0;

  Roster roster_;
  // The relays of a silent roster may hold the only copies of a direct force-black, and neither a timeout nor
  // a closed connection disproves that. An administrator or a majority of controllers must give them up.
  bool may_replace_roster_ = false;
  std::vector<std::string> departed_relays_;  // See StoredLeaseGroups.
  PredecessorGuard predecessor_;
  LeaseHorizon horizon_;
  wire::StoredRoster planned_roster_;  // It becomes roster_ once it is in the store.
  bool is_roster_plan_due_ = true;
  std::uint64_t last_grant_serial_ = 0;  // No grant has a higher one.

  RelayList relays_;
  std::vector<Connection*> leaving_connections_;  // They await the answer to their RelayLeave.
  std::map<std::string, SentFence> sent_fences_;  // By member, on its current connection.

  StoredGroups stored_groups_;
  PeerRosters peer_rosters_;
  PeriodicTimer serial_timer_;
};

}  // namespace privacy_relay::registry
