// Creators are hashed to shards, and each shard belongs to one cell. See docs/design/cells.md.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "foundation/base/mix_bits.h"
#include "foundation/base/types.h"

namespace privacy_relay {

// A cluster with its own controllers, store, relays and workers. Every deployment has cell 0.
enum class CellId : std::uint32_t {};
enum class ShardId : std::uint32_t {};

inline constexpr std::uint32_t kMaxCellCount = 128;
inline constexpr std::uint32_t kShardCount = 1024;

// The controllers of one cell: either their wire protocol addresses or their HTTP addresses.
struct CellAddresses {
  CellId id{};
  std::vector<std::string> addresses;
};

// Stored data depends on this function, so it must never change.
[[nodiscard]] constexpr ShardId get_shard(CreatorId creator) {
  // The last two creators share a stream record, and so a shard.
  return static_cast<ShardId>(mix_bits(std::min(to_integer(creator), kCanaryIdBit - 2)) % kShardCount);
}

// Returns the owner of `shard` in a balanced deployment of `cells`, which is sorted and not empty. Clients
// contact that cell first. The cells' shard counts differ by at most one, and appending a cell moves shards
// only to that cell.
[[nodiscard]] constexpr CellId get_default_cell(ShardId shard, std::span<const CellId> cells) {
  std::size_t owner_index = 0;
  std::size_t position = to_integer(shard);  // Among the shards of the owner.
  for (std::size_t new_index = 1; new_index < cells.size(); ++new_index) {
    // The new cell takes the last shards of a round robin over the earlier cells.
    const std::size_t rank = position * new_index + owner_index;
    const std::size_t kept_count = kShardCount - kShardCount / (new_index + 1);
    if (rank >= kept_count) {
      owner_index = new_index;
      position = rank - kept_count;
    }
  }
  return cells[owner_index];
}

// "cell-1", as in certificates, directories and node names.
[[nodiscard]] inline std::string get_cell_name(CellId cell) {
  return "cell-" + std::to_string(to_integer(cell));
}

}  // namespace privacy_relay
