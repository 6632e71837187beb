#pragma once

#include <deque>
#include <functional>

#include "protocol/relay_links.h"
#include "relay/registry_client/group_lease.h"
#include "relay/registry_client/group_member.h"
#include "relay/registry_client/relay_overrides.h"

namespace privacy_relay::directory {

// Exchanges a relay's group lease messages, as a holder and as a member. They carry the direct overrides in
// both directions, so a relay that renews its lease has every one that the member had.
class LeaseGroupPeer : private RelayLinks::Observer {
 public:
  // `on_grant` runs after `lease` has changed.
  LeaseGroupPeer(Runtime& runtime, RelayLinks& links, std::uint64_t disk_id, GroupLease& lease,
                 RelayOverrides& overrides, std::function<void()> on_grant);

  void request_leases();
  [[nodiscard]] GroupMember& get_member() { return member_; }

 private:
  void on_relay_message(const std::string& sender_address, const Message& message) override;

  Runtime& runtime_;
  RelayLinks& links_;
  std::uint64_t disk_id_;
  GroupLease& lease_;
  RelayOverrides& overrides_;
  std::function<void()> on_grant_;
  GroupMember member_;
  std::deque<std::int64_t> recent_request_times_;
};

}  // namespace privacy_relay::directory
