#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "api_client/admin_client.h"
#include "api_client/failover_http_client.h"
#include "cli/command.h"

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
  const char* readiness = registry.at("is_ready") ? "ready" : "not ready";
  fmt::print("controller {}: {}, term {}, registry {}\n", address,
             controller.at("is_leader") ? "leader" : "follower", controller.at("term").dump(),
             alarm.empty() ? readiness : "ALARM: " + alarm);
}

void print_pool(const Json& leader) {
  const auto get_number = [&leader](const char* key) { return leader.at(key).get<double>(); };
  fmt::print("workers:   {} healthy, {} quarantined, {} connected\n", get_number("healthy_worker_count"),
             get_number("quarantined_worker_count"), get_number("worker_count"));
  fmt::print("relays:    {} ready, {} connected\n", get_number("ready_relay_count"),
             get_number("relay_count"));
  fmt::print("streams:   {} admitted, {} shed\n", get_number("stream_count"),
             get_number("shed_stream_count"));
  fmt::print("load:      {:.0f} dispatches/s admitted, limit {:.0f}, capacity {:.0f}\n",
             get_number("admitted_load"), get_number("admission_limit"), get_number("capacity"));
  fmt::print("admission: {}\n", leader.at("is_admitting") ? "open" : "closed");
}

void print_status(const AdminFlags& flags) {
  AdminClient client(flags);
  Json controllers = Json::array();
  Json leader;
  for (std::size_t index = 0; index < client.get_config().controllers.size(); ++index) {
    const HttpResult result = client.fetch_status(index);
    Json controller{{"http_address", client.get_config().controllers[index].http_address}};
    controller.update(result.response.status == 200 ? Json::parse(result.response.body)
                                                    : Json{{"error", describe_http_error(result)}});
    if (controller.value("is_leader", false) && (leader.is_null() || controller["term"] > leader["term"])) {
      leader = controller;
    }
    controllers.push_back(std::move(controller));
  }
  if (flags.prints_json) {
    fmt::print("{}\n", Json{{"leader", leader}, {"controllers", controllers}}.dump(2));
  } else {
    std::for_each(controllers.begin(), controllers.end(), print_controller);
    if (!leader.is_null()) {
      print_pool(leader);
    }
  }
  if (leader.is_null()) {
    throw std::runtime_error("no controller reports that it is the leader");
  }
}

void add_status_command(CLI::App& app) {
  const auto flags = std::make_shared<AdminFlags>();
  CLI::App& command =
      *app.add_subcommand("status", "Summarize the cluster; exits with 1 if it has no leader");
  add_admin_flags(command, *flags);
  command.callback([flags] { print_status(*flags); });
}

const CommandRegistration kRegistration("status", add_status_command);

}  // namespace
}  // namespace privacy_relay
