#pragma once

#include <vector>

#include "protocol/lease_rules.h"
#include "protocol/registry.pb.h"

namespace privacy_relay::directory {

// What this process has learned about each controller's roster. Every relay knows the version and the lease
// group, and a group member knows the relays, so an administrator finds them all without a controller.
class KnownRosters {
 public:
  explicit KnownRosters(std::size_t controller_count) : controllers_(controller_count) {}

  // Both require a controller_index below controller_count.
  void apply_grant(const wire::LeaseGrant& grant, TimePoint now) {
    const wire::LeaseDelegation& delegation = grant.delegation();
    Controller& controller = controllers_[delegation.controller_index()];
    controller.set_version(delegation.roster_version());
    *controller.roster.mutable_group_members() = delegation.members();
    controller.expiry = get_holder_expiry(grant.request_time(), delegation.duration_ms(), now);
  }

  void apply_fence(const wire::GroupFence& fence) {
    Controller& controller = controllers_[fence.controller_index()];
    controller.set_version(fence.roster_version());
    if (!fence.roster().empty()) {
      *controller.roster.mutable_relays() = fence.roster();
    }
  }

  // A relay that has left forwards no override, so it must not confirm one.
  void expire_rosters() {
    for (Controller& controller : controllers_) {
      controller.expiry = TimePoint::min();
    }
  }

  void fill_status(wire::DirectOverrideStatus& status, TimePoint now) const {
    for (const Controller& controller : controllers_) {
      (*status.add_rosters() = controller.roster).set_has_delegation(now < controller.expiry);
    }
  }

 private:
  struct Controller {
    void set_version(std::uint64_t version) {
      if (version != roster.version()) {
        roster.set_version(version);
        roster.clear_relays();
      }
    }

    wire::KnownRoster roster;
    TimePoint expiry = TimePoint::min();
  };

  std::vector<Controller> controllers_;
};

}  // namespace privacy_relay::directory
