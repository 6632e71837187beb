#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <nlohmann/json.hpp>

#include "app/cli/command.h"
#include "app/cli/progress.h"
#include "client/api/admin_client.h"
#include "client/api/shard_json.h"
#include "client/api/shard_mover.h"

namespace privacy_relay {
namespace {

struct ShardFlags : AdminFlags {
  double timeout_seconds = 30;
};

// "0-3,7"
std::string format_shards(const std::vector<ShardId>& shards) {
  std::vector<std::string> ranges;
  for (std::size_t first = 0, last = 0; first < shards.size(); first = ++last) {
    while (last + 1 < shards.size() && to_integer(shards[last + 1]) == to_integer(shards[last]) + 1) {
      ++last;
    }
    ranges.push_back(first == last
                         ? std::to_string(to_integer(shards[first]))
                         : fmt::format("{}-{}", to_integer(shards[first]), to_integer(shards[last])));
  }
  return ranges.empty() ? "none" : fmt::format("{}", fmt::join(ranges, ","));
}

// The inverse of format_shards().
std::vector<ShardId> parse_shards(const std::string& text) {
  std::vector<ShardId> shards;
  for (const absl::string_view range : absl::StrSplit(text, ',')) {
    const std::vector<std::string> bounds = absl::StrSplit(range, absl::MaxSplits('-', 1));
    std::uint32_t first = 0;
    std::uint32_t last = 0;
    if (!absl::SimpleAtoi(bounds.front(), &first) || !absl::SimpleAtoi(bounds.back(), &last) ||
        first > last || last >= kShardCount) {
      throw std::runtime_error(fmt::format("{:?} is not a shard from 0 to {}, or an ascending range of them",
                                           std::string(range), kShardCount - 1));
    }
    shards.insert(shards.end(), list_all_shards().begin() + first, list_all_shards().begin() + last + 1);
  }
  return shards;
}

CellId find_cell(const ShardClient& client, std::uint32_t id) {
  if (std::ranges::count(client.get_cells(), CellId{id}) == 0) {
    throw std::runtime_error(fmt::format("the configuration has no cell {}", id));
  }
  return CellId{id};
}

void run_moves(ShardClient& client, ShardTargets targets) {
  std::signal(SIGPIPE, SIG_IGN);
  std::string last_line;
  move_shards(client, std::move(targets), [&last_line](const std::string& line) {
    if (std::exchange(last_line, line) != line) {
      print_progress("{}\n", line);
    }
  });
}

void print_shards(ShardClient& client, const ShardFlags& flags) {
  nlohmann::ordered_json cells = nlohmann::ordered_json::array();
  std::string errors;
  for (const CellId cell : client.get_cells()) {
    ShardTable table(cell);
    try {
      table = client.fetch_table(cell);
    } catch (const std::runtime_error& error) {
      errors += fmt::format("\n  {}", error.what());
      continue;
    }
    cells.push_back(encode_shard_table(table));
    std::vector<ShardId> shards = list_all_shards();
    std::erase_if(shards, [&table](ShardId shard) { return !table.is_served(shard); });
    if (!flags.prints_json) {
      fmt::print("cell {} serves {} shards: {}\n", to_integer(table.get_cell()), shards.size(),
                 format_shards(shards));
      if (table.get_moves().has_outgoing()) {
        fmt::print("  moving to cell {}: {}; frozen: {}; {}\n", table.get_moves().outgoing().peer_cell_id(),
                   format_shards(table.list_shards(wire::SHARD_LEAVING)),
                   format_shards(table.list_shards(wire::SHARD_FROZEN)),
                   client.describe_move(table.get_cell()));
      }
    }
  }
  if (flags.prints_json) {
    fmt::print("{}\n", cells.dump());
  }
  if (!errors.empty()) {
    throw std::runtime_error("not every cell has answered:" + errors);
  }
}

// Without `run`, the command lists the shards.
CLI::App& add_shard_command(CLI::App& parent, const std::string& name, const std::string& description,
                            std::function<void(ShardClient&)> run) {
  const auto flags = std::make_shared<ShardFlags>();
  CLI::App& command = *parent.add_subcommand(name, description);
  add_admin_flags(command, *flags);
  command.add_option("--timeout", flags->timeout_seconds, "Seconds for which a cell may be unreachable")
      ->capture_default_str()
      ->check(CLI::Range(0.1, 86400.0));
  command.callback([flags, run = std::move(run)] {
    const Config config = load_config(flags->config_path);
    ShardClient client(config, get_admin_token(*flags, config), from_seconds(flags->timeout_seconds));
    if (run) {
      run(client);
    } else {
      print_shards(client, *flags);
    }
  });
  return command;
}

void add_balance_command(CLI::App& shards) {
  const auto excluded_ids = std::make_shared<std::vector<std::uint32_t>>();
  add_shard_command(shards, "balance", "Divide the shards evenly among the cells, and move them there",
                    [excluded_ids](ShardClient& client) {
                      std::vector<CellId> cells = client.get_cells();
                      for (const std::uint32_t id : *excluded_ids) {
                        std::erase(cells, find_cell(client, id));
                      }
                      if (cells.empty()) {
                        throw std::runtime_error("--without leaves no cell");
                      }
                      run_moves(client, list_default_targets(cells));
                    })
      .add_option("--without", *excluded_ids, "A cell that is to have no shard; may be repeated");
}

void add_move_command(CLI::App& shards) {
  const auto ranges = std::make_shared<std::string>();
  const auto target_id = std::make_shared<std::uint32_t>();
  CLI::App& command = add_shard_command(shards, "move", "Move some shards to one cell",
                                        [ranges, target_id](ShardClient& client) {
                                          ShardTargets targets;
                                          for (const ShardId shard : parse_shards(*ranges)) {
                                            targets[shard] = find_cell(client, *target_id);
                                          }
                                          run_moves(client, std::move(targets));
                                        });
  command.add_option("shards", *ranges, "Such as 0-15,40")->required();
  command.add_option("--to", *target_id, "The cell's ID")->required();
}

void add_cancel_command(CLI::App& shards) {
  const auto source_id = std::make_shared<std::uint32_t>();
  add_shard_command(shards, "cancel", "End a cell's outgoing move. Shards that are frozen still move.",
                    [source_id](ShardClient& client) { client.cancel_move(find_cell(client, *source_id)); })
      .add_option("--from", *source_id, "The cell's ID")
      ->required();
}

void add_shards_command(CLI::App& app) {
  CLI::App& shards = *app.add_subcommand("shards", "Show and change which cell has which creators");
  shards.require_subcommand(1);
  add_shard_command(shards, "list", "List each cell's shards", nullptr);
  add_balance_command(shards);
  add_move_command(shards);
  add_cancel_command(shards);
}

const CommandRegistration kRegistration("shards", add_shards_command);

}  // namespace
}  // namespace privacy_relay
