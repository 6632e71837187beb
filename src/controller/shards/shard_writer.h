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

// For a move, a token or an erasure. It is never 0.
[[nodiscard]] inline std::uint64_t generate_move_id(Runtime& runtime) {
  return runtime.generate_random() | 1U;
}

// Starts a move of `shards`, which the cell must serve. The leader carries it out.
[[nodiscard]] ShardChange create_move_start(CellId target, std::vector<ShardId> shards,
                                            std::uint64_t move_id);
// Keeps the shards of the outgoing move that are not frozen.
[[nodiscard]] ShardChange create_move_cancellation();

}  // namespace privacy_relay::controller
