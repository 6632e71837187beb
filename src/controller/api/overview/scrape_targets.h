// Prometheus's HTTP service discovery of a cell's nodes.
#pragma once

#include "controller/controller.h"
#include "foundation/config/config.h"
#include "foundation/http/http_server.h"

namespace privacy_relay::controller::overview {

// Like /metrics, the route needs no credentials. The arguments must outlive `server`'s requests.
void add_scrape_target_route(HttpServer& server, const Controller& controller, const Config& config);

}  // namespace privacy_relay::controller::overview
