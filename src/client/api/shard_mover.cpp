#include "client/api/shard_mover.h"

#include <fmt/format.h>

#include <set>

namespace privacy_relay {
namespace {

constexpr Duration kPollPeriod = 200ms;

// A cell sends to one cell at a time, and receives from one.
void start_moves(ShardClient& client, std::span<const ShardTable> tables, const ShardTargets& targets) {
  std::set<CellId> busy_targets;
  for (const ShardTable& table : tables) {
    if (table.get_moves().has_outgoing()) {
      busy_targets.insert(CellId{table.get_moves().outgoing().peer_cell_id()});
    }
  }
  for (const ShardTable& table : tables) {
    std::map<CellId, std::vector<ShardId>> shards_by_target;
    for (const auto& [shard, target] : targets) {
      if (table.is_served(shard) && target != table.get_cell() && !busy_targets.contains(target)) {
        shards_by_target[target].push_back(shard);
      }
    }
    if (!table.get_moves().has_outgoing() && !shards_by_target.empty()) {
      const auto& [target, shards] = *shards_by_target.begin();
      if (client.start_move(table.get_cell(), target, shards)) {
        busy_targets.insert(target);
      }
    }
  }
}

}  // namespace

ShardTargets list_default_targets(std::span<const CellId> cells) {
  ShardTargets targets;
  for (const ShardId shard : list_all_shards()) {
    targets[shard] = get_default_cell(shard, cells);
  }
  return targets;
}

void move_shards(ShardClient& client, ShardTargets targets,
                 const std::function<void(const std::string&)>& on_progress) {
  client.synchronize_owners();
  std::optional<std::size_t> total_count;
  while (true) {
    const std::vector<ShardTable> tables = client.fetch_tables();
    // A shard that has arrived is not fetched back if another command moves it on.
    std::erase_if(targets, [&tables](const auto& entry) {
      const auto table = std::ranges::find(tables, entry.second, &ShardTable::get_cell);
      return table != tables.end() && table->get_state(entry.first) == wire::SHARD_SERVED;
    });
    total_count = total_count.value_or(targets.size());
    std::string activity;
    for (const ShardTable& table : tables) {
      if (table.get_moves().has_outgoing()) {
        activity +=
            fmt::format("; cell {} to cell {}: {}", to_integer(table.get_cell()),
                        table.get_moves().outgoing().peer_cell_id(), client.describe_move(table.get_cell()));
      } else if (table.get_moves().has_incoming() &&
                 std::ranges::none_of(
                     tables, [](const ShardTable& other) { return other.get_moves().has_outgoing(); })) {
        activity += fmt::format("; cell {} keeps the copy of an earlier move for up to a minute",
                                to_integer(table.get_cell()));
      } else if (table.get_moves().erasure_id() != 0) {
        activity += fmt::format("; cell {} erases its old copies", to_integer(table.get_cell()));
      }
    }
    on_progress(
        fmt::format("{} of {} shards moved{}", *total_count - targets.size(), *total_count, activity));
    if (targets.empty() && activity.empty()) {
      break;
    }
    start_moves(client, tables, targets);
    client.wait_for(kPollPeriod);
  }
  client.synchronize_owners();
}

}  // namespace privacy_relay
