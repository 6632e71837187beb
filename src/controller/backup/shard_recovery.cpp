#include "controller/backup/shard_recovery.h"

#include <algorithm>

namespace privacy_relay::backup {
namespace {

void set_owner(ShardTable& table, ShardId shard, const ShardOwner& owner) {
  table.set_owner(shard, owner);
  table.set_state(shard, owner.cell == table.get_cell() ? wire::SHARD_SERVED : wire::SHARD_FOREIGN);
}

}  // namespace

void reconcile_shards(ShardTable& table, std::span<const ShardTable> other_tables) {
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
      if (other.is_served(shard)) {
        set_owner(table, shard, other.get_owner(shard));
      }
    }
  }
}

}  // namespace privacy_relay::backup
