#pragma once

#include <functional>

#include "foundation/http/api_request.h"
#include "protocol/codec.h"

namespace privacy_relay::events {

// Receives the requests of gateway::RefusalReporter.
inline void add_refusal_route(HttpServer& server,
                              std::function<void(CreatorId, const wire::Error&)> on_refusal) {
  server.add_route("POST", "/gateway/refusals/{creator}",
                   [on_refusal = std::move(on_refusal)](const HttpRequest& request) {
                     constexpr std::size_t kMaxDescriptionBytes = 500;
                     if (request.peer_role != Role::kGateway) {
                       throw RequestError(403, "this endpoint requires the gateway certificate");
                     }
                     on_refusal(parse_creator(request.path_parameters.at("creator")),
                                make_error(wire::UNAVAILABLE, request.body.substr(0, kMaxDescriptionBytes)));
                     return HttpResponse{.body = "{}\n"};
                   });
}

}  // namespace privacy_relay::events
