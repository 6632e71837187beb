#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "foundation/http/http_message.h"
#include "foundation/net/event_loop.h"

namespace privacy_relay {

inline constexpr std::size_t kMaxHttpRequestBodyBytes = std::size_t{256} << 10U;

struct HttpRequest {
  std::string method;
  std::string path;
  // The percent-decoded values of the route's {name} segments, and of the query string.
  std::map<std::string, std::string> path_parameters;
  std::map<std::string, std::string> query_parameters;
  HttpHeaders headers;
  std::string body;
  // From the client certificate; Role::kClient if there is none.
  Role peer_role = Role::kClient;

  // Returns the token of "Authorization: Bearer <token>", or an empty string.
  [[nodiscard]] std::string get_bearer_token() const;
  // Returns an error for a query parameter that is not in `names`, and for a conditional header unless the
  // method is GET or HEAD. A condition that the server ignored would make a write unconditional.
  [[nodiscard]] std::optional<std::string> find_unsupported_parameter(
      std::initializer_list<std::string_view> names) const;
};

// Sends the response. It may be copied, and invoked later on the loop's thread. It does nothing after the
// first invocation, or once the client or the server is gone. Destroying it unused answers with 503.
using HttpReply = std::function<void(const HttpResponse&)>;

// HTTPS only, with the loop's certificate. An unknown path gets 404, an unknown method 405, a longer body
// than kMaxHttpRequestBodyBytes 413, and a handler that throws anything but RequestError 500. Error bodies
// are JSON.
class HttpServer {
 public:
  using Handler = std::function<HttpResponse(const HttpRequest&)>;
  // The request is valid only during the call.
  using DeferredHandler = std::function<void(const HttpRequest&, HttpReply)>;

  // Gets each request before the routes, which it reaches through `dispatch`, also later or several times.
  // It must reply, and may throw RequestError.
  using Interceptor =
      std::function<void(const HttpRequest&, const HttpReply&, const DeferredHandler& dispatch)>;

  // Throws std::runtime_error if `address` ("host:port") cannot be bound.
  HttpServer(EventLoop& loop, const std::string& address);
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  ~HttpServer();

  // Replaces kMaxHttpRequestBodyBytes for later connections.
  void set_max_body_bytes(std::size_t byte_count);
  // `pattern` is a path in which a segment "{name}" matches any segment, such as "/v1/faces/{creator}".
  void add_route(const std::string& method, const std::string& pattern, Handler handler);
  void add_deferred_route(const std::string& method, const std::string& pattern, DeferredHandler handler);
  void set_interceptor(Interceptor interceptor);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace privacy_relay
