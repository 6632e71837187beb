#pragma once

#include "controller/controller.h"
#include "foundation/http/http_server.h"

namespace privacy_relay::controller {

// Returns the current HTTP addresses of a cell's controllers, or none if the configuration lacks the cell.
using CellDirectory = std::function<std::vector<std::string>(CellId)>;

// `loop` must outlive the result.
[[nodiscard]] ShardTransport create_shard_transport(EventLoop& loop, CellDirectory get_addresses);

// Adds the routes below /v1/shards. The arguments must outlive `server`'s handlers.
void add_shard_routes(HttpServer& server, Controller& controller, const Authorizer& authorizer,
                      CellDirectory get_addresses);

}  // namespace privacy_relay::controller
