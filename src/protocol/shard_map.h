#pragma once

#include <array>

#include "foundation/base/shard.h"

namespace privacy_relay {

struct ShardOwner {
  CellId cell{};
  std::uint64_t epoch = 0;  // Each change of the owner raises it.
  bool operator==(const ShardOwner&) const = default;
};

// One cell's view of the shards. It is authoritative for those of that cell, and a hint for the others.
// Initially cell 0 owns every shard.
class ShardMap {
 public:
  [[nodiscard]] const ShardOwner& get_owner(ShardId shard) const { return owners_.at(to_integer(shard)); }
  [[nodiscard]] const ShardOwner& get_owner(CreatorId creator) const { return get_owner(get_shard(creator)); }
  void set_owner(ShardId shard, const ShardOwner& owner) { owners_.at(to_integer(shard)) = owner; }

  bool operator==(const ShardMap&) const = default;

 private:
  std::array<ShardOwner, kShardCount> owners_{};
};

}  // namespace privacy_relay
