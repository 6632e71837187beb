#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "foundation/http/http_message.h"
#include "foundation/net/event_loop.h"

namespace privacy_relay {

struct HttpCall {
  std::string method = "GET";
  std::string address;  // "host:port"
  std::string target;   // The path and query, such as "/v1/status".
  std::string body;     // Sent as application/json unless `headers` has a content-type.
  std::string bearer_token;
  HttpHeaders headers;
  // For the whole call. Zero is unlimited.
  Duration timeout = 5s;
  // If set, it receives the response body in fragments as they arrive, and HttpResponse::body stays empty.
  std::function<void(std::string_view)> on_body_fragment;
  // For gRPC. All calls of one client must agree on it, because they share connections.
  bool uses_http2 = false;
  // If set, the call is plain HTTP on this Unix socket, whose permissions replace the certificates.
  std::string socket_path;
};

struct HttpResult {
  // Not empty if no complete response arrived; response.status is then 0. The request may have been executed.
  std::string error;
  HttpResponse response;
  bool has_other_attempts = false;  // Set by FailoverHttpClient. They may have been executed too.
};

// Asynchronous HTTPS/1.1 with connection reuse; concurrent calls use separate connections. It presents the
// loop's certificate, if any, and requires `server_role` in the server's certificate. Proxies are not used.
// Callbacks run on the loop's thread, never from inside a method and never after destruction.
// A callback may send or cancel calls, or destroy the client. Only a GET or HEAD is ever sent twice.
class HttpClient {
 public:
  using CallId = std::uint64_t;

  HttpClient(EventLoop& loop, Role server_role);
  HttpClient(const HttpClient&) = delete;
  HttpClient& operator=(const HttpClient&) = delete;
  ~HttpClient();

  // `on_result` is invoked exactly once, unless the call is cancelled. IDs start at 1.
  CallId send(HttpCall call, std::function<void(HttpResult)> on_result);
  // Does nothing for a finished call.
  void cancel(CallId call_id);

 private:
  class Implementation;
  std::shared_ptr<Implementation> implementation_;
};

// Like HttpClient, but blocks the calling thread. It reuses connections. Use one for each thread.
class BlockingHttpClient {
 public:
  // `own_role` selects the client certificate; Role::kClient presents none.
  BlockingHttpClient(const std::filesystem::path& key_directory, Role own_role, Role server_role);

  [[nodiscard]] HttpResult send(HttpCall call);

 private:
  EventLoop loop_;
  HttpClient client_;
};

}  // namespace privacy_relay
