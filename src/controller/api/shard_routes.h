#pragma once

#include "controller/controller.h"
#include "foundation/http/http_server.h"

namespace privacy_relay::controller {

// Adds the routes below /v1/shards. The arguments must outlive `server`'s handlers.
void add_shard_routes(HttpServer& server, Controller& controller, const Authorizer& authorizer);

}  // namespace privacy_relay::controller
