#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "app/cli/command.h"
#include "client/api/admin_client.h"
#include "client/api/failover_http_client.h"

namespace privacy_relay {
namespace {

using Json = nlohmann::ordered_json;

void print_controller(const Json& controller) {
  const std::string address = controller.at("http_address");
  if (controller.contains("error")) {
    fmt::print("controller {}: no status: {}\n", address, controller.at("error").get<std::string>());
    return;
  }
  const Json& registry = controller.at("registry");
  const std::string alarm = registry.at("alarm");
  const char* readiness = registry.at("is_ready") ? "loaded" : "not loaded";
  fmt::print("controller {}: {}, term {}, registry {}\n", address,
             controller.at("is_leader") ? "leader" : "follower", controller.at("term").dump(),
             alarm.empty() ? readiness : "ALARM: " + alarm);
}

void print_pool(const Json& leader, const Json& overview) {
  const auto get_number = [&leader](const char* key) { return leader.at(key).get<double>(); };
  const auto count_missing = [&overview](const char* role) {
    return std::ranges::count_if(overview.at("missing_nodes"),
                                 [role](const Json& node) { return node.at("role") == role; });
  };
  fmt::print("workers:   {} healthy, {} quarantined, {} connected, {} missing\n",
             get_number("healthy_worker_count"), get_number("quarantined_worker_count"),
             get_number("worker_count"), count_missing("worker"));
  fmt::print("relays:    {} ready, {} connected, {} missing\n", get_number("ready_relay_count"),
             get_number("relay_count"), count_missing("relay"));
  fmt::print("streams:   {} admitted, {} shed\n", get_number("stream_count"),
             get_number("shed_stream_count"));
  fmt::print("load:      {:.0f} dispatches/s admitted, limit {:.0f}, capacity {:.0f}\n",
             get_number("admitted_load"), get_number("admission_limit"), get_number("capacity"));
  if (const Json& admission = overview.at("admission"); !admission.is_null()) {
    fmt::print("admission: room for {} more streams, limited by {}\n",
               admission.at("room_stream_count").dump(),
               admission.at("binding_limit_text").get<std::string>());
  }
}

// Control characters in a node's name are escaped, so that they cannot act on the terminal.
void print_verdict(const Json& overview) {
  fmt::print("verdict:   {}\n", overview.at("verdict").get<std::string>());
  for (const Json& finding : overview.at("findings")) {
    const std::string text = absl::Utf8SafeCHexEscape(finding.at("text").get<std::string>());
    fmt::print("  - {}\n", absl::StrReplaceAll(text, {{"\\'", "'"}}));
  }
  const Json& frames = overview.at("frames");
  fmt::print("frames:    {:.0f} a second, {:.0f} per million black\n",
             frames.at("frames_per_second").get<double>(), frames.at("black_per_million").get<double>());
  fmt::print("store:     {}\n",
             overview.at("store").at("write_error") == "" ? "accepts writes" : "NO WRITES");
}

Json fetch_cell_status(AdminClient& client) {
  Json controllers = Json::array();
  Json leader;
  for (const HttpResult& result : client.fetch_statuses()) {
    Json controller{{"http_address", client.get_config().controllers[controllers.size()].http_address}};
    controller.update(result.response.status == 200 ? Json::parse(result.response.body)
                                                    : Json{{"error", describe_http_error(result)}});
    if (controller.value("is_leader", false) && (leader.is_null() || controller["term"] > leader["term"])) {
      leader = controller;
    }
    controllers.push_back(std::move(controller));
  }
  const bool has_answer =
      std::ranges::any_of(controllers, [](const Json& entry) { return !entry.contains("error"); });
  const Json overview = has_answer ? Json::parse(client.send_request("GET", "/v1/overview")) : Json();
  return {{"overview", overview}, {"leader", leader}, {"controllers", controllers}};
}

void print_cell_status(const Json& status) {
  if (status.contains("error")) {
    fmt::print("no status: {}\n", status.at("error").get<std::string>());
  }
  if (!status.at("overview").is_null()) {
    print_verdict(status.at("overview"));
  }
  if (!status.at("leader").is_null()) {
    print_pool(status.at("leader"), status.at("overview"));
  }
  std::ranges::for_each(status.at("controllers"), print_controller);
}

// A cell without an overview counts as failing.
std::string find_worst_verdict(const Json& cells) {
  for (const char* verdict : {"failing", "degraded"}) {
    if (std::ranges::any_of(cells, [verdict](const Json& cell) {
          return cell.at("overview").is_null() || cell.at("overview").at("verdict") == verdict;
        })) {
      return verdict;
    }
  }
  return "healthy";
}

void print_deployment_status(std::map<CellId, std::future<Json>> results, bool prints_json) {
  Json cells = Json::array();
  std::vector<std::uint32_t> leaderless_cells;
  std::uint64_t stream_count = 0;
  for (auto& [id, result] : results) {
    Json cell{{"cell", id}, {"overview", nullptr}, {"leader", nullptr}, {"controllers", Json::array()}};
    try {
      cell.update(result.get());
    } catch (const std::runtime_error& error) {
      cell["error"] = error.what();
    }
    if (cell.at("leader").is_null()) {
      leaderless_cells.push_back(to_integer(id));
    } else {
      stream_count += cell.at("leader").at("stream_count").get<std::uint64_t>();
    }
    cells.push_back(std::move(cell));
  }
  if (prints_json) {
    fmt::print("{}\n", Json{{"verdict", find_worst_verdict(cells)}, {"cells", cells}}.dump(2));
  } else {
    fmt::print("deployment: {}; {} of {} cells have a leader, and these have {} streams\n",
               find_worst_verdict(cells), cells.size() - leaderless_cells.size(), cells.size(), stream_count);
    for (const Json& cell : cells) {
      fmt::print("\ncell {}\n", cell.at("cell").dump());
      print_cell_status(cell);
    }
  }
  if (!leaderless_cells.empty()) {
    throw std::runtime_error(fmt::format("no controller of cell {} reports that it is the leader",
                                         fmt::join(leaderless_cells, ", ")));
  }
}

void print_status(const AdminFlags& flags) {
  std::map<CellId, std::future<Json>> results = start_for_cells(flags, fetch_cell_status);
  if (results.size() > 1) {
    print_deployment_status(std::move(results), flags.prints_json);
    return;
  }
  const Json status = results.begin()->second.get();
  if (flags.prints_json) {
    fmt::print("{}\n", status.dump(2));
  } else {
    print_cell_status(status);
  }
  if (status.at("leader").is_null()) {
    throw std::runtime_error("no controller reports that it is the leader");
  }
}

void add_status_command(CLI::App& app) {
  const auto flags = std::make_shared<AdminFlags>();
  CLI::App& command = *app.add_subcommand("status", "Summarize each cell; exits with 1 if one has no leader");
  add_admin_flags(command, *flags);
  command.callback([flags] {
    std::future<void> check = start_configuration_check(*flags);
    print_status(*flags);
    check.get();
  });
}

const CommandRegistration kRegistration("status", add_status_command);

}  // namespace
}  // namespace privacy_relay
