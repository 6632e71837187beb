#include "foundation/http/http_server.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "foundation/http/api_request.h"
#include "foundation/http/http_connection.h"
#include "foundation/http/router.h"
#include "foundation/net/loop_core.h"

namespace privacy_relay {
namespace {

// Handlers keep requests that await a deferred reply, also after their clients have disconnected. The limit
// is for each route, so that face requests cannot block health checks or overrides.
constexpr std::size_t kMaxPendingRequestBytes = std::size_t{64} << 20U;
constexpr std::size_t kPendingRequestOverheadBytes = std::size_t{4} << 10U;

// One request that awaits its response.
class PendingReply {
 public:
  PendingReply(HttpReply reply, std::shared_ptr<std::size_t> pending_bytes, std::size_t byte_count)
      : reply_(std::move(reply)), pending_bytes_(std::move(pending_bytes)), byte_count_(byte_count) {
    *pending_bytes_ += byte_count_;
  }
  PendingReply(const PendingReply&) = delete;
  PendingReply& operator=(const PendingReply&) = delete;
  ~PendingReply() {
    send({.status = 503, .body = R"({"error":"the request was abandoned; it may have been executed"})"});
  }

  void send(const HttpResponse& response) {
    *pending_bytes_ -= std::exchange(byte_count_, 0);
    if (const HttpReply reply = std::exchange(reply_, nullptr)) {
      reply(response);
    }
  }

 private:
  HttpReply reply_;
  std::shared_ptr<std::size_t> pending_bytes_;
  std::size_t byte_count_;
};

}  // namespace

class HttpServer::Implementation {
 public:
  Implementation(EventLoop& loop, const std::string& address)
      : loop_(loop),
        listener_(create_listener(loop.get_core(), address, {Framing::kBytes, [this](auto stream) {
                                                               add_connection(std::move(stream));
                                                             }})) {}

  Router router;
  Interceptor interceptor;
  std::size_t max_body_bytes = kMaxHttpRequestBodyBytes;

 private:
  void add_connection(std::unique_ptr<ByteStream> stream) {
    const std::uint64_t id = ++last_connection_id_;
    connections_[id] = std::make_shared<HttpConnection>(
        loop_, std::move(stream), max_body_bytes,
        [this, id](HttpRequest& request) { handle_request(connections_.at(id), request); },
        [this, id] { connections_.erase(id); });
  }

  void handle_request(const std::shared_ptr<HttpConnection>& connection, HttpRequest& request) const {
    const HttpReply reply = [shared_connection = std::make_shared<std::weak_ptr<HttpConnection>>(connection)](
                                const HttpResponse& response) {
      if (const auto open_connection = std::exchange(*shared_connection, {}).lock()) {
        open_connection->send_response(response);
      }
    };
    if (!interceptor) {
      router.dispatch(request, reply);
      return;
    }
    try {
      interceptor(request, reply, [this](HttpRequest passed_request, const HttpReply& passed_reply) {
        router.dispatch(passed_request, passed_reply);
      });
    } catch (const RequestError& error) {
      reply(error.make_response());
    } catch (const std::exception& error) {
      spdlog::error("the interceptor failed for a {} request: {}", request.method, error.what());
      reply(make_error_response(500, "internal error; see the node's log"));
    }
  }

  EventLoop& loop_;
  std::uint64_t last_connection_id_ = 0;
  std::map<std::uint64_t, std::shared_ptr<HttpConnection>> connections_;
  std::unique_ptr<Listener> listener_;
};

std::optional<std::string> HttpRequest::find_unsupported_parameter(
    std::initializer_list<std::string_view> names) const {
  for (const auto& [name, value] : query_parameters) {
    if (std::ranges::find(names, name) == names.end()) {
      return fmt::format("unknown query parameter '{}'", absl::CHexEscape(name));
    }
  }
  if (method != "GET" && method != "HEAD" &&
      (headers.contains("if-match") || headers.contains("if-none-match") ||
       headers.contains("if-unmodified-since"))) {
    return "conditional headers are not supported; use the query parameter expected_version";
  }
  return std::nullopt;
}

std::string HttpRequest::get_bearer_token() const {
  const std::string prefix = "Bearer ";
  const auto header = headers.find("authorization");
  if (header == headers.end() || !absl::StartsWithIgnoreCase(header->second, prefix)) {
    return {};
  }
  return std::string(absl::StripAsciiWhitespace(header->second.substr(prefix.size())));
}

HttpServer::HttpServer(EventLoop& loop, const std::string& address)
    : implementation_(std::make_unique<Implementation>(loop, address)) {}

HttpServer::~HttpServer() = default;

void HttpServer::set_max_body_bytes(std::size_t byte_count) {
  implementation_->max_body_bytes = byte_count;
}

void HttpServer::set_interceptor(Interceptor interceptor) {
  implementation_->interceptor = std::move(interceptor);
}

void HttpServer::add_route(const std::string& method, const std::string& pattern, Handler handler) {
  add_deferred_route(method, pattern,
                     [handler = std::move(handler)](const HttpRequest& request, const HttpReply& reply) {
                       reply(handler(request));
                     });
}

void HttpServer::add_deferred_route(const std::string& method, const std::string& pattern,
                                    DeferredHandler handler) {
  implementation_->router.add_route(
      method, pattern,
      [pattern, handler = std::move(handler), pending_bytes = std::make_shared<std::size_t>(0)](
          const HttpRequest& request, const HttpReply& reply) {
        const auto pending = std::make_shared<PendingReply>(
            reply, pending_bytes, kPendingRequestOverheadBytes + request.body.size());
        if (*pending_bytes > kMaxPendingRequestBytes) {
          pending->send(
              make_error_response(503, fmt::format("too many requests are in progress: over {} MiB for {} {}",
                                                   kMaxPendingRequestBytes >> 20U, request.method, pattern)));
          return;
        }
        try {
          handler(request, [pending](const HttpResponse& response) { pending->send(response); });
        } catch (const RequestError& error) {
          pending->send(error.make_response());
        } catch (const std::exception& error) {
          spdlog::error("the handler of {} {} failed: {}", request.method, pattern, error.what());
          pending->send(make_error_response(500, "internal error; see the node's log"));
        }
      });
}

}  // namespace privacy_relay
