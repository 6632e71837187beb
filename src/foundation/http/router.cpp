#include "foundation/http/router.h"

#include <absl/strings/str_split.h>
#include <event2/http.h>
#include <fmt/format.h>

#include <cstdlib>
#include <optional>

#include "foundation/security/openssl_support.h"

namespace privacy_relay {
namespace {

std::string decode_component(const std::string& text, bool is_plus_a_space) {
  std::size_t size = 0;
  const Owned<char, std::free> decoded(evhttp_uridecode(text.c_str(), is_plus_a_space ? 1 : 0, &size));
  return {decoded.get(), size};
}

std::optional<std::map<std::string, std::string>> match_path(const std::vector<std::string>& pattern,
                                                             const std::vector<std::string>& path) {
  if (pattern.size() != path.size()) {
    return std::nullopt;
  }
  std::map<std::string, std::string> parameters;
  for (std::size_t index = 0; index < pattern.size(); ++index) {
    const std::string& segment = pattern[index];
    if (segment.starts_with('{') && !path[index].empty()) {
      parameters[segment.substr(1, segment.size() - 2)] = decode_component(path[index], false);
    } else if (segment != path[index]) {
      return std::nullopt;
    }
  }
  return parameters;
}

}  // namespace

void Router::add_route(const std::string& method, const std::string& pattern,
                       HttpServer::DeferredHandler handler) {
  routes_.push_back({method, absl::StrSplit(pattern, '/'), std::move(handler)});
}

void Router::dispatch(HttpRequest& request, const HttpReply& reply) const {
  const std::vector<std::string> path = absl::StrSplit(request.path, '/');
  std::vector<std::string> allowed_methods;
  for (const Route& route : routes_) {
    auto parameters = match_path(route.segments, path);
    if (!parameters) {
      continue;
    }
    if (route.method != request.method && !(route.method == "GET" && request.method == "HEAD")) {
      allowed_methods.push_back(route.method == "GET" ? "GET, HEAD" : route.method);
      continue;
    }
    request.path_parameters = std::move(*parameters);
    route.handler(request, reply);
    return;
  }
  if (allowed_methods.empty()) {
    reply(make_error_response(404, fmt::format("unknown path {}", request.path)));
    return;
  }
  HttpResponse response =
      make_error_response(405, fmt::format("{} does not support {}", request.path, request.method));
  response.headers["allow"] = fmt::format("{}", fmt::join(allowed_methods, ", "));
  reply(response);
}

std::string decode_path_segment(const std::string& segment) {
  return decode_component(segment, false);
}

std::map<std::string, std::string> parse_query(const std::string& query) {
  std::map<std::string, std::string> parameters;
  for (const auto entry : absl::StrSplit(query, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(entry, absl::MaxSplits('=', 1));
    parameters.emplace(decode_component(parts.first, true), decode_component(parts.second, true));
  }
  return parameters;
}

}  // namespace privacy_relay
