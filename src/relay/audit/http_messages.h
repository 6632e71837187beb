// Protobuf messages as HTTP bodies.
#pragma once

#include <google/protobuf/message_lite.h>

#include <optional>

#include "foundation/http/http_client.h"
#include "foundation/http/http_server.h"
#include "foundation/security/keys.h"

namespace privacy_relay::audit {

inline constexpr const char* kContentType = "application/x-protobuf";
// On a controller.
inline constexpr const char* kSealsPath = "/audit/seals";
inline constexpr Duration kSealPeriod = 2s;  // Between two requests of a relay.
inline constexpr const char* kRelaysPath = "/audit/relays";
// On a relay.
inline constexpr const char* kBlocksPath = "/audit/blocks";
inline constexpr const char* kHandoverPath = "/audit/handover";
inline constexpr const char* kQueryPath = "/audit/query";

// It leaves room for the fields that frame a list.
inline constexpr std::size_t kMaxMessageBodyBytes = kMaxHttpRequestBodyBytes - 1024;

// The longest period that one query to a relay may cover.
inline constexpr Duration kMaxQueryPeriod = 20s;

[[nodiscard]] inline HttpCall make_call(const std::string& address, const char* path,
                                        const google::protobuf::MessageLite& message, Duration timeout) {
  return {.method = "POST",
          .address = address,
          .target = path,
          .body = message.SerializeAsString(),
          .headers = {{"content-type", kContentType}},
          .timeout = timeout};
}

[[nodiscard]] inline HttpResponse make_response(const google::protobuf::MessageLite& message) {
  return {.body = message.SerializeAsString(), .content_type = kContentType};
}

[[nodiscard]] inline bool parse_response(const HttpResult& result, google::protobuf::MessageLite& message) {
  return result.response.status == 200 && message.ParseFromString(result.response.body);
}

// Parses the body into `message`. Returns the response to a request from another role or with another body.
[[nodiscard]] inline std::optional<HttpResponse> find_refusal(const HttpRequest& request, Role expected_role,
                                                              google::protobuf::MessageLite& message) {
  // A controller has the admin token key, and queries the log for backends.
  if (request.peer_role != expected_role &&
      (expected_role != Role::kAdmin || request.peer_role != Role::kController)) {
    return make_error_response(
        403, "this endpoint requires the " + std::string(get_role_name(expected_role)) + " certificate");
  }
  if (!message.ParseFromString(request.body)) {
    return make_error_response(400, "the body is not a " + message.GetTypeName() + " message");
  }
  return std::nullopt;
}

}  // namespace privacy_relay::audit
