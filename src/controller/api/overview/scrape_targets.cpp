#include "controller/api/overview/scrape_targets.h"

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "foundation/http/api_request.h"

namespace privacy_relay::controller::overview {
namespace {

nlohmann::ordered_json list_targets(const Controller& controller, const Config& config) {
  std::map<std::string, std::set<std::string>> addresses_by_role;
  for (const ControllerAddresses& addresses : config.controllers) {
    addresses_by_role["controller"].insert(addresses.http_address);
  }
  for (const StoreAddresses& addresses : config.stores) {
    addresses_by_role["store"].insert(addresses.http_address);
  }
  addresses_by_role["enroller"].insert(config.enroller_addresses.begin(), config.enroller_addresses.end());
  for (const RelaySummary& relay : controller.list_relays()) {
    addresses_by_role["relay"].insert(relay.http_address);
  }
  for (const WorkerSummary& worker : controller.list_workers()) {
    addresses_by_role["worker"].insert(worker.hello.http_address());
  }
  nlohmann::ordered_json groups = nlohmann::ordered_json::array();
  for (auto& [role, addresses] : addresses_by_role) {
    addresses.erase("");  // A third-party worker may have no HTTP server.
    groups.push_back({{"targets", addresses}, {"labels", {{"role", role}}}});
    // Enrollers serve every cell.
    if (role != "enroller") {
      groups.back()["labels"]["cell"] = std::to_string(to_integer(config.cell));
    }
  }
  return groups;
}

}  // namespace

void add_scrape_target_route(HttpServer& server, const Controller& controller, const Config& config) {
  server.add_route("GET", "/v1/scrape-targets", [&controller, &config](const HttpRequest& /*request*/) {
    return make_json_response(list_targets(controller, config));
  });
}

}  // namespace privacy_relay::controller::overview
