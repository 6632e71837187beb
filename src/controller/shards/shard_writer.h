#pragma once

#include <functional>
#include <string>

#include "controller/registry/registry.h"
#include "protocol/shard_table.h"

namespace privacy_relay::controller {

// Returns why it refuses the change, or an empty string. It runs again after each conflict.
using ShardChange = std::function<std::string(ShardTable&, wire::OverrideList&)>;

// Changes the table, and the overrides with it, by compare-and-swap. The status is kInvalid after a refusal,
// and kOk once every relay has applied the write or has lost its lease. `on_result` may run inside the call.
void update_shard_table(registry::Registry& registry, const ShardChange& change,
                        const FaceResultCallback& on_result);

}  // namespace privacy_relay::controller
