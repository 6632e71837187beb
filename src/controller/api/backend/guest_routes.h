#pragma once

#include "controller/registry/face_routes.h"

namespace privacy_relay::controller {

// Adds /v1/faces/{creator}/guests. All arguments must outlive the server's loop.
void add_guest_routes(HttpServer& server, Runtime& runtime, registry::Registry& registry,
                      const Authorizer& authorizer);

// For add_face_routes(), so that a creator's new photographs keep the guests.
[[nodiscard]] registry::ReferenceMerge create_guest_merge(const Runtime& runtime);

}  // namespace privacy_relay::controller
