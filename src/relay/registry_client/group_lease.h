#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/registry.pb.h"
#include "protocol/runtime.h"

namespace privacy_relay::directory {

// The delegations that a relay holds, one for each controller link, and the members' grants that renew them.
class GroupLease {
 public:
  GroupLease(Runtime& runtime, std::size_t link_count) : runtime_(runtime), delegations_(link_count) {}

  // Requires that the grant's session covers every face in use, and that its controller index is valid.
  // Returns false if it keeps the previous delegation.
  [[nodiscard]] bool set_delegation(std::size_t link_index, const wire::LeaseGrant& grant);
  void remove_delegation(std::size_t link_index) { delegations_[link_index] = {}; }
  void apply_grant(const std::string& member_identity, const wire::GroupLeaseGrant& grant);

  [[nodiscard]] wire::GroupLeaseRequest make_request() const;
  // Returns the members that should get make_request() now, and forgets those of earlier groups.
  [[nodiscard]] std::vector<std::string> select_members_to_request();
  // True if a majority of the links have a delegation whose group is large enough to renew it.
  [[nodiscard]] bool is_renewable() const;
  // The time until which a quorum of the group has renewed the link's lease.
  [[nodiscard]] TimePoint get_expiry(std::size_t link_index) const;

 private:
  struct Delegation {
    wire::LeaseDelegation terms;
    TimePoint expiry = TimePoint::min();
  };
  struct Member {
    TimePoint first_request_time;
    std::map<std::uint32_t, TimePoint> expiries;  // By controller index.
  };

  Runtime& runtime_;
  std::vector<Delegation> delegations_;
  std::map<std::string, Member> members_;  // Includes every member of delegations_.
};

}  // namespace privacy_relay::directory
