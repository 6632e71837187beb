#include "relay/registry_client/group_member.h"

#include "protocol/lease_rules.h"

namespace privacy_relay::directory {

wire::GroupFenceResponse GroupMember::apply_fence(const wire::GroupFence& fence, TimePoint now) {
  // An earlier process of this relay may have answered any fence below the current serial.
  ControllerState& controller =
      controllers_.try_emplace(fence.controller_index(), ControllerState{.min_serial = fence.serial()})
          .first->second;
  controller.min_serial = std::max(controller.min_serial, fence.min_serial());
  controller.group_lease_ms = fence.group_lease_ms();

  // That process's grants are unknown, but they were made before start_time_.
  TimePoint expiry = std::max(now, start_time_ + std::chrono::milliseconds(fence.longest_group_lease_ms()));
  for (const auto& [identity, holder] : controller.holders) {
    if (holder.serial < fence.min_serial()) {
      expiry = std::max(expiry, holder.expiry);
    }
  }
  wire::GroupFenceResponse response;
  response.set_min_serial(fence.min_serial());
  response.set_remaining_ms(to_wire_milliseconds(expiry - now));
  return response;
}

wire::GroupLeaseGrant GroupMember::grant_lease(const std::string& holder_identity,
                                               const wire::GroupLeaseRequest& request, TimePoint now) {
  wire::GroupLeaseGrant grant;
  grant.set_request_time(request.request_time());
  for (int index = 0; index < request.serials_size(); ++index) {
    const auto controller = controllers_.find(index);
    if (controller == controllers_.end() || !enabled_controllers_.contains(index) ||
        request.serials(index) < controller->second.min_serial) {
      grant.add_durations_ms(0);
      continue;
    }
    const std::uint32_t duration_ms = controller->second.group_lease_ms;
    Holder& holder = controller->second.holders[holder_identity];
    holder.serial = std::max(holder.serial, request.serials(index));
    holder.expiry = std::max(holder.expiry, now + std::chrono::milliseconds(duration_ms));
    grant.add_durations_ms(duration_ms);
  }
  return grant;
}

void GroupMember::remove_expired_holders(TimePoint now) {
  for (auto& [index, controller] : controllers_) {
    absl::erase_if(controller.holders, [now](const auto& holder) { return holder.second.expiry <= now; });
  }
}

}  // namespace privacy_relay::directory
