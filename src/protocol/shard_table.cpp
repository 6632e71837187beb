#include "protocol/shard_table.h"

#include <algorithm>

namespace privacy_relay {
namespace {

int to_index(ShardId shard) {
  return static_cast<int>(to_integer(shard));
}

}  // namespace

const std::vector<ShardId>& list_all_shards() {
  static const std::vector<ShardId> kShards = [] {
    std::vector<ShardId> shards(kShardCount);
    std::ranges::generate(shards, [index = std::uint32_t{0}]() mutable { return ShardId{index++}; });
    return shards;
  }();
  return kShards;
}

ShardTable::ShardTable(CellId cell) {
  stored_.set_cell_id(to_integer(cell));
  stored_.mutable_states()->Resize(kShardCount, wire::SHARD_FOREIGN);
  stored_.mutable_owners()->Resize(kShardCount, 0);
  stored_.mutable_epochs()->Resize(kShardCount, kUnassignedEpoch);
}

ShardTable ShardTable::create_initial(CellId cell, std::span<const CellId> cells) {
  ShardTable table(cell);
  for (const ShardId shard : list_all_shards()) {
    const CellId owner = get_default_cell(shard, cells);
    table.set_owner(shard, {owner, kFirstOwnedEpoch});
    table.set_state(shard, owner == cell ? wire::SHARD_SERVED : wire::SHARD_FOREIGN);
  }
  return table;
}

ShardTable ShardTable::create_for_single_cell() {
  return create_initial(CellId{}, std::array{CellId{}});
}

std::optional<ShardTable> ShardTable::parse(const std::string& content) {
  wire::StoredShardTable stored;
  const bool is_valid = stored.ParseFromString(content) && stored.states_size() == kShardCount &&
                        stored.owners_size() == kShardCount && stored.epochs_size() == kShardCount &&
                        std::ranges::all_of(stored.states(), wire::ShardState_IsValid) &&
                        (stored.moves().restores().empty() || stored.moves().restores_size() == kShardCount);
  return is_valid ? std::optional(ShardTable(std::move(stored))) : std::nullopt;
}

wire::ShardState ShardTable::get_state(ShardId shard) const {
  return stored_.states(to_index(shard));
}

ShardOwner ShardTable::get_owner(ShardId shard) const {
  return {CellId{stored_.owners(to_index(shard))}, stored_.epochs(to_index(shard))};
}

ShardMap ShardTable::get_map() const {
  ShardMap map;
  for (const ShardId shard : list_all_shards()) {
    map.set_owner(shard, get_owner(shard));
  }
  return map;
}

std::vector<ShardId> ShardTable::list_shards(wire::ShardState state) const {
  std::vector<ShardId> shards;
  std::ranges::copy_if(list_all_shards(), std::back_inserter(shards),
                       [&](ShardId shard) { return get_state(shard) == state; });
  return shards;
}

bool ShardTable::is_served(ShardId shard) const {
  return get_state(shard) == wire::SHARD_SERVED || get_state(shard) == wire::SHARD_LEAVING;
}

bool ShardTable::is_held(ShardId shard) const {
  return is_served(shard) || get_state(shard) == wire::SHARD_FROZEN;
}

bool ShardTable::is_outgoing(ShardId shard) const {
  return get_state(shard) == wire::SHARD_LEAVING || get_state(shard) == wire::SHARD_FROZEN;
}

bool ShardTable::has_token(std::uint64_t token) const {
  return get_moves().has_incoming() && get_moves().incoming().token() == token;
}

void ShardTable::set_state(ShardId shard, wire::ShardState state) {
  stored_.set_states(to_index(shard), state);
}

void ShardTable::set_owner(ShardId shard, const ShardOwner& owner) {
  stored_.set_owners(to_index(shard), to_integer(owner.cell));
  stored_.set_epochs(to_index(shard), owner.epoch);
}

void ShardTable::merge_hints(const ShardMap& hints) {
  for (const ShardId shard : list_all_shards()) {
    const ShardOwner& hint = hints.get_owner(shard);
    if (is_held(shard) || hint.epoch <= get_owner(shard).epoch) {
      continue;
    }
    if (hint.cell != get_cell()) {
      set_owner(shard, hint);
    } else if (hint.epoch == kOfferedEpoch) {
      set_owner(shard, {get_cell(), kFirstOwnedEpoch});
      set_state(shard, wire::SHARD_SERVED);
    }
  }
}

void ShardTable::set_inherited_restore(ShardId shard, const wire::InheritedRestore& restore) {
  auto& restores = *get_moves().mutable_restores();
  while (restores.size() < static_cast<int>(kShardCount)) {
    restores.Add();
  }
  (restores[to_index(shard)] = restore).set_is_present(true);
}

void ShardTable::abandon_copy(std::uint64_t erasure_id) {
  for (const ShardId shard : list_shards(wire::SHARD_ARRIVING)) {
    set_state(shard, wire::SHARD_FOREIGN);
    get_moves().set_erasure_id(erasure_id);
  }
  remove_finished_moves();
}

void ShardTable::remove_finished_moves() {
  if (stored_.moves().has_outgoing() &&
      std::ranges::none_of(list_all_shards(), [this](ShardId shard) { return is_outgoing(shard); })) {
    get_moves().clear_outgoing();
  }
  if (stored_.moves().has_incoming() && list_shards(wire::SHARD_ARRIVING).empty()) {
    get_moves().clear_incoming();
  }
}

}  // namespace privacy_relay
