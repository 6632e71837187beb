#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "app/cli/command.h"
#include "client/api/admin_client.h"
#include "client/api/override_client.h"
#include "controller/api/override_kinds.h"
#include "foundation/http/api_request.h"
#include "foundation/security/tokens.h"
#include "relay/registry_client/relay_state_file.h"

namespace privacy_relay {
namespace {

using Json = nlohmann::ordered_json;

// Control characters in a name are escaped, so that they cannot act on the terminal.
std::string format_cell(const Json& value) {
  if (value.is_string()) {
    return absl::Utf8SafeCHexEscape(value.get<std::string>());
  }
  if (value.is_number_float()) {
    return fmt::format("{:.1f}", value.get<double>());
  }
  return value.is_null() ? "-" : value.dump();
}

void print_table(const Json& records, const std::vector<std::string>& columns) {
  std::vector<std::vector<std::string>> rows(records.size() + 1);
  for (const std::string& column : columns) {
    rows[0].push_back(absl::AsciiStrToUpper(column));
    std::size_t width = column.size();
    for (std::size_t index = 0; index < records.size(); ++index) {
      width = std::max(width, rows[index + 1].emplace_back(format_cell(records[index].at(column))).size());
    }
    for (std::vector<std::string>& row : rows) {
      row.back().resize(width, ' ');
    }
  }
  for (const std::vector<std::string>& row : rows) {
    std::string line = fmt::format("{}", fmt::join(row, "  "));
    absl::StripTrailingAsciiWhitespace(&line);
    fmt::print("{}\n", line);
  }
}

Json fetch_collection(AdminClient& client, const std::string& collection, std::string query) {
  Json records = Json::array();
  while (true) {
    const Json page = Json::parse(client.send_request("GET", fmt::format("/v1/{}{}", collection, query)));
    records.insert(records.end(), page.at(collection).begin(), page.at(collection).end());
    if (page.value("next_after", Json()).is_null()) {
      return records;
    }
    query = "?after=" + page.at("next_after").get<std::string>();
  }
}

struct CellRecords {
  Json records;
  std::string warning;
};

CellRecords fetch_records(AdminClient& client, const std::string& collection) {
  if (collection != "overrides") {
    return {fetch_collection(client, collection, "")};
  }
  try {
    return {fetch_collection(client, collection, "?linearizable=true&complete=true")};
  } catch (const std::runtime_error& error) {
    return {fetch_collection(client, collection, ""),
            fmt::format("this list may be out of date: {}", error.what())};
  }
}

// It prints what the cells that answer have, and then throws if that may be incomplete.
void print_collection(const AdminFlags& flags, const std::string& collection,
                      std::vector<std::string> columns) {
  auto results =
      start_for_cells(flags, [collection](AdminClient& client) { return fetch_records(client, collection); });
  Json records = Json::array();
  std::vector<std::string> warnings;
  std::future<void> check;
  if (results.size() == 1) {
    CellRecords result = results.begin()->second.get();
    records = std::move(result.records);
    warnings.push_back(result.warning);
  } else {
    // With one configured cell, its controllers merge the lists of all.
    check = start_configuration_check(flags);
    columns.insert(columns.begin(), "cell");
    for (auto& [cell, future] : results) {
      try {
        CellRecords result = future.get();
        for (Json& record : result.records) {
          record["cell"] = cell;
          records.push_back(std::move(record));
        }
        if (!result.warning.empty()) {
          warnings.push_back(fmt::format("cell {}: {}", to_integer(cell), result.warning));
        }
      } catch (const std::runtime_error& error) {
        warnings.push_back(fmt::format("this list lacks cell {}: {}", to_integer(cell), error.what()));
      }
    }
  }
  if (flags.prints_json) {
    fmt::print("{}\n", records.dump(2));
  } else {
    print_table(records, columns);
  }
  if (const std::string text = fmt::format("{}", fmt::join(warnings, "\n")); !text.empty()) {
    throw std::runtime_error(text);
  }
  if (check.valid()) {
    check.get();
  }
}

void add_list_command(CLI::App& admin, const std::string& collection,
                      const std::vector<std::string>& columns) {
  const auto flags = std::make_shared<AdminFlags>();
  CLI::App& command = *admin.add_subcommand(collection, "List the " + collection);
  add_admin_flags(command, *flags);
  command.callback([flags, collection, columns] { print_collection(*flags, collection, columns); });
}

struct OverrideFlags : AdminFlags {
  std::string target;
  bool is_undo = false;
  double timeout_seconds = 15;
  std::vector<std::string> relay_addresses;
};

void change_override(const OverrideFlags& flags, const controller::OverrideResource& resource) {
  std::string target = flags.target;
  std::optional<CreatorId> creator;
  if (resource.kind == wire::OVERRIDE_CREATOR_BLACK) {
    creator = parse_creator_id(target);
    if (!creator) {
      throw std::invalid_argument("the creator ID must be a decimal integer below 2^63");
    }
    target = std::to_string(to_integer(*creator));
  }
  Config config = load_config(flags.config_path);
  std::ranges::copy(flags.relay_addresses, std::back_inserter(config.relay_addresses));
  for (const CellId cell : config.get_cell_ids()) {
    const Config cell_config = config.select_cell(cell);
    if (cell != config.cell) {
      std::ranges::copy(cell_config.relay_addresses, std::back_inserter(config.relay_addresses));
    }
    std::ranges::copy(directory::list_local_relay_addresses(cell_config.state_directory),
                      std::back_inserter(config.relay_addresses));
  }
  OverrideClient client(config, get_admin_token(flags, config),
                        std::chrono::ceil<Duration>(std::chrono::duration<double>(flags.timeout_seconds)),
                        config.other_cells.empty() ? std::nullopt : flags.cell);
  const std::string path =
      fmt::format("/v1/{}/{}/{}", resource.collection, encode_path_segment(target), resource.action);
  Json result{{"kind", resource.name}, {"target", target}};
  std::string outcome = "set";
  if (flags.is_undo) {
    // Removal is idempotent, but that of a misspelled name must not look as if it had an effect.
    outcome =
        client.remove_override(path, fmt::format("{} {}", resource.name, target)) ? "removed" : "was not set";
  } else if (!creator) {
    client.set_override(path);
  } else if (client.force_black(path, *creator) == OverrideClient::Storage::kRelayDisks) {
    result["kept_in"] = "relay_disks";
    outcome =
        "set on every relay, and kept on their disks; it is durable once a relay has reached the controllers";
  }
  result["is_set"] = !flags.is_undo;
  fmt::print("{}\n", flags.prints_json
                         ? result.dump(-1, ' ', false, Json::error_handler_t::replace)
                         : fmt::format("{} {}: {}", resource.name, format_cell(flags.target), outcome));
}

void add_override_command(CLI::App& admin, const controller::OverrideResource& resource) {
  const auto flags = std::make_shared<OverrideFlags>();
  CLI::App& command = *admin.add_subcommand(resource.name, resource.description);
  add_admin_flags(command, *flags);
  const bool is_creator = resource.kind == wire::OVERRIDE_CREATOR_BLACK;
  command.add_option(is_creator ? "creator" : "name", flags->target, is_creator ? "Creator ID" : "Node name")
      ->required();
  command.add_flag("--undo", flags->is_undo, "Remove the override");
  command.add_option("--timeout", flags->timeout_seconds, "Seconds to wait for the acknowledgment")
      ->capture_default_str()
      ->check(CLI::Range(0.5, 3600.0));
  if (is_creator) {
    command.remove_option(command.get_option("--cell"));
    command
        .add_option("--relay", flags->relay_addresses,
                    "HOST:PORT of any relay, for when no controller answers; adds to relay_addresses")
        ->allow_extra_args(false);
  }
  command.callback([flags, &resource] { change_override(*flags, resource); });
}

void add_page_command(CLI::App& admin) {
  const auto flags = std::make_shared<AdminFlags>();
  CLI::App& command = *admin.add_subcommand("page-url", "Print the status page's URL, with an admin token");
  add_admin_flags(command, *flags);
  command.callback([flags] {
    // The page of any cell shows them all, so this prefers a cell that has a leader.
    auto results = start_for_cells(*flags, [](AdminClient& client) {
      const std::optional<std::size_t> leader = client.find_leader();
      return std::pair(leader.has_value(),
                       fmt::format("https://{}/#token={}",
                                   client.get_config().controllers.at(leader.value_or(0)).http_address,
                                   client.get_token()));
    });
    std::pair<bool, std::string> best;
    for (auto& [cell, result] : results) {
      const auto candidate = result.get();
      best = best.second.empty() || (candidate.first && !best.first) ? candidate : best;
    }
    const std::string& url = best.second;
    fmt::print("{}\n", flags->prints_json ? Json{{"url", url}}.dump() : url);
  });
}

void add_forget_command(CLI::App& admin) {
  const auto flags = std::make_shared<AdminFlags>();
  CLI::App& command = *admin.add_subcommand(
      "forget-relays",
      "Admit new relays after the loss of all earlier ones; repeat recent force-blacks first");
  add_admin_flags(command, *flags);
  command.callback([flags] {
    if (!flags->cell && !load_config(flags->config_path).other_cells.empty()) {
      throw std::invalid_argument(
          "the deployment has several cells; pass the --cell that has lost its relays");
    }
    const std::string body =
        AdminClient(*flags, flags->cell.value_or(CellId{})).broadcast_request("DELETE", "/v1/lost-relays");
    fmt::print("{}",
               flags->prints_json ? body : "new relays join once the leases of the lost ones have ended\n");
  });
}

void add_admin_command(CLI::App& app) {
  CLI::App& admin = *app.add_subcommand("admin", "List streams and nodes, force black, quarantine or drain");
  admin.require_subcommand(1);
  add_list_command(admin, "streams",
                   {"stream_id", "creator_id", "primary", "standby", "frames_per_second", "is_active",
                    "is_shed", "is_forced_black"});
  add_list_command(admin, "workers",
                   {"name", "state", "failure_domain", "capacity", "quarantine_count", "quarantine_cause"});
  add_list_command(admin, "relays",
                   {"node_name", "address", "failure_domain", "is_ready", "is_draining",
                    "primary_stream_count", "standby_stream_count", "p99_delay_ms"});
  add_list_command(admin, "overrides", {"kind", "target"});
  for (const controller::OverrideResource& resource : controller::kOverrideResources) {
    add_override_command(admin, resource);
  }
  add_forget_command(admin);
  add_page_command(admin);
}

const CommandRegistration kRegistration("admin", add_admin_command);

}  // namespace
}  // namespace privacy_relay
