// Which shards a cell has after a restore (docs/guides/backup.md).
#pragma once

#include <span>

#include "protocol/shard_table.h"

namespace privacy_relay::backup {

// For a `table` that may lack later changes. The result has no shard that one of `other_tables` holds, and
// has each one that they name as this cell's. Throws std::runtime_error while one of them may still be about
// to take over a shard.
void reconcile_shards(ShardTable& table, std::span<const ShardTable> other_tables);

// The restored records may include those of foreign shards, and lack some of an incoming copy. An outgoing
// move continues.
void reset_moves(ShardTable& table, std::uint64_t erasure_id);

}  // namespace privacy_relay::backup
