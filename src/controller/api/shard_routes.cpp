#include "controller/api/shard_routes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <random>

#include "client/api/failover_http_client.h"
#include "client/api/shard_json.h"
#include "controller/shards/shard_service.h"
#include "foundation/http/api_request.h"

namespace privacy_relay::controller {
namespace {

constexpr const char* kTransferPath = "/v1/shards/transfer";
constexpr const char* kTransferContentType = "application/octet-stream";
// Shards may be frozen meanwhile. The target elects another leader within about this time.
constexpr Duration kTransferTimeout = 3s;

// Answers with the table, once `result` has made it current.
FaceResultCallback create_responder(Controller& controller, HttpReply reply) {
  return [&controller, reply = std::move(reply)](const FaceResult& result) {
    const ShardTable* table = controller.get_registry().find_shard_table();
    if (result.status != FaceStatus::kOk || table == nullptr) {
      reply(make_error_response(result.status == FaceStatus::kInvalid ? 409 : 503, result.error));
      return;
    }
    reply(make_json_response(encode_shard_table(*table)));
  };
}

void check_cell(Controller& controller, const HttpRequest& request) {
  check_query_parameters(request, {"cell"});
  const std::string cell = std::to_string(to_integer(controller.get_registry().get_cell()));
  if (const auto expected = request.query_parameters.find("cell");
      expected != request.query_parameters.end() && expected->second != cell) {
    throw RequestError(409, "the controller at that address belongs to cell " + cell);
  }
}

ShardChange parse_hints(const nlohmann::json& body) {
  return [hints = parse_shard_map(body)](ShardTable& table, wire::OverrideList&) {
    table.merge_hints(hints);
    return std::string();
  };
}

std::string describe_unknown_cell(CellId cell) {
  return fmt::format(
      "the controller's configuration has no other cell {}; add it, and send SIGHUP to the controllers",
      to_integer(cell));
}

ShardChange parse_move(const nlohmann::json& body, const CellDirectory& get_addresses, CellId own_cell) {
  const CellId target{parse_index(body, "target_cell", kMaxCellCount)};
  if (target == own_cell || get_addresses(target).empty()) {
    throw std::invalid_argument(describe_unknown_cell(target));
  }
  std::vector<ShardId> shards;
  for (const std::uint32_t index : parse_indices(body, "shards", kShardCount)) {
    shards.push_back(ShardId{index});
  }
  std::random_device device;
  return create_move_start(target, std::move(shards),
                           std::uniform_int_distribution<std::uint64_t>(1)(device));
}

HttpResponse describe_move(Controller& controller) {
  if (!controller.is_leader()) {
    return make_error_response(503, "only the leader knows the progress; ask another controller");
  }
  const MoveProgress progress = controller.get_shard_service().get_progress().value_or(MoveProgress());
  return make_json_response({{"copied_record_count", progress.copied_record_count}, {"wait", progress.wait}});
}

}  // namespace

ShardTransport create_shard_transport(EventLoop& loop, CellDirectory get_addresses) {
  return [&loop, client = std::make_shared<HttpClient>(loop, Role::kController),
          get_addresses = std::move(get_addresses)](CellId cell, std::size_t controller_index,
                                                    std::string body, const auto& on_result) {
    const std::vector<std::string> addresses = get_addresses(cell);
    if (addresses.empty()) {
      loop.post([on_result, cell] { on_result(describe_unknown_cell(cell), {}); });
      return;
    }
    client->send({.method = "POST",
                  .address = addresses[controller_index % addresses.size()],
                  .target = kTransferPath,
                  .body = std::move(body),
                  .headers = {{"content-type", kTransferContentType}},
                  .timeout = kTransferTimeout},
                 [on_result](const HttpResult& result) {
                   on_result(result.response.status == 200 ? "" : describe_http_error(result),
                             result.response.body);
                 });
  };
}

void add_shard_routes(HttpServer& server, Controller& controller, const Authorizer& authorizer,
                      CellDirectory get_addresses) {
  const auto add_route = [&](const char* method, const char* path,
                             const std::function<ShardChange(const nlohmann::json&)>& parse_change) {
    server.add_deferred_route(
        method, path, [&controller, &authorizer, parse_change](const HttpRequest& request, HttpReply reply) {
          authorize_request(authorizer, request, {Action::kAdmin}, CreatorId{});
          check_cell(controller, request);
          ShardChange change;
          try {
            change =
                parse_change ? parse_change(nlohmann::json::parse(request.body, nullptr, false)) : nullptr;
          } catch (const std::invalid_argument& error) {
            throw RequestError(400, error.what());
          }
          // A change must not be refused because of an outdated table.
          controller.get_registry().read_face(
              kOverridesRecordId,
              [&controller, change,
               respond = create_responder(controller, std::move(reply))](const FaceResult& result) {
                if (change && result.status == FaceStatus::kOk) {
                  update_shard_table(controller.get_registry(), change, respond);
                } else {
                  respond(result);
                }
              });
        });
  };
  add_route("GET", "/v1/shards", nullptr);
  add_route("POST", "/v1/shards/hints", parse_hints);
  add_route("POST", "/v1/shards/move",
            [&controller, get_addresses = std::move(get_addresses)](const auto& body) {
              return parse_move(body, get_addresses, controller.get_registry().get_cell());
            });
  add_route("DELETE", "/v1/shards/move", [](const auto&) { return create_move_cancellation(); });
  server.add_route("GET", "/v1/shards/move", [&controller, &authorizer](const HttpRequest& request) {
    authorize_request(authorizer, request, {Action::kAdmin}, CreatorId{});
    check_cell(controller, request);
    return describe_move(controller);
  });
  server.add_deferred_route(
      "POST", kTransferPath, [&controller](const HttpRequest& request, const HttpReply& reply) {
        if (!controller.get_shard_service().handle_transfer(request.body, [reply](std::string body) {
              reply({.body = std::move(body), .content_type = kTransferContentType});
            })) {
          reply(make_error_response(403, "the body is not encrypted with this cell's face key"));
        }
      });
}

}  // namespace privacy_relay::controller
