#pragma once

#include <vector>

#include "protocol/common.pb.h"

namespace privacy_relay {

// The primary, then the standby if there is one.
[[nodiscard]] inline std::vector<wire::RelayEndpoint> get_placement_relays(const wire::Placement& placement) {
  std::vector<wire::RelayEndpoint> relays = {placement.primary(), placement.standby()};
  std::erase_if(relays, [](const wire::RelayEndpoint& relay) { return relay.address().empty(); });
  return relays;
}

// Replaces `placement` by `candidate` if that is a later placement of the same stream.
inline void adopt_newer_placement(wire::Placement& placement, const wire::Placement& candidate) {
  if (candidate.stream_id() == placement.stream_id() && candidate.generation() > placement.generation()) {
    placement = candidate;
  }
}

}  // namespace privacy_relay
