#include "controller/api/admin_routes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "controller/api/override_kinds.h"
#include "controller/frontend/cell_router.h"
#include "controller/overrides.h"
#include "controller/registry/registry.h"
#include "foundation/http/api_request.h"
#include "foundation/security/tokens.h"

namespace privacy_relay::controller {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::uint64_t kDefaultStreamLimit = 1000;
constexpr std::uint64_t kMaxStreamLimit = 5000;

HttpResponse describe_status(Controller& controller, const HttpRequest& /*request*/) {
  const ControllerStatus status = controller.get_status();
  const registry::RegistryStatus registry = controller.get_registry().get_status();
  return make_json_response({{"is_leader", status.is_leader},
                             {"term", status.term},
                             {"cell", controller.get_cell_router().get_own_cell()},
                             {"cell_ids", controller.get_cell_router().get_cell_ids()},
                             {"store_error", status.store_error},
                             {"is_admitting", status.is_admitting},
                             {"healthy_worker_count", status.healthy_worker_count},
                             {"quarantined_worker_count", status.quarantined_worker_count},
                             {"worker_count", status.worker_count},
                             {"ready_relay_count", status.count_reporting_ready_relays()},
                             {"relay_count", status.relay_count},
                             {"stream_count", status.stream_count},
                             {"shed_stream_count", status.shed_stream_count},
                             {"capacity", status.capacity},
                             {"admission_limit", status.admission_limit},
                             {"admitted_load", status.admitted_load},
                             {"registry",
                              {{"is_ready", registry.is_ready},
                               {"alarm", registry.alarm},
                               {"waits", registry.waits},
                               {"revision", std::to_string(registry.revision)},
                               {"leased_relay_count", registry.leased_relay_count}}}});
}

HttpResponse describe_workers(Controller& controller, const HttpRequest& /*request*/) {
  Json workers = Json::array();
  for (const WorkerSummary& worker : controller.list_workers()) {
    workers.push_back(
        {{"name", worker.hello.name()},
         {"state", absl::AsciiStrToLower(absl::StripPrefix(wire::WorkerState_Name(worker.state), "WORKER_"))},
         {"address", worker.hello.address()},
         {"failure_domain", worker.hello.failure_domain()},
         {"slot_count", worker.hello.slot_count()},
         {"capacity", worker.capacity},
         {"quarantine_count", worker.quarantine_count},
         {"quarantine_cause", worker.quarantine_cause}});
  }
  return make_json_response({{"workers", std::move(workers)}});
}

HttpResponse describe_relays(Controller& controller, const HttpRequest& /*request*/) {
  Json relays = Json::array();
  for (const RelaySummary& relay : controller.list_relays()) {
    relays.push_back({{"node_name", relay.endpoint.node_name()},
                      {"address", relay.endpoint.address()},
                      {"failure_domain", relay.endpoint.failure_domain()},
                      {"is_ready", relay.is_ready},
                      {"is_draining", relay.is_draining},
                      {"is_ejected", relay.load.is_ejected()},
                      {"canary_delay_ms", relay.load.canary_delay().p95_microseconds() / 1e3},
                      {"primary_stream_count", relay.primary_stream_count},
                      {"standby_stream_count", relay.standby_stream_count},
                      {"subscriber_count", relay.load.subscriber_count()},
                      {"verified_frame_count", relay.load.verified_frame_count()},
                      {"black_frame_count", relay.load.black_frame_count()},
                      {"p50_delay_ms", relay.load.p50_delay_microseconds() / 1e3},
                      {"p99_delay_ms", relay.load.p99_delay_microseconds() / 1e3}});
  }
  return make_json_response({{"relays", std::move(relays)}});
}

// Leaves `value` unchanged if the parameter is absent. Returns false if it is not an unsigned integer.
bool parse_query_integer(const HttpRequest& request, const std::string& name, std::uint64_t& value) {
  const auto entry = request.query_parameters.find(name);
  return entry == request.query_parameters.end() || absl::SimpleAtoi(entry->second, &value);
}

HttpResponse describe_streams(Controller& controller, const HttpRequest& request) {
  const auto [after, limit] = parse_stream_page(request);
  if (!controller.get_status().is_leader) {
    return make_error_response(421, "only the admission leader knows the streams; ask another controller");
  }
  Json streams = Json::array();
  for (const StreamSummary& stream : controller.list_streams(StreamId{after}, limit)) {
    const wire::Placement& placement = stream.assignment.placement();
    streams.push_back(
        {{"stream_id", std::to_string(placement.stream_id())},
         {"creator_id", std::to_string(placement.creator_id())},
         {"primary", placement.primary().node_name()},
         {"standby", placement.has_standby() ? Json(placement.standby().node_name()) : Json()},
         {"frames_per_second", stream.assignment.frames_per_second()},
         {"bytes_per_second", stream.assignment.bytes_per_second()},
         {"is_active", stream.is_active},
         {"is_shed", stream.is_shed},
         {"is_forced_black", controller.get_overrides().contains(wire::OVERRIDE_CREATOR_BLACK,
                                                                 std::to_string(placement.creator_id()))}});
  }
  const Json next_after = streams.size() == limit ? streams.back()["stream_id"] : Json();
  return make_json_response({{"streams", std::move(streams)}, {"next_after", next_after}});
}

HttpResponse describe_overrides(Controller& controller) {
  const std::optional<FaceVersion> version = controller.get_overrides().get_version();
  if (!version) {
    return make_error_response(503, "this controller has not read the overrides from the store yet");
  }
  Json overrides = Json::array();
  std::map<std::string, std::string> fingerprints;
  for (const auto& [kind, target] : controller.get_overrides().get_entries()) {
    for (const OverrideResource& resource : kOverrideResources) {
      if (resource.kind == kind) {
        overrides.push_back({{"kind", resource.name}, {"target", target}});
        fingerprints[fmt::format("{} {}", resource.name, target)] =
            std::to_string(controller.get_overrides().get_fingerprint({kind, target}));
      }
    }
  }
  return make_json_response({{"overrides", std::move(overrides)},
                             {"version", std::to_string(to_integer(*version))},
                             {"fingerprints", fingerprints},
                             {"is_complete", controller.get_registry().has_relay_overrides()}});
}

// An override of a misspelled name would otherwise appear to succeed.
bool is_known_node(const Controller& controller, wire::OverrideKind kind, const std::string& name) {
  if (kind == wire::OVERRIDE_RELAY_DRAIN) {
    const std::vector<RelaySummary> relays = controller.list_relays();
    return std::any_of(relays.begin(), relays.end(),
                       [&name](const RelaySummary& relay) { return relay.endpoint.node_name() == name; });
  }
  const std::vector<WorkerSummary> workers = controller.list_workers();
  return std::any_of(workers.begin(), workers.end(),
                     [&name](const WorkerSummary& worker) { return worker.hello.name() == name; });
}

void change_override(Controller& controller, const OverrideResource& resource, const HttpRequest& request,
                     const HttpReply& reply) {
  const bool is_present = request.method == "PUT";
  if (const std::optional<std::string> error =
          is_present ? request.find_unsupported_parameter({"expected_version", "override_id"})
                     : request.find_unsupported_parameter({"expected_version"})) {
    reply(make_error_response(400, *error));
    return;
  }
  // The request may have waited in a paused controller while the override was removed and set again.
  if (!is_present && !request.query_parameters.contains("expected_version")) {
    reply(make_error_response(
        428, "nothing was removed; pass the version in GET /v1/overrides as expected_version"));
    return;
  }
  std::string target = request.path_parameters.at("target");
  if (resource.kind == wire::OVERRIDE_CREATOR_BLACK) {
    const std::optional<CreatorId> creator = parse_creator_id(target);
    if (!creator) {
      reply(make_error_response(400, "the creator ID must be a decimal integer below 2^63"));
      return;
    }
    target = std::to_string(to_integer(*creator));
  } else if (is_present && !is_known_node(controller, resource.kind, target)) {
    const std::string error =
        fmt::format("none of the connected {} is named {}", resource.collection, target);
    reply(controller.has_complete_membership()
              ? make_error_response(404, error)
              : make_error_response(503, error + ", but this controller may not have heard from every node"));
    return;
  }
  Json body{{"kind", resource.name}, {"target", target}};
  Overrides::Change change{.entry = {resource.kind, target}, .is_present = is_present};
  std::uint64_t expected_version = 0;
  std::uint64_t override_id = 0;
  if (!parse_query_integer(request, "expected_version", expected_version) ||
      !parse_query_integer(request, "override_id", override_id)) {
    reply(make_error_response(400, "expected_version and override_id must be decimal integers below 2^64"));
    return;
  }
  if (request.query_parameters.contains("expected_version")) {
    change.expected_version = FaceVersion{expected_version};
  }
  if (override_id != 0) {
    change.direct_id = override_id;
  }
  controller.get_overrides().apply_change(std::move(change), [body, reply](Overrides::Result result) mutable {
    const Overrides::Outcome outcome = result.outcome;
    if (outcome == Overrides::Outcome::kStored) {
      body["is_set"] = result.is_set;
      if (result.undo_version) {
        body["undo_version"] = std::to_string(to_integer(*result.undo_version));
      }
      const HttpResponse response = make_json_response(body);
      spdlog::info("changed an override: {}", response.body);
      reply(response);
    } else if (outcome == Overrides::Outcome::kTooManyEntries) {
      reply(make_error_response(409,
                                fmt::format("at most {} overrides can be set", Overrides::kMaxEntryCount)));
    } else if (outcome == Overrides::Outcome::kAmbiguousId) {
      reply(
          make_error_response(409,
                              "the override is not set: this override_id was used before the upgrade of the "
                              "controllers had ended; to set it, use a new override_id"));
    } else if (outcome == Overrides::Outcome::kConflict) {
      reply(make_error_response(412, "the overrides have changed since expected_version"));
    } else {
      reply(make_error_response(
          503, "the store or a relay has not confirmed the change, which may still apply; retry"));
    }
  });
}

}  // namespace

StreamPage parse_stream_page(const HttpRequest& request) {
  StreamPage page{.limit = kDefaultStreamLimit};
  if (!parse_query_integer(request, "after", page.after)) {
    throw RequestError(400, "after must be a stream ID");
  }
  if (!parse_query_integer(request, "limit", page.limit) || page.limit == 0 || page.limit > kMaxStreamLimit) {
    throw RequestError(400, fmt::format("limit must be an integer from 1 to {}", kMaxStreamLimit));
  }
  return page;
}

std::optional<HttpResponse> find_admin_denial(const Authorizer& authorizer, const HttpRequest& request) {
  if (request.get_bearer_token().empty()) {
    return make_error_response(401, "the header 'Authorization: Bearer <token>' is missing");
  }
  const auto denial = authorizer.find_denial(request.get_bearer_token(), Action::kAdmin, CreatorId{});
  return denial ? std::optional(make_error_response(403, *denial)) : std::nullopt;
}

void add_admin_routes(HttpServer& server, Controller& controller, const Authorizer& authorizer) {
  using Describe = HttpResponse (*)(Controller&, const HttpRequest&);
  const auto add_view = [&](const std::string& path, Describe describe) {
    server.add_route("GET", path, [&controller, &authorizer, describe](const HttpRequest& request) {
      const std::optional<HttpResponse> denial = find_admin_denial(authorizer, request);
      return denial ? *denial : describe(controller, request);
    });
  };
  add_view("/v1/status", describe_status);
  add_view("/v1/workers", describe_workers);
  add_view("/v1/relays", describe_relays);
  add_view("/v1/streams", describe_streams);
  server.add_deferred_route(
      "GET", "/v1/overrides", [&controller, &authorizer](const HttpRequest& request, const HttpReply& reply) {
        const bool must_be_complete = request.query_parameters.contains("complete");
        if (const std::optional<HttpResponse> denial = find_admin_denial(authorizer, request)) {
          reply(*denial);
        } else if (!must_be_complete && !request.query_parameters.contains("linearizable")) {
          reply(describe_overrides(controller));
        } else {
          controller.get_overrides().synchronize_entries(
              must_be_complete, [&controller, reply](const std::string& error) {
                reply(error.empty() ? describe_overrides(controller) : make_error_response(503, error));
              });
        }
      });
  server.add_route("DELETE", "/v1/lost-relays", [&controller, &authorizer](const HttpRequest& request) {
    if (const std::optional<HttpResponse> denial = find_admin_denial(authorizer, request)) {
      return *denial;
    }
    return controller.get_registry().forget_lost_relays()
               ? HttpResponse{.body = "{}\n"}
               : make_error_response(409, "an admitted relay still answers, or the store has not been read");
  });

  for (const OverrideResource& resource : kOverrideResources) {
    for (const char* method : {"PUT", "DELETE"}) {
      server.add_deferred_route(
          method, fmt::format("/v1/{}/{{target}}/{}", resource.collection, resource.action),
          [&controller, &authorizer, &resource](const HttpRequest& request, const HttpReply& reply) {
            if (const std::optional<HttpResponse> denial = find_admin_denial(authorizer, request)) {
              reply(*denial);
            } else {
              change_override(controller, resource, request, reply);
            }
          });
    }
  }
}

}  // namespace privacy_relay::controller
