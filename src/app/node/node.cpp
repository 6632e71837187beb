#include "app/node/node.h"

#include <event2/event.h>
#include <google/protobuf/stubs/logging.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <system_error>

#include "foundation/process/core_dumps.h"
#include "foundation/security/keys.h"

namespace privacy_relay {
namespace {

HttpResponse make_text_response(int status, std::string text) {
  return {.status = status, .body = std::move(text), .content_type = "text/plain; charset=utf-8"};
}

prometheus::Counter& get_reload_counter(const Metrics& metrics, const std::string& result) {
  return metrics.add_counter("certificate_reloads_total", "Certificate reloads after SIGHUP.",
                             {{"result", result}});
}

void publish_expiry_time(const Metrics& metrics, const TlsContext& tls_context) {
  metrics
      .add_gauge("certificate_expiry_timestamp_seconds", "Unix time at which the certificate in use expires.")
      .Set(static_cast<double>(tls_context.get_expiry_time()));
}

std::shared_ptr<TlsContext> prepare_process(const NodeOptions& options) {
  disable_core_dumps();
  raise_descriptor_limit();
  // By default libevent and protobuf write their warnings to stderr, which may block.
  event_set_log_callback(
      [](int /*severity*/, const char* message) { spdlog::warn("libevent: {}", message); });
  google::protobuf::SetLogHandler([](google::protobuf::LogLevel /*level*/, const char* /*file_name*/,
                                     int /*line_number*/,
                                     const std::string& message) { spdlog::warn("protobuf: {}", message); });
  return std::make_shared<TlsContext>(options.key_directory, options.role, options.certificate_path,
                                      options.cell);
}

}  // namespace

Node::Node(const NodeOptions& options)
    : is_fault_injection_enabled_(options.is_fault_injection_enabled),
      logging_(options.name, metrics_),
      tls_context_(prepare_process(options)),
      loop_(tls_context_, metrics_),
      http_server_(loop_, options.http_listen_address) {
  loop_.handle_signal(SIGTERM, [this] { handle_termination_signal(); });
  loop_.handle_signal(SIGINT, [this] {
    is_interrupted_ = true;
    handle_termination_signal();
  });
  loop_.handle_signal(SIGHUP, [this] { reload_certificates(); });
  add_operations_routes();
  publish_expiry_time(metrics_, *tls_context_);
  get_reload_counter(metrics_, "accepted");
  get_reload_counter(metrics_, "refused");
  spdlog::info("{} started; HTTPS on {}{}", get_role_name(options.role), options.http_listen_address,
               is_fault_injection_enabled_ ? "; fault injection is enabled" : "");
}

Node::~Node() = default;

EventLoop& Node::create_loop() {
  return *additional_loops_.emplace_back(std::make_unique<EventLoop>(tls_context_, metrics_));
}

void Node::add_debug_route(const std::string& method, const std::string& pattern,
                           HttpServer::Handler handler) {
  if (!is_fault_injection_enabled_) {
    return;
  }
  http_server_.add_route(method, pattern, [handler = std::move(handler)](const HttpRequest& request) {
    return request.peer_role == Role::kAdmin
               ? handler(request)
               : make_error_response(403, "this endpoint requires the admin client certificate");
  });
}

void Node::run(std::function<void()> start_drain) {
  start_drain_ = std::move(start_drain);
  loop_.run();
  spdlog::info("stopped");
}

void Node::add_operations_routes() {
  http_server_.add_route("GET", "/healthz",
                         [](const HttpRequest&) { return make_text_response(200, "alive\n"); });
  http_server_.add_route("GET", "/readyz", [this](const HttpRequest&) {
    if (is_draining_ || is_drained_()) {
      return make_text_response(503, "draining\n");
    }
    return !is_ready_ || is_ready_() ? make_text_response(200, "ready\n")
                                     : make_text_response(503, "not ready\n");
  });
  http_server_.add_route("GET", "/metrics", [this](const HttpRequest&) {
    return HttpResponse{.body = metrics_.serialize(),
                        .content_type = "text/plain; version=0.0.4; charset=utf-8"};
  });
  add_debug_route("POST", "/debug/partition",
                  [this](const HttpRequest& request) { return handle_partition_request(request); });
}

void Node::handle_termination_signal() {
  if (std::exchange(is_draining_, true) || !start_drain_) {
    stop();
    return;
  }
  spdlog::info("draining");
  start_drain_();
}

void Node::reload_certificates() {
  // Invalid certificates must not keep a replaced secret valid, nor the reverse.
  bool is_accepted = true;
  try {
    reload_secrets_();
  } catch (const std::runtime_error& error) {
    is_accepted = false;
    spdlog::error("refused the new token secrets and kept the previous ones: {}", error.what());
  }
  try {
    tls_context_->reload();
    publish_expiry_time(metrics_, *tls_context_);
    spdlog::info("reloaded the certificates");
  } catch (const std::runtime_error& error) {
    is_accepted = false;
    spdlog::error("refused the new certificates and kept the previous ones: {}", error.what());
  }
  get_reload_counter(metrics_, is_accepted ? "accepted" : "refused").Increment();
}

HttpResponse Node::handle_partition_request(const HttpRequest& request) {
  const auto body = nlohmann::json::parse(request.body, nullptr, false);
  if (!body.contains("enabled") || !body["enabled"].is_boolean()) {
    return make_error_response(400, R"(the body must be {"enabled": true} or {"enabled": false})");
  }
  const bool is_partitioned = body["enabled"];
  spdlog::warn("injected partition {}", is_partitioned ? "started" : "ended");
  loop_.set_partitioned(is_partitioned);
  for (const auto& loop : additional_loops_) {
    loop->post([target = loop.get(), is_partitioned] { target->set_partitioned(is_partitioned); });
  }
  if (on_partition_) {
    on_partition_(is_partitioned);
  }
  return {.body = nlohmann::json{{"enabled", is_partitioned}}.dump()};
}

}  // namespace privacy_relay
