#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "app/cli/command.h"
#include "client/api/admin_client.h"
#include "client/api/shard_client.h"
#include "client/api/shard_json.h"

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

void print_shards(ShardClient& client, const ShardFlags& flags) {
  nlohmann::ordered_json cells = nlohmann::ordered_json::array();
  for (const ShardTable& table : client.fetch_tables()) {
    cells.push_back(encode_shard_table(table));
    std::vector<ShardId> shards = list_all_shards();
    std::erase_if(shards, [&table](ShardId shard) { return !table.is_served(shard); });
    if (!flags.prints_json) {
      fmt::print("cell {} serves {} shards: {}\n", to_integer(table.get_cell()), shards.size(),
                 format_shards(shards));
    }
  }
  if (flags.prints_json) {
    fmt::print("{}\n", cells.dump());
  }
}

// The command lists the shards after `run`.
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
    run(client);
    print_shards(client, *flags);
  });
  return command;
}

void add_shards_command(CLI::App& app) {
  CLI::App& shards = *app.add_subcommand("shards", "Show and change which cell has which creators");
  shards.require_subcommand(1);
  add_shard_command(shards, "list", "List each cell's shards", [](ShardClient&) {});
  add_shard_command(shards, "balance", "Assign the shards of a new deployment to its cells",
                    [](ShardClient& client) { client.synchronize_owners(); });
}

const CommandRegistration kRegistration("shards", add_shards_command);

}  // namespace
}  // namespace privacy_relay
