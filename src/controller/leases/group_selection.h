#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/common.pb.h"

namespace privacy_relay::registry {

// The identities of a lease group's members, sorted.
using GroupMembers = std::vector<std::string>;

using EndpointsByIdentity = std::map<std::string_view, const wire::RelayEndpoint*>;

// Returns at most five of `relays`: from different processes, and spread evenly over failure domains.
// Controllers with the same relays select the same group without agreeing on it.
[[nodiscard]] GroupMembers select_group_members(const EndpointsByIdentity& relays);

}  // namespace privacy_relay::registry
