#pragma once

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "base/types.h"
#include "protocol/registry.pb.h"

namespace privacy_relay::directory {

// The relays that the controllers last named to this one. Every relay knows the members of its lease groups,
// and a member knows every relay with a lease, so an administrator finds them all without a controller.
class KnownRelays {
 public:
  KnownRelays(std::size_t link_count, std::string own_address)
      : own_address_(std::move(own_address)), links_(link_count) {}

  void apply_grant(std::size_t link_index, const wire::LeaseGrant& grant, TimePoint now) {
    Link& link = links_[link_index];
    link.members = grant.delegation().members();
    link.lease_expiry = now + std::chrono::milliseconds(grant.duration_ms());
    last_grant_time_ = now;
    if (std::ranges::count(link.members, own_address_) == 0) {
      link.leased_relays.Clear();
    }
  }

  void apply_fence(std::size_t link_index, const wire::GroupFence& fence) {
    if (!fence.relay_addresses().empty()) {
      links_[link_index].leased_relays = fence.relay_addresses();
    }
  }

  // Returns true if a controller's list of all its relays is among the added addresses.
  bool add_addresses(std::set<std::string>& addresses) const {
    bool has_all_relays = false;
    for (const Link& link : links_) {
      // A controller that fell silent before the others has outdated lists.
      if (link.lease_expiry > last_grant_time_) {
        addresses.insert(link.members.begin(), link.members.end());
        addresses.insert(link.leased_relays.begin(), link.leased_relays.end());
        has_all_relays = has_all_relays || !link.leased_relays.empty();
      }
    }
    return has_all_relays;
  }

 private:
  struct Link {
    google::protobuf::RepeatedPtrField<std::string> members;
    google::protobuf::RepeatedPtrField<std::string> leased_relays;  // Empty unless this relay is a member.
    TimePoint lease_expiry = TimePoint::min();
  };

  std::string own_address_;
  std::vector<Link> links_;
  TimePoint last_grant_time_ = TimePoint::min();
};

}  // namespace privacy_relay::directory
