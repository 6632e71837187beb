// Runs one host's share of a ClusterPlan as child processes.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "app/cluster/plan.h"
#include "foundation/base/types.h"

namespace privacy_relay {

struct ResourceUsage {
  Duration cpu_time{};  // User and system.
  std::uint64_t peak_rss_bytes = 0;
};

// `node_index` is an index into ClusterPlan::nodes and must name a node of this host.
// Methods are thread-safe and throw std::runtime_error on failure. Children never outlive this process.
class Cluster {
 public:
  // Calls write_cluster_files() and starts nothing.
  explicit Cluster(ClusterPlan plan, std::size_t host_index = 0,
                   const std::filesystem::path& executable = "/proc/self/exe");
  Cluster(const Cluster&) = delete;
  Cluster& operator=(const Cluster&) = delete;
  // Kills the remaining nodes.
  ~Cluster();

  [[nodiscard]] const ClusterPlan& get_plan() const;
  [[nodiscard]] std::vector<std::size_t> get_local_node_indexes() const;

  void start_all_nodes();
  // Does nothing if the node is running. Output is appended to its log.
  void start_node(std::size_t node_index);
  // Polls /readyz of every local node. If one exits or `timeout` expires, the exception names it and
  // quotes the end of its log.
  void wait_until_ready(Duration timeout);

  // Signals the node, and for SIGKILL, SIGSTOP and SIGCONT also a store's etcd. Does not wait.
  void signal_node(std::size_t node_index, int signal_number);
  // SIGSTOP and SIGCONT. Pauses nest: the node continues when each has been resumed.
  void pause_node(std::size_t node_index);
  void resume_node(std::size_t node_index);
  // Sends SIGKILL and waits for the exit, after which a store's data directory can be replaced.
  void kill_node(std::size_t node_index);
  // Sends SIGTERM to all nodes, and SIGKILL to those that still run after `timeout`.
  void stop_all_nodes(Duration timeout);

  // 0 unless the node is running or paused.
  [[nodiscard]] pid_t get_pid(std::size_t node_index);
  // The exit code, or 128 plus the signal number. Empty unless the most recent process has exited.
  [[nodiscard]] std::optional<int> get_exit_code(std::size_t node_index);
  // Accumulated over restarts, including exited processes. A store's etcd is not included.
  [[nodiscard]] ResourceUsage get_resource_usage(std::size_t node_index);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace privacy_relay
