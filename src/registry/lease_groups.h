#pragma once

#include <map>
#include <string>

#include "base/metrics.h"
#include "registry/group_history.h"
#include "registry/registry.h"
#include "registry/relay_list.h"
#include "registry/stored_groups.h"

namespace privacy_relay::registry {

// Delegates the renewal of one controller's leases to a group of relays, and revokes delegations by fences.
//
// The serial advances once for each period in which the controller runs. Counting periods instead of elapsed
// time keeps a controller that resumes after a pause from fencing relays whose requests it has not read yet.
class LeaseGroups {
 public:
  LeaseGroups(Runtime& runtime, store::Store& store, const RegistryOptions& options, const Metrics& metrics);

  void add_request(Connection& connection, const wire::LeaseRequest& request);
  // Does nothing until the store has recorded this process's groups.
  void add_delegation(wire::LeaseGrant& grant) const;
  void apply_fence_response(Connection& connection, const wire::GroupFenceResponse& response);
  void remove_connection(const Connection& connection) { relays_.remove_connection(connection); }

  // Revokes the delegations up to `serial`. It does nothing while a responsive relay may still hold that
  // serial, so the caller repeats it until is_fenced().
  void request_fence(std::uint64_t serial);
  // While paused, no fence starts.
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  // Must be called periodically.
  void update();

  [[nodiscard]] bool is_fenced(std::uint64_t serial) const { return history_.is_fenced(serial); }
  // True once no delegation of this controller's earlier processes can be renewed.
  [[nodiscard]] bool is_restart_complete() const { return is_delegating_ && is_fenced(first_serial_ - 1); }

 private:
  struct SentFence {
    std::uint64_t min_serial = 0;
    std::uint64_t relay_list_version = 0;
  };

  void load_groups(const wire::StoredLeaseGroups& record);
  void advance_serial();
  void select_group();
  void store_groups();
  void send_fences();
  void send_fence(const std::string& member);
  [[nodiscard]] Duration get_longest_group_lease() const;
  [[nodiscard]] std::uint64_t count_periods(Duration duration) const;
  [[nodiscard]] const GroupMembers& get_members() const { return history_.get_groups().back().members; }

  Runtime& runtime_;
  RegistryOptions options_;
  Duration period_;
  prometheus::Counter& fence_counter_;
  prometheus::Gauge& member_gauge_;
  prometheus::Gauge& group_gauge_;

  GroupHistory history_;
  GroupMembers selected_members_;  // They become the current group once they are in the store.
  Duration earlier_group_lease_{};
  Duration earlier_delegation_{};
  bool is_delegating_ = false;
  bool is_paused_ = false;
  std::uint64_t first_serial_ = 0;
  std::uint64_t serial_ = 0;
  std::uint64_t min_serial_ = 0;

  RelayList relays_;
  std::map<std::string, SentFence> sent_fences_;  // By member, on its current connection.

  StoredGroups stored_groups_;
  PeriodicTimer serial_timer_;
};

}  // namespace privacy_relay::registry
