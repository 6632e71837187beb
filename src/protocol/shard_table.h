// One cell's record of the shards, which is the only authority on those that the cell owns. It is a part of
// the overrides record, so it reaches the relays under the lease, and every change record has its newest
// version.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/shard_map.h"
#include "protocol/shards.pb.h"

namespace privacy_relay {

inline constexpr std::uint64_t kUnassignedEpoch = 0;
// Cell 0 has assigned the shard to its first owner, which may not know that yet.
inline constexpr std::uint64_t kOfferedEpoch = 1;
inline constexpr std::uint64_t kFirstOwnedEpoch = 2;

// Every shard, in ascending order.
[[nodiscard]] const std::vector<ShardId>& list_all_shards();

class ShardTable {
 public:
  // No shard is assigned.
  explicit ShardTable(CellId cell);
  // The table of `cell` in a new, balanced deployment of `cells`.
  [[nodiscard]] static ShardTable create_initial(CellId cell, std::span<const CellId> cells);
  // The table of a cluster that has stored none.
  [[nodiscard]] static ShardTable create_for_single_cell();
  // Returns nullopt if `content` is malformed.
  [[nodiscard]] static std::optional<ShardTable> parse(const std::string& content);
  [[nodiscard]] std::string serialize() const { return stored_.SerializeAsString(); }

  [[nodiscard]] CellId get_cell() const { return CellId{stored_.cell_id()}; }
  [[nodiscard]] wire::ShardState get_state(ShardId shard) const;
  [[nodiscard]] ShardOwner get_owner(ShardId shard) const;
  [[nodiscard]] ShardMap get_map() const;
  [[nodiscard]] std::vector<ShardId> list_shards(wire::ShardState state) const;
  // True if the cell accepts writes and shows streams of the shard.
  [[nodiscard]] bool is_served(ShardId shard) const;
  [[nodiscard]] bool is_served(CreatorId creator) const { return is_served(get_shard(creator)); }
  // True if the cell's records of the shard are the valid ones.
  [[nodiscard]] bool is_held(ShardId shard) const;
  [[nodiscard]] bool is_outgoing(ShardId shard) const;
  [[nodiscard]] const wire::MoveState& get_moves() const { return stored_.moves(); }
  [[nodiscard]] wire::MoveState& get_moves() { return *stored_.mutable_moves(); }
  // True if `token` is that of the incoming move.
  [[nodiscard]] bool has_token(std::uint64_t token) const;

  void set_state(ShardId shard, wire::ShardState state);
  void set_owner(ShardId shard, const ShardOwner& owner);
  // Adopts each hint with a higher epoch, for the shards that are not held. One that names this cell counts
  // only with kOfferedEpoch: with any other, this cell has lost the shard's records.
  void merge_hints(const ShardMap& hints);
  void set_inherited_restore(ShardId shard, const wire::InheritedRestore& restore);
  // Ends the incoming move, if there is one. The records that it has copied are to be erased.
  void abandon_copy(std::uint64_t erasure_id);
  // Call it after shards have left the states of a move.
  void remove_finished_moves();

 private:
  explicit ShardTable(wire::StoredShardTable stored) : stored_(std::move(stored)) {}

  wire::StoredShardTable stored_;
};

}  // namespace privacy_relay
