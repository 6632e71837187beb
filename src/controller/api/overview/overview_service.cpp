#include "controller/api/overview/overview_service.h"

#include <fmt/format.h>

#include "controller/api/admin_routes.h"
#include "controller/api/overview/overview_json.h"
#include "controller/api/overview/scrape_targets.h"
#include "controller/registry/registry.h"

namespace privacy_relay::controller::overview {
namespace {

constexpr Duration kSamplePeriod = 1s;

}  // namespace

OverviewService::OverviewService(EventLoop& loop, HttpServer& server, Controller& controller,
                                 store::Store& store, const Config& config, std::size_t controller_index,
                                 const TokenAuthority& authority, const Metrics& metrics)
    : loop_(loop),
      server_(server),
      controller_(controller),
      controller_index_(controller_index),
      authority_(authority),
      controller_monitor_(loop, config, controller_index, authority),
      store_monitor_(loop, store, config.stores, fmt::format("probe/{}", controller_index), metrics),
      roster_(store),
      missing_node_gauge_(metrics.add_gauge(
          "missing_nodes", "Relays and workers that have left without a drain, on the leader.")),
      sample_timer_(loop, kSamplePeriod, [this] { sample_nodes(); }) {
  controller_.set_departure_observer([this](const std::string& role, const std::string& name) {
    roster_.record_departure({role, name}, loop_.now());
  });
  add_scrape_target_route(server, controller, config);
  add_leader_route("GET", "/v1/overview", [this](const HttpRequest& request, const HttpReply& reply) {
    const auto search = request.query_parameters.find("search");
    reply(
        {.body = format_overview(get_view(search == request.query_parameters.end() ? "" : search->second))});
  });
  add_leader_route(
      "DELETE", "/v1/missing-nodes/{role}/{name}",
      [this](const HttpRequest& request, const HttpReply& reply) {
        roster_.forget_node(
            {request.path_parameters.at("role"), request.path_parameters.at("name")},
            [reply](bool is_stored) {
              reply(is_stored ? HttpResponse{.body = "{}\n"}
                              : make_error_response(503, "no leading controller has stored the change"));
            });
      });
}

OverviewService::~OverviewService() {
  controller_.set_departure_observer({});
}

void OverviewService::add_leader_route(const std::string& method, const std::string& pattern,
                                       HttpServer::DeferredHandler handler) {
  server_.add_deferred_route(
      method, pattern,
      [this, handler = std::move(handler)](const HttpRequest& request, const HttpReply& reply) {
        if (const std::optional<HttpResponse> denial = find_admin_denial(authority_, request)) {
          reply(*denial);
        } else if (controller_.get_status().is_leader) {
          handler(request, reply);
        } else {
          controller_monitor_.forward_to_leader(request, reply,
                                                [handler, request, reply] { handler(request, reply); });
        }
      });
}

void OverviewService::sample_nodes() {
  for (const ControllerHealth& peer : controller_monitor_.get_controllers()) {
    controller_.observe_term(peer.term);
  }
  const std::vector<RelaySummary> relays = controller_.list_relays();
  frame_rate_meter_.add_sample(relays, loop_.now());
  missing_node_gauge_.Set(
      controller_.get_status().is_leader ? static_cast<double>(roster_.list_missing_nodes().size()) : 0);
  const std::uint64_t version = controller_.get_membership_version();
  if (std::exchange(membership_version_, version) == version) {
    roster_.advance_time(controller_.get_status().is_leader, loop_.now());
    return;
  }
  std::set<NodeName> nodes;
  for (const RelaySummary& relay : relays) {
    nodes.insert({"relay", relay.endpoint.node_name()});
  }
  for (const WorkerSummary& worker : controller_.list_workers()) {
    nodes.insert({"worker", worker.hello.name()});
  }
  roster_.update_nodes(nodes, controller_.get_status().is_leader, loop_.now());
}

ClusterView OverviewService::get_view(const std::string& stream_search) const {
  ClusterView view{.controller_index = controller_index_,
                   .status = controller_.get_status(),
                   .controllers = controller_monitor_.get_controllers(),
                   .store = store_monitor_.get_health(),
                   .relays = controller_.list_relays(),
                   .missing_nodes = roster_.list_missing_nodes(),
                   .frame_rates = frame_rate_meter_.get_rates()};
  view.streams = find_stream_rows(controller_, view.relays, stream_search);
  const registry::RegistryStatus registry = controller_.get_registry().get_status();
  ControllerHealth& own = view.controllers[controller_index_];
  own = {.http_address = own.http_address,
         .is_leader = view.status.is_leader,
         .term = view.status.term,
         .is_registry_ready = registry.is_ready,
         .registry_alarm = registry.alarm,
         .registry_waits = registry.waits};
  return view;
}

}  // namespace privacy_relay::controller::overview
