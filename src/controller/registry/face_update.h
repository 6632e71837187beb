// A write to a creator's face through the HTTP API. docs/design/registry.md describes its redirects and
// retries.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "controller/registry/registry.h"
#include "foundation/http/api_request.h"

namespace privacy_relay::registry {

struct FaceUpdate {
  FaceWrite write;
  bool has_expected_version = false;
  std::string path;
  std::map<std::string, std::string> redirect_parameters;  // Apart from expected_version.
  // If set, it computes write.reference from the reference that the write replaces, and write.operation must
  // describe the request. It may throw RequestError.
  std::function<std::string(const std::string& current)> derive_reference;
  // If set, it is the answer, also to a retry, once a derived reference that changes nothing is acknowledged.
  std::optional<RequestError> no_effect_error;
  bool redirects_on_conflict = false;  // Otherwise a conflict gets 409.
};

// Reads expected_version, stale_conflict and request_id. Throws RequestError.
[[nodiscard]] FaceUpdate parse_face_update(const HttpRequest& request, CreatorId creator, Runtime& runtime);
// Returns the parameter request_id, or a random one. Throws RequestError.
[[nodiscard]] std::string get_request_id(const HttpRequest& request, Runtime& runtime);
// Throws RequestError unless the query parameter is absent, "true" or "false".
[[nodiscard]] bool parse_flag(const HttpRequest& request, const std::string& name);
// A request ID or a guest ID. It needs no escaping in a Location header.
[[nodiscard]] bool is_valid_identifier(std::string_view text, std::size_t max_bytes);

void execute_update(Registry& registry, FaceUpdate update, const HttpReply& reply);

[[nodiscard]] nlohmann::ordered_json describe_version(CreatorId creator, FaceVersion version);
[[nodiscard]] HttpResponse make_result_response(CreatorId creator, const FaceResult& result);

}  // namespace privacy_relay::registry
