#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "app/node/logging.h"
#include "foundation/base/metrics.h"
#include "foundation/http/http_server.h"
#include "foundation/net/event_loop.h"

namespace privacy_relay {

struct NodeOptions {
  Role role = Role::kRelay;
  std::string name;
  std::filesystem::path key_directory;
  std::string http_listen_address;
  bool is_fault_injection_enabled = false;
  std::filesystem::path certificate_path;  // Empty selects the role's certificate in key_directory.
  CellId cell{};
};

// What every server process shares. It disables core dumps, raises the descriptor limit, sets up logging,
// reloads certificates on SIGHUP, and serves /healthz, /readyz, /metrics and /debug/partition.
// Construct it before, and so destroy it after, everything that uses its loops:
//
//   Node node(options);
//   Worker worker(node.get_loop(), ..., node.get_metrics());
//   node.set_readiness_check([&] { return worker.is_ready(); });
//   node.run([&] { worker.start_drain([&] { node.stop(); }); });
class Node {
 public:
  explicit Node(const NodeOptions& options);
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;
  ~Node();

  // The main loop. It runs the HTTP server and every callback that is passed to this class.
  [[nodiscard]] EventLoop& get_loop() { return loop_; }
  [[nodiscard]] HttpServer& get_http_server() { return http_server_; }
  [[nodiscard]] const Metrics& get_metrics() const { return metrics_; }
  [[nodiscard]] const TlsContext& get_tls_context() const { return *tls_context_; }

  // Creates another loop that shares the certificates and follows /debug/partition. The node owns it; the
  // caller runs it on a thread, and stops it and joins that thread before the node is destroyed.
  [[nodiscard]] EventLoop& create_loop();

  // /readyz answers 200 while `is_ready` returns true and no SIGTERM has arrived, otherwise 503.
  void set_readiness_check(std::function<bool()> is_ready) { is_ready_ = std::move(is_ready); }
  // While `is_drained` returns true, /readyz answers as it does after SIGTERM.
  void set_drain_check(std::function<bool()> is_drained) { is_drained_ = std::move(is_drained); }
  // For a node that has more to suspend than its loops.
  void set_partition_callback(std::function<void(bool)> callback) { on_partition_ = std::move(callback); }
  // Runs on SIGHUP. It throws std::runtime_error if it refuses the new files.
  void set_secret_reload(std::function<void()> reload) { reload_secrets_ = std::move(reload); }
  // The route exists only with fault injection, and requires the admin client certificate.
  void add_debug_route(const std::string& method, const std::string& pattern, HttpServer::Handler handler);

  // Runs the main loop until stop(). The first SIGTERM or SIGINT invokes `start_drain`, which must lead to
  // stop(); without `start_drain`, or on a second signal, the node stops at once.
  void run(std::function<void()> start_drain = {});
  // True once SIGINT has arrived.
  [[nodiscard]] bool is_interrupted() const { return is_interrupted_; }
  // Thread-safe.
  void stop() { loop_.stop(); }

 private:
  void add_operations_routes();
  void handle_termination_signal();
  void reload_certificates();
  [[nodiscard]] HttpResponse handle_partition_request(const HttpRequest& request);

  bool is_fault_injection_enabled_;
  Metrics metrics_;
  NodeLogging logging_;
  std::shared_ptr<TlsContext> tls_context_;
  EventLoop loop_;
  HttpServer http_server_;
  std::vector<std::unique_ptr<EventLoop>> additional_loops_;
  std::function<bool()> is_ready_;
  std::function<bool()> is_drained_ = [] { return false; };
  std::function<void(bool)> on_partition_;
  std::function<void()> reload_secrets_ = [] {};
  std::function<void()> start_drain_;
  bool is_draining_ = false;
  bool is_interrupted_ = false;
};

}  // namespace privacy_relay
