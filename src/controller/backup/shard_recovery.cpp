#include "controller/backup/shard_recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

namespace privacy_relay::backup {
namespace {

void set_owner(ShardTable& table, ShardId shard, const ShardOwner& owner) {
  table.set_owner(shard, owner);
  table.set_state(shard, owner.cell == table.get_cell() ? wire::SHARD_SERVED : wire::SHARD_FOREIGN);
}

}  // namespace

void reconcile_shards(ShardTable& table, std::span<const ShardTable> other_tables) {
  for (const ShardTable& other : other_tables) {
    // A request to serve them may be waiting in one of its controllers.
    if (other.get_moves().has_incoming() &&
        CellId{other.get_moves().incoming().peer_cell_id()} == table.get_cell()) {
      throw std::runtime_error(
          fmt::format("cell {} is receiving shards from this cell, and gives that up after a minute; repeat "
                      "the restore then",
                      to_integer(other.get_cell())));
    }
  }
  for (const ShardId shard : list_all_shards()) {
    for (const ShardTable& other : other_tables) {
      if (const ShardOwner hint = other.get_owner(shard); hint.epoch > table.get_owner(shard).epoch) {
        set_owner(
            table, shard,
            {hint.cell, hint.cell == table.get_cell() ? std::max(hint.epoch, kFirstOwnedEpoch) : hint.epoch});
      }
    }
    // Whatever the epochs say: that cell may have been restored without its newest table too.
    for (const ShardTable& other : other_tables) {
      const bool has_left_other = other.get_state(shard) == wire::SHARD_FROZEN &&
                                  table.get_owner(shard).epoch > other.get_owner(shard).epoch;
      if (other.is_held(shard) && !has_left_other) {
        set_owner(table, shard, other.get_owner(shard));
      }
    }
  }
  table.remove_finished_moves();
}

void reset_moves(ShardTable& table, std::uint64_t erasure_id) {
  table.abandon_copy(erasure_id);
  if (!table.list_shards(wire::SHARD_FOREIGN).empty()) {
    table.get_moves().set_erasure_id(erasure_id);
  }
  if (!std::as_const(table).get_moves().restores().empty()) {
    table.get_moves().clear_restores();  // This restore ends the streams of every shard.
  }
}

}  // namespace privacy_relay::backup
