#pragma once

#include <string>
#include <vector>

#include "foundation/http/http_server.h"

namespace privacy_relay {

// Selects the handler of a request by its method and path.
class Router {
 public:
  void add_route(const std::string& method, const std::string& pattern, HttpServer::DeferredHandler handler);
  // Sets request.path_parameters and invokes the first matching handler, or else replies with an error.
  void dispatch(HttpRequest& request, const HttpReply& reply) const;

 private:
  struct Route {
    std::string method;
    std::vector<std::string> segments;
    HttpServer::DeferredHandler handler;
  };

  std::vector<Route> routes_;
};

[[nodiscard]] std::string decode_path_segment(const std::string& segment);
// Parses "name=value&name=value". Of repeated names, the first is kept.
[[nodiscard]] std::map<std::string, std::string> parse_query(const std::string& query);

}  // namespace privacy_relay
