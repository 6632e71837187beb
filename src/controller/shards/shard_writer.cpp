#include "controller/shards/shard_writer.h"

#include <fmt/format.h>

namespace privacy_relay::controller {

void update_shard_table(registry::Registry& registry, const ShardChange& change,
                        const FaceResultCallback& on_result) {
  const wire::FaceRecord* record = registry.find_override_record();
  wire::OverrideList list;
  if (record == nullptr || registry.find_shard_table() == nullptr ||
      !list.ParseFromString(record->reference())) {
    on_result({.error = "this controller has not read the shards from the store yet"});
    return;
  }
  ShardTable table = *registry.find_shard_table();
  if (std::string refusal = change(table, list); !refusal.empty()) {
    on_result({.status = FaceStatus::kInvalid, .error = std::move(refusal)});
    return;
  }
  list.set_shard_table(table.serialize());
  registry.write_overrides(list, FaceVersion{record->version()},
                           [&registry, change, on_result](FaceResult result) {
                             if (result.status == FaceStatus::kConflict) {
                               update_shard_table(registry, change, on_result);
                             } else {
                               on_result(std::move(result));
                             }
                           });
}

ShardChange create_move_start(CellId target, std::vector<ShardId> shards, std::uint64_t move_id) {
  return [target, shards = std::move(shards), move_id](ShardTable& table,
                                                       wire::OverrideList&) -> std::string {
    if (table.get_moves().has_outgoing()) {
      return fmt::format("a move to cell {} is in progress", table.get_moves().outgoing().peer_cell_id());
    }
    if (table.get_moves().has_incoming()) {
      return fmt::format("a move from cell {} is in progress", table.get_moves().incoming().peer_cell_id());
    }
    for (const ShardId shard : shards) {
      if (!table.is_served(shard)) {
        return fmt::format("the cell does not serve shard {}", to_integer(shard));
      }
      table.set_state(shard, wire::SHARD_LEAVING);
    }
    table.get_moves().mutable_outgoing()->set_peer_cell_id(to_integer(target));
    table.get_moves().mutable_outgoing()->set_move_id(move_id);
    table.remove_finished_moves();
    return {};
  };
}

ShardChange create_move_cancellation() {
  return [](ShardTable& table, wire::OverrideList&) {
    for (const ShardId shard : table.list_shards(wire::SHARD_LEAVING)) {
      table.set_state(shard, wire::SHARD_SERVED);
    }
    table.remove_finished_moves();
    return std::string();
  };
}

}  // namespace privacy_relay::controller
