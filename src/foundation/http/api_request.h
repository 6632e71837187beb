// Checks of a request to a JSON API. Each throws RequestError, which HttpServer turns into the response.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <stdexcept>

#include "foundation/http/http_server.h"
#include "foundation/security/authorizer.h"

namespace privacy_relay {

// A handler may throw it until it has executed anything.
struct RequestError : std::runtime_error {
  RequestError(int http_status, const std::string& description, const char* cause_name = nullptr)
      : std::runtime_error(description), status(http_status), cause(cause_name) {}

  [[nodiscard]] HttpResponse make_response() const;

  int status;
  const char* cause;  // Null, or a literal by which programs tell refusals apart.
};

[[nodiscard]] CreatorId parse_creator(std::string_view text);
void check_query_parameters(const HttpRequest& request, std::initializer_list<std::string_view> names);
// Requires that the bearer token permits one of `actions`. The error describes the denial of the first.
void authorize_request(const Authorizer& authorizer, const HttpRequest& request,
                       std::initializer_list<Action> actions, CreatorId creator);
// Like authorize_request(), for the path parameter {creator}, which it returns.
[[nodiscard]] CreatorId authorize_creator(const Authorizer& authorizer, const HttpRequest& request,
                                          std::initializer_list<Action> actions);

// Returns the query parameter `name`, which is RFC 3339 or whole Unix seconds, as the time since 1970.
[[nodiscard]] std::optional<Duration> parse_time_parameter(const HttpRequest& request,
                                                           const std::string& name);
// Returns RFC 3339 in UTC, with milliseconds.
[[nodiscard]] std::string format_unix_time(Duration time);

[[nodiscard]] std::string encode_path_segment(const std::string& text);
// Returns `path` with the encoded query.
[[nodiscard]] std::string format_target(const std::string& path,
                                        const std::map<std::string, std::string>& parameters);

// Invalid UTF-8 is replaced.
[[nodiscard]] HttpResponse make_json_response(const nlohmann::ordered_json& body, int status = 200);

}  // namespace privacy_relay
