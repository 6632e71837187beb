#pragma once

#include <functional>
#include <map>

#include "client/api/shard_client.h"

namespace privacy_relay {

using ShardTargets = std::map<ShardId, CellId>;

[[nodiscard]] ShardTargets list_default_targets(std::span<const CellId> cells);

// Starts moves until each shard has reached its target, and returns once the old copies are erased. The cells
// carry out a move by themselves, so it can be interrupted, repeated, or run twice at once. It throws like
// ShardClient. `on_progress` gets a sentence at each poll.
void move_shards(ShardClient& client, ShardTargets targets,
                 const std::function<void(const std::string&)>& on_progress);

}  // namespace privacy_relay
