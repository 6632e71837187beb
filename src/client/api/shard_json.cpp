#include "client/api/shard_json.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace privacy_relay {
namespace {

constexpr std::string_view kStatePrefix = "SHARD_";

bool is_index(const nlohmann::json& value, std::uint32_t limit) {
  return value.is_number_unsigned() && value.get<std::uint64_t>() < limit;
}

}  // namespace

std::uint32_t parse_index(const nlohmann::json& body, const char* name, std::uint32_t limit) {
  if (!body.contains(name) || !is_index(body[name], limit)) {
    throw std::invalid_argument(fmt::format("{} must be an integer from 0 to {}", name, limit - 1));
  }
  return body[name].get<std::uint32_t>();
}

std::vector<std::uint32_t> parse_indices(const nlohmann::json& body, const char* name, std::uint32_t limit) {
  if (!body.contains(name) || !body[name].is_array() ||
      !std::ranges::all_of(body[name], [limit](const auto& value) { return is_index(value, limit); })) {
    throw std::invalid_argument(fmt::format("{} must be a list of integers from 0 to {}", name, limit - 1));
  }
  return body[name].get<std::vector<std::uint32_t>>();
}

nlohmann::ordered_json encode_shard_map(const ShardMap& map) {
  std::vector<std::uint32_t> owners;
  std::vector<std::uint64_t> epochs;
  for (const ShardId shard : list_all_shards()) {
    owners.push_back(to_integer(map.get_owner(shard).cell));
    epochs.push_back(map.get_owner(shard).epoch);
  }
  return {{"owners", owners}, {"epochs", epochs}};
}

ShardMap parse_shard_map(const nlohmann::json& body) {
  const std::vector<std::uint32_t> owners = parse_indices(body, "owners", kMaxCellCount);
  const std::vector<std::uint32_t> epochs = parse_indices(body, "epochs", UINT32_MAX);
  if (owners.size() != kShardCount || epochs.size() != kShardCount) {
    throw std::invalid_argument(fmt::format("owners has {} elements and epochs has {}, expected {} each",
                                            owners.size(), epochs.size(), kShardCount));
  }
  ShardMap map;
  for (const ShardId shard : list_all_shards()) {
    map.set_owner(shard, {CellId{owners[to_integer(shard)]}, epochs[to_integer(shard)]});
  }
  return map;
}

nlohmann::ordered_json encode_shard_table(const ShardTable& table) {
  nlohmann::ordered_json body{{"cell", to_integer(table.get_cell())}};
  body.update(encode_shard_map(table.get_map()));
  for (const ShardId shard : list_all_shards()) {
    body["states"].push_back(
        absl::AsciiStrToLower(wire::ShardState_Name(table.get_state(shard)).substr(kStatePrefix.size())));
  }
  const wire::MoveState& moves = table.get_moves();
  if (moves.has_outgoing()) {
    body["target_cell"] = moves.outgoing().peer_cell_id();
  }
  if (moves.has_incoming()) {
    body["source_cell"] = moves.incoming().peer_cell_id();
  }
  body["is_erasing"] = moves.erasure_id() != 0;
  return body;
}

ShardTable parse_shard_table(const nlohmann::json& body) {
  ShardTable table(CellId{parse_index(body, "cell", kMaxCellCount)});
  const ShardMap map = parse_shard_map(body);
  for (const ShardId shard : list_all_shards()) {
    const std::string name = body.at("states").at(to_integer(shard));
    wire::ShardState state{};
    if (!wire::ShardState_Parse(std::string(kStatePrefix) + absl::AsciiStrToUpper(name), &state)) {
      throw std::invalid_argument(fmt::format("shard {} has the unknown state {}", to_integer(shard), name));
    }
    table.set_owner(shard, map.get_owner(shard));
    table.set_state(shard, state);
  }
  wire::MoveState& moves = table.get_moves();
  if (body.contains("target_cell")) {
    moves.mutable_outgoing()->set_peer_cell_id(parse_index(body, "target_cell", kMaxCellCount));
  }
  if (body.contains("source_cell")) {
    moves.mutable_incoming()->set_peer_cell_id(parse_index(body, "source_cell", kMaxCellCount));
  }
  moves.set_erasure_id(body.value("is_erasing", false) ? 1 : 0);
  return table;
}

}  // namespace privacy_relay
