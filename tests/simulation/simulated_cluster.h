// The production relays, workers and controllers on a simulated network, with an in-memory store.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "app/bench/frame_generator.h"
#include "app/bench/random.h"
#include "app/bench/scenario.h"
#include "controller/controller.h"
#include "relay/audit/sink.h"
#include "relay/stream/relay.h"
#include "simulation/cluster_layout.h"
#include "support/memory_state_file.h"
#include "support/memory_store.h"
#include "support/permissive_authorizer.h"
#include "support/simulated_network.h"
#include "worker/worker.h"

namespace privacy_relay::simulation {

using bench::NodeKind;
using bench::parse_node_index;

inline constexpr std::array kSimulatedNodeKinds = {NodeKind::kWorker, NodeKind::kRelay,
                                                   NodeKind::kController};

struct NodeId {
  NodeKind kind = NodeKind::kWorker;
  std::uint32_t index = 0;
};

[[nodiscard]] inline std::string get_address(const SimulatedRuntime& runtime) {
  return runtime.get_name() + ":1";
}

// A host and its process. At most one of the state machines is set, and none while the process is down.
struct SimulatedNode {
  SimulatedRuntime* runtime = nullptr;
  std::string address = get_address(*runtime);
  std::unique_ptr<worker::Worker> worker;
  std::shared_ptr<MemoryStateFile> state_file;  // A relay's; it outlasts the process.
  std::unique_ptr<relay::Relay> relay;
  std::unique_ptr<store::Store> store;
  std::unique_ptr<controller::Controller> controller;
};

// Returns `config` for the SimulatedCluster that is `cell` in a balanced deployment of `cell_count` cells.
[[nodiscard]] Config create_cell_config(Config config, CellId cell, std::uint32_t cell_count);

class SimulatedCluster {
 public:
  // Starts the controllers. Only the cluster shape and [worker] table of `scenario` are used.
  SimulatedCluster(SimulatedNetwork& network, const bench::Scenario& scenario, Config config = {})
      : SimulatedCluster(network, scenario, std::move(config), create_uniform_layout(scenario)) {}
  SimulatedCluster(SimulatedNetwork& network, const bench::Scenario& scenario, Config config,
                   ClusterLayout layout);

  // `on_frame` gets the audit record of each frame that a relay emits. Call it before the relays start.
  void set_frame_observer(std::function<void(const audit::Record&)> on_frame) {
    frame_sink_.on_frame = std::move(on_frame);
  }
  // Lets the controllers move shards to `other`.
  void connect_cell(SimulatedCluster& other) { other_cells_[other.config_.cell] = &other; }
  // Starts every relay and worker. Returns false unless all become ready.
  [[nodiscard]] bool start_data_plane();
  // True if every relay is ready, and a leader sees every worker as healthy.
  [[nodiscard]] bool are_nodes_ready() const;
  // True if that leader also has room for a stream.
  [[nodiscard]] bool is_ready() const;
  [[nodiscard]] std::string format_state() const;

  // Adds a host whose clock has a random offset.
  SimulatedRuntime& add_host(const std::string& name, Role role);
  // A host that never fails, for the test driver's own timers. Its clock is the network's.
  [[nodiscard]] SimulatedRuntime& get_driver() { return driver_; }

  // Replaces the node's process, if any, by a new one.
  void restart_node(NodeId id);
  void kill_node(NodeId id);
  void lose_host(NodeId id);
  // SIGTERM: the process exits when it has drained.
  void drain_node(NodeId id);
  // As restart_node(), but the new process has a new address and an empty disk.
  void replace_node(NodeId id);
  // Isolates the relay, which keeps running, and starts one with an empty disk at its address.
  void reuse_address(NodeId id);
  // Removes the isolated relay with its disk. Its successor restarts on the node's host.
  void end_address_reuse(NodeId id);
  // Starts an additional relay in the failure domain of relay `id`. get_nodes() does not list it.
  void add_relay(NodeId id);
  // Drains that relay, which never returns.
  void remove_added_relay(NodeId id);
  [[nodiscard]] std::size_t count_running_added_relays() const;
  // Of the relays whose disks no longer exist.
  [[nodiscard]] const std::set<std::string>& get_discarded_identities() const {
    return discarded_identities_;
  }

  // Requires id.kind != NodeKind::kStore.
  [[nodiscard]] SimulatedNode& get_node(NodeId id) { return nodes_.at(to_integer(id.kind)).at(id.index); }
  [[nodiscard]] const std::vector<SimulatedNode>& get_nodes(NodeKind kind) const {
    return nodes_.at(to_integer(kind));
  }
  // Returns the controller that leads with the highest term, or null.
  [[nodiscard]] const controller::Controller* find_leader() const;
  // True if a controller reserves capacity for a stream of `creator`.
  [[nodiscard]] bool has_reservation(CreatorId creator) const;
  // True if the leader has a stream of `creator` that waits for the confirmation of its record.
  [[nodiscard]] bool awaits_record(CreatorId creator) const;
  [[nodiscard]] MemoryStoreBackend& get_store() { return store_; }
  [[nodiscard]] const bench::Scenario& get_scenario() const { return scenario_; }
  [[nodiscard]] const ClusterLayout& get_layout() const { return layout_; }
  [[nodiscard]] std::uint32_t get_failure_domain(NodeId id) const;
  [[nodiscard]] const Config& get_config() const { return config_; }
  [[nodiscard]] bench::KnownTransform get_known_transform() const {
    return transform_.is_built_in() ? bench::KnownTransform::kStandIn : bench::KnownTransform::kOpaque;
  }
  // All nodes share one registry, so a counter is the sum over restarts. The series of a relay or a
  // controller have the label "node"; those of workers are summed.
  [[nodiscard]] const Metrics& get_metrics() const { return metrics_; }

 private:
  struct FrameSink : audit::Sink {
    void append_record(audit::Record& record) override { on_frame(record); }
    void append_event(audit::Record& /*event*/) override {}
    std::function<void(const audit::Record&)> on_frame;
  };

  void start_process(NodeId id) { start_process(id, get_node(id)); }
  void start_process(NodeId id, SimulatedNode& node);
  [[nodiscard]] controller::ShardTransport create_shard_transport(SimulatedRuntime& sender);
  static void destroy_process(SimulatedNode& node);
  static void drain_process(SimulatedNode& node);
  void discard_disk(SimulatedNode& node);

  SimulatedNetwork& network_;
  const bench::Scenario& scenario_;
  ClusterLayout layout_;
  Config config_;
  Transform transform_;
  SimulatedRuntime& driver_;
  MemoryStoreBackend store_;
  PermissiveAuthorizer authorizer_;
  Metrics metrics_;
  FrameSink frame_sink_;
  std::array<std::vector<SimulatedNode>, 3> nodes_;           // By NodeKind.
  std::map<std::uint32_t, SimulatedNode> successors_;         // Of reuse_address(), by relay index.
  std::multimap<std::uint32_t, SimulatedNode> added_relays_;  // Of add_relay(), by relay index.
  std::map<CellId, SimulatedCluster*> other_cells_;
  std::uint32_t last_port_ = 1;
  std::uint64_t last_disk_id_ = 0;
  std::set<std::string> discarded_identities_;
};

}  // namespace privacy_relay::simulation
