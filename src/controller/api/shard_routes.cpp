#include "controller/api/shard_routes.h"

#include <nlohmann/json.hpp>

#include "client/api/shard_json.h"
#include "controller/shards/shard_writer.h"
#include "foundation/http/api_request.h"

namespace privacy_relay::controller {
namespace {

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

}  // namespace

void add_shard_routes(HttpServer& server, Controller& controller, const Authorizer& authorizer) {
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
}

}  // namespace privacy_relay::controller
