// What the parts of one host's run share. It belongs to the main thread.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>
#include <vector>

#include "app/bench/partial_report.h"
#include "app/bench/quarantine_counter.h"
#include "app/bench/run/run_options.h"
#include "app/cluster/cluster.h"
#include "foundation/http/http_client.h"
#include "foundation/security/tokens.h"

namespace privacy_relay::bench {

inline constexpr std::chrono::hours kTokenLifetime{48};

// `node_id` is an index into ClusterPlan::nodes; a node index counts within one NodeKind.
class RunContext {
 public:
  // The value is null if the node did not answer with JSON and status 200.
  using JsonCallback = std::function<void(const nlohmann::json&)>;
  using BodiesCallback = std::function<void(const std::vector<std::string>&)>;

  RunContext(const Scenario& run_scenario, const RunOptions& run_options);

  [[nodiscard]] const NodePlan& get_node(std::size_t node_id) const {
    return cluster.get_plan().nodes[node_id];
  }
  [[nodiscard]] std::size_t get_node_id(NodeKind kind, std::uint32_t node_index) const;
  [[nodiscard]] bool is_local(std::size_t node_id) const {
    return get_node(node_id).host_index == options.host_index;
  }
  [[nodiscard]] Duration get_elapsed_time() const { return loop.now() - start_time; }

  // Runs `task` at `time` from the start of the load.
  void schedule_task(Duration time, std::function<void()> task);

  // Sets the address and credentials of `call`.
  void call_node(std::size_t node_id, HttpCall call, std::function<void(HttpResult)> on_result);
  void fetch_json(std::size_t node_id, const std::string& target, Duration timeout, JsonCallback on_json);
  // Fetches `target` from every node of `kind` on all hosts. `on_bodies` gets the bodies by node index, each
  // empty unless the status was 200.
  void fetch_from_all(NodeKind kind, const std::string& target, Duration timeout, BodiesCallback on_bodies);
  // Fails the run unless the node accepts the request.
  void post_debug_request(std::size_t node_id, const std::string& target, const std::string& body,
                          std::function<void()> on_success);
  [[nodiscard]] bool has_active_calls() const { return active_call_count_ > 0; }

  const Scenario& scenario;
  const RunOptions& options;
  Cluster cluster;
  TokenAuthority tokens;
  std::string admin_token;
  EventLoop loop;
  TimePoint start_time;
  PartialReport report;
  QuarantineCounter quarantines{report};
  // Local nodes that an event has killed, paused or drained, once for each such event.
  std::multiset<std::size_t> stopped_node_ids;

 private:
  // By role and block of node IDs. One client keeps too few idle connections for all nodes of a large
  // cluster, and a TLS handshake for each sample overloads the main loop.
  std::map<std::pair<Role, std::size_t>, HttpClient> clients_;
  std::size_t active_call_count_ = 0;
  std::map<std::uint64_t, std::unique_ptr<Timer>> task_timers_;
  std::uint64_t next_task_id_ = 0;
};

}  // namespace privacy_relay::bench
