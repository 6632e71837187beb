// Which shards a cell has after a restore (docs/guides/backup.md).
#pragma once

#include <span>

#include "protocol/shard_table.h"

namespace privacy_relay::backup {

// For a `table` that may lack later changes. The result has no shard that one of `other_tables` holds, and
// has each one that they name as this cell's.
void reconcile_shards(ShardTable& table, std::span<const ShardTable> other_tables);

}  // namespace privacy_relay::backup
