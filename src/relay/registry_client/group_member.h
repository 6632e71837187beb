#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <string>

#include "foundation/base/types.h"
#include "protocol/registry.pb.h"

namespace privacy_relay::directory {

// A relay's part as a member of lease groups: it renews other relays' leases for the controllers that have
// sent it a fence.
class GroupMember {
 public:
  explicit GroupMember(TimePoint start_time) : start_time_(start_time) {}

  [[nodiscard]] wire::GroupFenceResponse apply_fence(const wire::GroupFence& fence, TimePoint now);
  [[nodiscard]] wire::GroupLeaseGrant grant_lease(const std::string& holder_identity,
                                                  const wire::GroupLeaseRequest& request, TimePoint now);
  // The controller has granted this process a lease, as part of a majority. Until then the other controllers
  // may record that this relay has left, and that controller would rely on it.
  void enable_renewals(std::uint32_t controller_index) { enabled_controllers_.insert(controller_index); }
  void remove_expired_holders(TimePoint now);

 private:
  struct Holder {
    std::uint64_t serial = 0;  // The highest that it has presented.
    TimePoint expiry = TimePoint::min();
  };
  struct ControllerState {
    std::uint64_t min_serial = 0;
    std::uint32_t group_lease_ms = 0;
    absl::flat_hash_map<std::string, Holder> holders;
  };

  TimePoint start_time_;
  std::set<std::uint32_t> enabled_controllers_;
  std::map<std::uint32_t, ControllerState> controllers_;  // By the controller's own index.
};

}  // namespace privacy_relay::directory
