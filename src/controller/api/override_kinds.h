#pragma once

#include <array>

#include "protocol/overrides.pb.h"

namespace privacy_relay::controller {

// The override of a target is the resource /v1/<collection>/<target>/<action>.
struct OverrideResource {
  wire::OverrideKind kind;
  const char* collection;
  const char* action;
  const char* name;  // In JSON, and as a subcommand of `admin`.
  const char* description;
};

inline constexpr auto kOverrideResources = std::to_array<OverrideResource>({
    {wire::OVERRIDE_CREATOR_BLACK, "creators", "black", "force-black",
     "Force a creator's current and later streams to black"},
    {wire::OVERRIDE_WORKER_QUARANTINE, "workers", "quarantine", "quarantine-worker",
     "Keep a worker in quarantine, whatever its canaries show"},
    {wire::OVERRIDE_WORKER_DRAIN, "workers", "drain", "drain-worker", "Send a worker no new frames"},
    {wire::OVERRIDE_RELAY_DRAIN, "relays", "drain", "drain-relay", "Move every stream off a relay"},
});

}  // namespace privacy_relay::controller
