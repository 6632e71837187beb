#include "client/api/shard_client.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "client/api/shard_json.h"
#include "client/api/shard_mover.h"

namespace privacy_relay {
namespace {

constexpr Duration kHedgeDelay = 1s;
constexpr int kConflictStatus = 409;

nlohmann::json parse_response(CellId cell, const HttpResult& result) {
  if (!result.error.empty() || result.response.status != 200) {
    throw std::runtime_error(fmt::format("cell {}: {}", to_integer(cell), describe_http_error(result)));
  }
  return nlohmann::json::parse(result.response.body);
}

}  // namespace

ShardClient::ShardClient(const Config& config, std::string admin_token, Duration timeout)
    : cells_(config.get_cell_ids()),
      token_(std::move(admin_token)),
      timeout_(timeout),
      loop_(config.key_directory, Role::kClient) {
  for (const CellAddresses& cell : config.get_cell_http_addresses()) {
    clients_.try_emplace(cell.id, loop_, cell.addresses);
  }
}

HttpResult ShardClient::try_request(CellId cell, const std::string& method, const std::string& target,
                                    std::string body, Duration timeout) {
  std::optional<HttpResult> result;
  // A controller of another cell must not execute it, whatever the configuration says.
  clients_.at(cell).send({.method = method,
                          .target = fmt::format("{}?cell={}", target, to_integer(cell)),
                          .body = std::move(body),
                          .bearer_token = token_},
                         kHedgeDelay, loop_.now() + timeout,
                         [&result](HttpResult value) { result = std::move(value); });
  loop_.run_until([&result] { return result.has_value(); });
  return result.value_or(HttpResult());
}

nlohmann::json ShardClient::send_request(CellId cell, const std::string& method, const std::string& target,
                                         std::string body) {
  return parse_response(cell, try_request(cell, method, target, std::move(body), timeout_));
}

bool ShardClient::start_move(CellId source, CellId target, const std::vector<ShardId>& shards) {
  const HttpResult result =
      try_request(source, "POST", "/v1/shards/move",
                  nlohmann::json{{"target_cell", target}, {"shards", shards}}.dump(), timeout_);
  return result.response.status != kConflictStatus && parse_response(source, result).is_object();
}

void ShardClient::cancel_move(CellId source) {
  send_request(source, "DELETE", "/v1/shards/move");
}

std::string ShardClient::describe_move(CellId source) {
  const HttpResult result = try_request(source, "GET", "/v1/shards/move", {}, kHedgeDelay);
  if (!result.error.empty() || result.response.status != 200) {
    return "no leader answers";
  }
  const nlohmann::json progress = parse_response(source, result);
  const std::string wait = progress.at("wait");
  return fmt::format("{} records copied{}{}", progress.at("copied_record_count").get<std::uint64_t>(),
                     wait.empty() ? "" : "; waiting: ", wait);
}

void ShardClient::wait_for(Duration duration) {
  loop_.run_until([] { return false; }, duration);
}

ShardTable ShardClient::fetch_table(CellId cell) {
  return parse_shard_table(send_request(cell, "GET", "/v1/shards"));
}

std::vector<ShardTable> ShardClient::fetch_tables() {
  std::vector<ShardTable> tables;
  std::ranges::transform(cells_, std::back_inserter(tables),
                         [this](CellId cell) { return fetch_table(cell); });
  return tables;
}

ShardTable ShardClient::send_hints(CellId cell, const ShardMap& hints) {
  return parse_shard_table(send_request(cell, "POST", "/v1/shards/hints", encode_shard_map(hints).dump()));
}

ShardMap ShardClient::synchronize_owners() {
  std::vector<ShardTable> tables = fetch_tables();
  if (select_newest_owners(tables) == ShardMap()) {
    // Cell 0 accepts only one assignment, so concurrent calls agree.
    ShardMap offers;
    for (const ShardId shard : list_all_shards()) {
      offers.set_owner(shard, {get_default_cell(shard, cells_), kOfferedEpoch});
    }
    tables.front() = send_hints(cells_.front(), offers);
  }
  // The second round spreads the epochs of the offers that the first one has made the cells accept.
  for (int round = 0; round < 2; ++round) {
    const ShardMap owners = select_newest_owners(tables);
    for (ShardTable& table : tables) {
      if (table.get_map() != owners) {
        table = send_hints(table.get_cell(), owners);
      }
    }
  }
  const ShardMap owners = select_newest_owners(tables);
  for (const ShardId shard : list_all_shards()) {
    const ShardOwner& owner = owners.get_owner(shard);
    const auto table = std::ranges::find(tables, owner.cell, &ShardTable::get_cell);
    if (table == tables.end()) {
      throw std::runtime_error(fmt::format("shard {} belongs to cell {}, which is not in the configuration",
                                           to_integer(shard), to_integer(owner.cell)));
    }
    // A move may have ended since the table was read.
    if (!table->is_held(shard) && fetch_table(owner.cell).get_owner(shard).epoch < owner.epoch) {
      throw std::runtime_error(
          fmt::format("cell {} owns shard {}, but its store has lost that; restore the cell",
                      to_integer(owner.cell), to_integer(shard)));
    }
  }
  return owners;
}

ShardMap select_newest_owners(std::span<const ShardTable> tables) {
  ShardMap owners;
  for (const ShardTable& table : tables) {
    for (const ShardId shard : list_all_shards()) {
      if (table.get_owner(shard).epoch > owners.get_owner(shard).epoch) {
        owners.set_owner(shard, table.get_owner(shard));
      }
    }
  }
  return owners;
}

void balance_shards(const Config& config, std::string admin_token, Duration timeout) {
  ShardClient client(config, std::move(admin_token), timeout);
  move_shards(client, list_default_targets(client.get_cells()), [](const std::string&) {});
}

}  // namespace privacy_relay
