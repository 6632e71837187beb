#pragma once

#include <string>
#include <vector>

#include "protocol/common.pb.h"

namespace privacy_relay::registry {

// The addresses of a lease group's members, sorted.
using GroupMembers = std::vector<std::string>;

// Returns at most five of `relays`: from different processes, and spread evenly over failure domains. The
// result does not depend on their order, so controllers select the same group without agreeing on it.
[[nodiscard]] GroupMembers select_group_members(std::vector<const wire::RelayEndpoint*> relays);

}  // namespace privacy_relay::registry
