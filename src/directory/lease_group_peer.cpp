#include "directory/lease_group_peer.h"

#include "protocol/codec.h"

namespace privacy_relay::directory {

LeaseGroupPeer::LeaseGroupPeer(Runtime& runtime, RelayLinks& links, GroupLease& lease,
                               RelayOverrides& overrides, std::function<void()> on_grant)
    : runtime_(runtime),
      links_(links),
      lease_(lease),
      overrides_(overrides),
      on_grant_(std::move(on_grant)),
      member_(runtime.now()) {
  links.add_observer(*this);
}

void LeaseGroupPeer::request_leases() {
  wire::GroupLeaseRequest request = lease_.make_request();
  *request.mutable_direct_overrides() = overrides_.get_direct_list();
  for (const std::string& address : lease_.select_members_to_request()) {
    if (address == links_.get_own_address()) {
      lease_.apply_grant(address, member_.grant_lease(address, request, runtime_.now()));
    } else {
      links_.send(address, MessageType::kGroupLeaseRequest, request);
    }
  }
  member_.remove_expired_holders(runtime_.now());
  on_grant_();
}

void LeaseGroupPeer::on_relay_message(const std::string& sender_address, const Message& message) {
  if (message.type == MessageType::kGroupLeaseRequest) {
    if (const auto request = parse_proto<wire::GroupLeaseRequest>(message)) {
      overrides_.add_direct_overrides(request->direct_overrides());
      wire::GroupLeaseGrant grant = member_.grant_lease(sender_address, *request, runtime_.now());
      *grant.mutable_direct_overrides() = overrides_.get_direct_list();
      links_.send(sender_address, MessageType::kGroupLeaseGrant, grant);
    }
  } else if (message.type == MessageType::kGroupLeaseGrant) {
    if (const auto grant = parse_proto<wire::GroupLeaseGrant>(message)) {
      overrides_.add_direct_overrides(grant->direct_overrides());
      lease_.apply_grant(sender_address, *grant);
      on_grant_();
    }
  }
}

}  // namespace privacy_relay::directory
