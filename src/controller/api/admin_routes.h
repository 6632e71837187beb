#pragma once

#include <optional>

#include "controller/controller.h"
#include "foundation/http/http_server.h"

namespace privacy_relay::controller {

// Returns the error response unless the request carries an admin token.
[[nodiscard]] std::optional<HttpResponse> find_admin_denial(const Authorizer& authorizer,
                                                            const HttpRequest& request);

// Adds the status and override routes of docs/openapi.yaml. All arguments must outlive the server's loop.
void add_admin_routes(HttpServer& server, Controller& controller, const Authorizer& authorizer);

// The parameters of GET /v1/streams.
struct StreamPage {
  std::uint64_t after = 0;
  std::uint64_t limit = 0;
};
// Throws RequestError.
[[nodiscard]] StreamPage parse_stream_page(const HttpRequest& request);

}  // namespace privacy_relay::controller
