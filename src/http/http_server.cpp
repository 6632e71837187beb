#include "http/http_server.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <event2/buffer.h>
#include <event2/bufferevent_ssl.h>
#include <event2/http.h>
#include <event2/keyvalq_struct.h>
#include <event2/listener.h>

#include <csignal>
#include <deque>
#include <set>

#include "http/router.h"
#include "net/loop_core.h"

namespace privacy_relay {
namespace {

constexpr std::size_t kMaxHeaderBytes = std::size_t{16} << 10U;
constexpr int kIdleTimeoutSeconds = 60;
constexpr std::size_t kMaxPendingReplies = 16'384;
// Handshakes run on the loop's thread and each takes about a millisecond, so their rate is limited.
constexpr int kMaxAcceptsPerPause = 4;
constexpr Duration kAcceptPause = 5ms;
// Handlers run for this long in one iteration of the loop. Thousands of waiting requests would otherwise
// delay a controller's health updates, without which relays stop dispatching.
constexpr Duration kDispatchBudget = 2ms;
constexpr Duration kMaintenancePeriod = 1s;

const std::map<evhttp_cmd_type, std::string>& get_method_names() {
  static const std::map<evhttp_cmd_type, std::string> names = {
      {EVHTTP_REQ_GET, "GET"},        {EVHTTP_REQ_HEAD, "HEAD"},     {EVHTTP_REQ_POST, "POST"},
      {EVHTTP_REQ_PUT, "PUT"},        {EVHTTP_REQ_DELETE, "DELETE"}, {EVHTTP_REQ_PATCH, "PATCH"},
      {EVHTTP_REQ_OPTIONS, "OPTIONS"}};
  return names;
}

HttpRequest read_request(evhttp_request* native) {
  const evhttp_uri* uri = evhttp_request_get_evhttp_uri(native);
  const auto to_string = [](const char* text) { return std::string(text == nullptr ? "" : text); };
  HttpRequest request{.method = get_method_names().at(evhttp_request_get_command(native)),
                      .path = to_string(evhttp_uri_get_path(uri)),
                      .query_parameters = parse_query(to_string(evhttp_uri_get_query(uri)))};
  for (const evkeyval* header = evhttp_request_get_input_headers(native)->tqh_first; header != nullptr;
       header = header->next.tqe_next) {
    request.headers.emplace(absl::AsciiStrToLower(header->key), header->value);
  }
  evbuffer* body = evhttp_request_get_input_buffer(native);
  request.body.resize(evbuffer_get_length(body));
  evbuffer_remove(body, request.body.data(), request.body.size());
  request.peer_role = get_peer_role(
      bufferevent_openssl_get_ssl(evhttp_connection_get_bufferevent(evhttp_request_get_connection(native))));
  return request;
}

// One request that awaits its response. If the client disconnects, libevent detaches the request but keeps
// it until evhttp_send_reply(), which must therefore be called exactly once, before the server is freed.
class PendingReply {
 public:
  PendingReply(evhttp_request* request, std::set<PendingReply*>& registry)
      : request_(request), registry_(registry) {
    registry_.insert(this);
  }
  PendingReply(const PendingReply&) = delete;
  PendingReply& operator=(const PendingReply&) = delete;
  ~PendingReply() { abandon(); }

  void abandon() {
    if (request_ != nullptr) {
      send({.status = 503, .body = R"({"error":"the request was abandoned; it may have been executed"})"});
    }
  }

  void send(const HttpResponse& response) {
    if (request_ == nullptr) {
      return;
    }
    registry_.erase(this);
    HttpHeaders headers = response.headers;
    headers.insert({{"content-type", response.content_type},
                    {"cache-control", "no-store"},
                    {"x-content-type-options", "nosniff"}});
    for (const auto& [name, value] : headers) {
      if (value.find_first_of("\r\n") == std::string::npos) {
        evhttp_add_header(evhttp_request_get_output_headers(request_), name.c_str(), value.c_str());
      }
    }
    if (evhttp_request_get_command(request_) != EVHTTP_REQ_HEAD) {
      evbuffer_add(evhttp_request_get_output_buffer(request_), response.body.data(), response.body.size());
    }
    evhttp_send_reply(std::exchange(request_, nullptr), response.status, nullptr, nullptr);
  }

 private:
  evhttp_request* request_;
  std::set<PendingReply*>& registry_;
};

}  // namespace

class HttpServer::Implementation {
 public:
  Implementation(EventLoop& loop, const std::string& address)
      : core_(loop.get_core()),
        server_(evhttp_new(core_.poller.get_base())),
        resume_timer_(loop.create_timer([this] { resume_accepting(); })),
        dispatch_timer_(loop.create_timer([this] { dispatch_requests(); })),
        maintenance_timer_(loop, kMaintenancePeriod, [this] {
          resume_accepting();
          if (!core_.is_partitioned_from(Role::kController)) {
            partitioned_replies_.clear();
          }
        }) {
    // libevent writes to its sockets without MSG_NOSIGNAL.
    std::signal(SIGPIPE, SIG_IGN);
    FileDescriptor socket = create_listening_socket(address);
    listener_ = evconnlistener_new(core_.poller.get_base(), nullptr, nullptr,
                                   LEV_OPT_CLOSE_ON_FREE | LEV_OPT_CLOSE_ON_EXEC, 0, socket.release());
    if (!server_ || listener_ == nullptr || evhttp_bind_listener(server_.get(), listener_) == nullptr) {
      throw std::bad_alloc();
    }
    // Without descriptors the listening socket stays readable; the maintenance timer resumes accepting.
    evconnlistener_set_error_cb(listener_,
                                [](evconnlistener* listener, void*) { evconnlistener_disable(listener); });
    std::uint16_t method_mask = 0;
    for (const auto& [method, name] : get_method_names()) {
      method_mask |= method;
    }
    evhttp_set_allowed_methods(server_.get(), method_mask);
    evhttp_set_max_headers_size(server_.get(), kMaxHeaderBytes);
    evhttp_set_max_body_size(server_.get(), kMaxHttpRequestBodyBytes);
    evhttp_set_timeout(server_.get(), kIdleTimeoutSeconds);
    evhttp_set_flags(server_.get(), EVHTTP_SERVER_LINGERING_CLOSE);
    evhttp_set_bevcb(
        server_.get(),
        [](event_base*, void* self) { return static_cast<Implementation*>(self)->create_transport(); }, this);
    evhttp_set_gencb(
        server_.get(),
        [](evhttp_request* request, void* context) {
          auto& self = *static_cast<Implementation*>(context);
          self.core_.poller.invoke_guarded([&] { self.handle_request(request); });
        },
        this);
  }
  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;

  ~Implementation() {
    while (!pending_replies_.empty()) {
      (*pending_replies_.begin())->abandon();
    }
  }

  Router router;

 private:
  // libevent would serve plaintext if this returned null, so running out of memory terminates instead.
  bufferevent* create_transport() {
    bufferevent* transport = nullptr;
    core_.poller.invoke_guarded([&] {
      transport = bufferevent_openssl_socket_new(core_.poller.get_base(), -1,
                                                 core_.tls_context->create_server_session().release(),
                                                 BUFFEREVENT_SSL_ACCEPTING, BEV_OPT_CLOSE_ON_FREE);
    });
    if (transport == nullptr) {
      std::terminate();
    }
    if (++accept_count_ == kMaxAcceptsPerPause) {
      evconnlistener_disable(listener_);
      resume_timer_->arm_at(read_boot_clock() + kAcceptPause);
    }
    return transport;
  }

  void resume_accepting() {
    accept_count_ = 0;
    evconnlistener_enable(listener_);
  }

  void handle_request(evhttp_request* native) {
    const HttpReply reply = [pending = std::make_shared<PendingReply>(native, pending_replies_)](
                                const HttpResponse& response) { pending->send(response); };
    HttpRequest request = read_request(native);
    if (pending_replies_.size() > kMaxPendingReplies) {
      reply(make_error_response(503, "too many requests are in progress"));
    } else if (core_.is_partitioned_from(request.peer_role)) {
      partitioned_replies_.push_back(reply);
    } else {
      waiting_requests_.emplace_back(std::move(request), reply);
      // A time in the past makes the timer run in this iteration.
      dispatch_timer_->arm_at(TimePoint{});
    }
  }

  void dispatch_requests() {
    const TimePoint end = read_boot_clock() + kDispatchBudget;
    while (!waiting_requests_.empty()) {
      auto [request, reply] = std::move(waiting_requests_.front());
      waiting_requests_.pop_front();
      router.dispatch(request, reply);
      if (const TimePoint now = read_boot_clock(); now >= end) {
        dispatch_timer_->arm_at(now);
        return;
      }
    }
  }

  LoopCore& core_;
  Owned<evhttp, evhttp_free> server_;
  evconnlistener* listener_ = nullptr;  // Owned by server_.
  int accept_count_ = 0;
  std::set<PendingReply*> pending_replies_;
  std::vector<HttpReply> partitioned_replies_;
  std::deque<std::pair<HttpRequest, HttpReply>> waiting_requests_;  // Each is in pending_replies_.
  std::unique_ptr<Timer> resume_timer_;
  std::unique_ptr<Timer> dispatch_timer_;
  PeriodicTimer maintenance_timer_;
};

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

void HttpServer::add_route(const std::string& method, const std::string& pattern, Handler handler) {
  add_deferred_route(method, pattern,
                     [handler = std::move(handler)](const HttpRequest& request, const HttpReply& reply) {
                       reply(handler(request));
                     });
}

void HttpServer::add_deferred_route(const std::string& method, const std::string& pattern,
                                    DeferredHandler handler) {
  implementation_->router.add_route(method, pattern, std::move(handler));
}

}  // namespace privacy_relay
