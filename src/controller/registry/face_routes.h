#pragma once

#include "controller/registry/registry.h"
#include "foundation/http/http_server.h"
#include "foundation/security/authorizer.h"

namespace privacy_relay::registry {

// Returns why a reference face of a valid size is refused, if it is.
using ReferenceCheck = std::function<std::optional<std::string>(std::string_view)>;

// Returns what to store when `replacement` is registered over `current`.
using ReferenceMerge = std::function<std::string(const std::string& current, const std::string& replacement)>;

// Adds PUT, GET and DELETE /v1/faces/{creator} and POST /v1/faces/import (docs/design/registry.md).
// `registry` and `runtime` must run on the server's thread. All arguments must outlive the server's loop.
void add_face_routes(HttpServer& server, Runtime& runtime, Registry& registry, const Authorizer& authorizer,
                     const ReferenceCheck& find_format_error, const ReferenceMerge& merge_references = {});

// For the body of POST /v1/faces/import. Throws RequestError.
[[nodiscard]] std::vector<FaceWrite> parse_import(const std::string& body, const std::string& request_id,
                                                  const ReferenceCheck& find_format_error);

}  // namespace privacy_relay::registry
