#include "relay/registry_client/lease_group_peer.h"

#include "protocol/codec.h"
#include "protocol/relay_identity.h"

namespace privacy_relay::directory {
namespace {

// The grant for an older request has expired.
constexpr std::size_t kMaxRecentRequestCount = 8;

}  // namespace

LeaseGroupPeer::LeaseGroupPeer(Runtime& runtime, RelayLinks& links, std::uint64_t disk_id, GroupLease& lease,
                               RelayOverrides& overrides, std::function<void()> on_grant)
    : runtime_(runtime),
      links_(links),
      disk_id_(disk_id),
      lease_(lease),
      overrides_(overrides),
      on_grant_(std::move(on_grant)),
      member_(runtime.now()) {
  links.add_observer(*this);
}

void LeaseGroupPeer::request_leases() {
  wire::GroupLeaseRequest request = lease_.make_request();
  *request.mutable_direct_overrides() = overrides_.get_direct_list();
  request.set_holder_disk_id(disk_id_);
  recent_request_times_.push_back(request.request_time());
  if (recent_request_times_.size() > kMaxRecentRequestCount) {
    recent_request_times_.pop_front();
  }
  for (const std::string& identity : lease_.select_members_to_request()) {
    const std::string address = get_relay_address(identity);
    if (identity == format_relay_identity(disk_id_, links_.get_own_address())) {
      lease_.apply_grant(identity, member_.grant_lease(identity, request, runtime_.now()));
    } else if (address != links_.get_own_address()) {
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
      wire::GroupLeaseGrant grant = member_.grant_lease(
          format_relay_identity(request->holder_disk_id(), sender_address), *request, runtime_.now());
      grant.set_holder_disk_id(request->holder_disk_id());
      grant.set_member_disk_id(disk_id_);
      *grant.mutable_direct_overrides() = overrides_.get_direct_list();
      links_.send(sender_address, MessageType::kGroupLeaseGrant, grant);
    }
  } else if (message.type == MessageType::kGroupLeaseGrant) {
    // Links are by address, so the grant may be for another relay that has or had this one's. A member
    // of release 0.3.0 returns no disk ID, so only the time in nanoseconds identifies the request.
    if (const auto grant = parse_proto<wire::GroupLeaseGrant>(message);
        grant && (grant->holder_disk_id() == disk_id_ ||
                  (grant->holder_disk_id() == 0 &&
                   std::ranges::count(recent_request_times_, grant->request_time()) > 0))) {
      overrides_.add_direct_overrides(grant->direct_overrides());
      lease_.apply_grant(format_relay_identity(grant->member_disk_id(), sender_address), *grant);
      on_grant_();
    }
  }
}

}  // namespace privacy_relay::directory
