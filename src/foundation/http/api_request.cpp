#include "foundation/http/api_request.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "foundation/security/tokens.h"

namespace privacy_relay {

HttpResponse RequestError::make_response() const {
  return cause == nullptr ? make_error_response(status, what())
                          : make_json_response({{"error", what()}, {"cause", cause}}, status);
}

CreatorId parse_creator(std::string_view text) {
  const std::optional<CreatorId> creator = parse_creator_id(text);
  if (!creator) {
    throw RequestError(400, "the creator ID must be a decimal integer below 2^63");
  }
  return *creator;
}

void check_query_parameters(const HttpRequest& request, std::initializer_list<std::string_view> names) {
  if (const std::optional<std::string> error = request.find_unsupported_parameter(names)) {
    throw RequestError(400, *error);
  }
}

void authorize_request(const Authorizer& authorizer, const HttpRequest& request,
                       std::initializer_list<Action> actions, CreatorId creator) {
  const std::string token = request.get_bearer_token();
  if (token.empty()) {
    throw RequestError(401, "the header 'Authorization: Bearer <token>' is missing");
  }
  std::optional<std::string> first_denial;
  for (const Action action : actions) {
    const std::optional<std::string> denial = authorizer.find_denial(token, action, creator);
    if (!denial) {
      return;
    }
    first_denial = first_denial && !identifies_client(denial) ? first_denial : denial;
  }
  throw RequestError(403, first_denial.value_or(""));
}

CreatorId authorize_creator(const Authorizer& authorizer, const HttpRequest& request,
                            std::initializer_list<Action> actions) {
  const CreatorId creator = parse_creator(request.path_parameters.at("creator"));
  authorize_request(authorizer, request, actions, creator);
  return creator;
}

std::optional<Duration> parse_time_parameter(const HttpRequest& request, const std::string& name) {
  const auto parameter = request.query_parameters.find(name);
  if (parameter == request.query_parameters.end()) {
    return std::nullopt;
  }
  // An offset's "+" that the client has not escaped arrives as a space.
  std::string text = parameter->second;
  std::ranges::replace(text, ' ', '+');
  absl::Time time;
  if ((!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) &&
       !absl::ParseTime("%s", text, &time, nullptr)) ||
      time <= absl::UnixEpoch() || time > absl::FromUnixSeconds(UINT32_MAX)) {
    throw RequestError(400, fmt::format("{} must be RFC 3339, such as 2030-01-31T20:15:00Z, or whole Unix "
                                        "seconds, between 1970 and 2106",
                                        name));
  }
  return std::chrono::nanoseconds(absl::ToUnixNanos(time));
}

std::string format_unix_time(Duration time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixNanos(time / 1ns), absl::UTCTimeZone());
}

std::string encode_path_segment(const std::string& text) {
  std::string encoded;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    encoded += absl::ascii_isalnum(byte) || byte == '-' || byte == '_' ? std::string(1, character)
                                                                       : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

std::string format_target(const std::string& path, const std::map<std::string, std::string>& parameters) {
  std::string target = path;
  char separator = '?';
  for (const auto& [name, value] : parameters) {
    target += std::exchange(separator, '&') + encode_path_segment(name) + '=' + encode_path_segment(value);
  }
  return target;
}

HttpResponse make_json_response(const nlohmann::ordered_json& body, int status) {
  return {.status = status,
          .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n",
          .headers = {{"cache-control", "no-store"}}};
}

}  // namespace privacy_relay
