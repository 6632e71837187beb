#include "simulation/simulated_cluster.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "content/verify/create_verifiers.h"
#include "controller/registry/shard_ownership.h"
#include "controller/shards/shard_service.h"
#include "protocol/relay_identity.h"

namespace privacy_relay::simulation {
namespace {

constexpr Duration kStartTimeout = 60s;
// A large cluster starts at this rate, workers first, so that the handshakes fit the controllers' CPU time.
constexpr Duration kStartInterval = 1ms;
constexpr Duration kReadinessPollInterval = 100ms;
constexpr Duration kMaxClockOffset = 1000h;
constexpr std::size_t kKeyBytes = 32;
constexpr Duration kTransferLatency = 1ms;
constexpr Duration kTransferTimeout = 3s;

std::string get_host_name(CellId cell, const std::string& name) {
  return cell == CellId{} ? name : fmt::format("{}-{}", get_cell_name(cell), name);
}

}  // namespace

Config create_cell_config(Config config, CellId cell, std::uint32_t cell_count) {
  config.cell = cell;
  for (std::uint32_t id = 0; id < cell_count; ++id) {
    CellConfig other{.id = CellId{id}};
    for (std::uint32_t index = 0; index < bench::kControllerCount; ++index) {
      other.controllers.push_back(
          {.address = get_host_name(other.id, fmt::format("controller-{}:1", index))});
    }
    if (other.id != cell) {
      config.other_cells.push_back(std::move(other));
    }
  }
  return config;
}

SimulatedCluster::SimulatedCluster(SimulatedNetwork& network, const bench::Scenario& scenario, Config config,
                                   ClusterLayout layout)
    : network_(network),
      scenario_(scenario),
      layout_(std::move(layout)),
      config_(std::move(config)),
      transform_(Transform::load(config_.transforms.at(0))),
      driver_(network.add_node(get_host_name(config_.cell, "driver"), Role::kClient)),
      store_(driver_) {
  config_.verifier = scenario.verifier;
  config_.worker = scenario.worker;
  if (!config_.other_cells.empty()) {
    store_.apply_transaction(
        registry::encode_initial_shards(ShardTable::create_initial(config_.cell, config_.get_cell_ids())));
  }
  for (const auto& [kind, role] :
       {std::pair(NodeKind::kWorker, Role::kWorker), std::pair(NodeKind::kRelay, Role::kRelay),
        std::pair(NodeKind::kController, Role::kController)}) {
    for (std::uint32_t index = 0; index < scenario.get_node_count(kind); ++index) {
      nodes_.at(to_integer(kind)).push_back({&add_host(fmt::format("{}-{}", get_name(kind), index), role)});
    }
  }
  for (const SimulatedNode& node : get_nodes(NodeKind::kController)) {
    config_.controllers.push_back({.address = get_address(*node.runtime)});
  }
  for (std::uint32_t index = 0; index < bench::kControllerCount; ++index) {
    start_process({NodeKind::kController, index});
  }
}

SimulatedRuntime& SimulatedCluster::add_host(const std::string& name, Role role) {
  return network_.add_node(get_host_name(config_.cell, name), role,
                           Duration(driver_.generate_random() % kMaxClockOffset.count()));
}

bool SimulatedCluster::start_data_plane() {
  const auto get_spread = [](std::uint32_t node_count) {
    return std::max<Duration>(1s, node_count * kStartInterval);
  };
  const Duration relay_delay = get_spread(scenario_.worker_count) - 1s;
  for (const NodeKind kind : {NodeKind::kRelay, NodeKind::kWorker}) {
    const Duration delay = kind == NodeKind::kRelay ? relay_delay : 0s;
    const Duration spread = get_spread(scenario_.get_node_count(kind));
    for (std::uint32_t index = 0; index < scenario_.get_node_count(kind); ++index) {
      // Real processes do not start at the same instant, so their periodic timers are not in phase.
      driver_.post_task(delay + Duration(driver_.generate_random() % spread.count()), [this, kind, index] {
        start_process({kind, index});
      });
    }
  }
  for (const TimePoint deadline = network_.now() + relay_delay + kStartTimeout; !is_ready();) {
    if (network_.now() > deadline) {
      return false;
    }
    network_.run_for(kReadinessPollInterval);
  }
  return true;
}

bool SimulatedCluster::is_ready() const {
  return are_nodes_ready() && find_leader()->get_status().is_admitting;
}

bool SimulatedCluster::are_nodes_ready() const {
  const controller::Controller* const leader = find_leader();
  if (leader == nullptr) {
    return false;
  }
  const controller::ControllerStatus status = leader->get_status();
  return status.healthy_worker_count == scenario_.worker_count &&
         status.ready_relay_count == scenario_.relay_count && count_running_added_relays() == 0 &&
         std::ranges::all_of(get_nodes(NodeKind::kRelay),
                             [](const SimulatedNode& node) { return node.relay && node.relay->is_ready(); });
}

std::string SimulatedCluster::format_state() const {
  const controller::Controller* const leader = find_leader();
  if (leader == nullptr) {
    return "no controller leads";
  }
  const controller::ControllerStatus status = leader->get_status();
  return fmt::format(
      "term {}, is_admitting {}, {} of {} workers healthy, {} of {} relays ready, {} streams, load {:.0f} of "
      "{:.0f}, {}",
      status.term, status.is_admitting, status.healthy_worker_count, scenario_.worker_count,
      status.ready_relay_count, scenario_.relay_count, status.stream_count, status.admitted_load,
      status.capacity, status.binding_limit);
}

const controller::Controller* SimulatedCluster::find_leader() const {
  const controller::Controller* leader = nullptr;
  for (const SimulatedNode& node : get_nodes(NodeKind::kController)) {
    if (node.controller && node.controller->get_status().is_leader &&
        (leader == nullptr || node.controller->get_status().term > leader->get_status().term)) {
      leader = node.controller.get();
    }
  }
  return leader;
}

bool SimulatedCluster::awaits_record(CreatorId creator) const {
  const controller::Controller* leader = find_leader();
  return leader != nullptr &&
         std::ranges::any_of(leader->list_streams({}, SIZE_MAX),
                             [creator](const controller::StreamSummary& stream) {
                               return CreatorId{stream.assignment.placement().creator_id()} == creator &&
                                      stream.assignment.awaits_record();
                             });
}

bool SimulatedCluster::has_reservation(CreatorId creator) const {
  const auto is_of_creator = [creator](const controller::StreamSummary& stream) {
    return CreatorId{stream.assignment.placement().creator_id()} == creator;
  };
  return std::ranges::any_of(get_nodes(NodeKind::kController), [&](const SimulatedNode& node) {
    return node.controller && std::ranges::any_of(node.controller->list_streams({}, SIZE_MAX), is_of_creator);
  });
}

std::uint32_t SimulatedCluster::get_failure_domain(NodeId id) const {
  if (id.kind == NodeKind::kWorker) {
    return layout_.workers.at(id.index).failure_domain;
  }
  return id.kind == NodeKind::kRelay ? layout_.relay_failure_domains.at(id.index)
                                     : scenario_.get_failure_domain(id.index);
}

void SimulatedCluster::start_process(NodeId id, SimulatedNode& node) {
  SimulatedRuntime& runtime = *node.runtime;
  const std::string failure_domain = fmt::format("domain-{}", get_failure_domain(id));
  if (id.kind == NodeKind::kWorker) {
    const WorkerProfile& profile = layout_.workers.at(id.index);
    WorkerConfig worker_config = config_.worker;
    worker_config.slot_count = profile.slot_count;
    node.worker = std::make_unique<worker::Worker>(
        runtime,
        worker::WorkerOptions{.name = runtime.get_name(),
                              .listen_address = node.address,
                              .failure_domain = failure_domain,
                              .controller_addresses = config_.get_controller_addresses(),
                              .config = worker_config,
                              .slowdown = profile.slowdown,
                              .transform = transform_},
        metrics_);
  } else if (id.kind == NodeKind::kRelay) {
    relay::RelayOptions options{.listen_address = node.address,
                                .controller_addresses = config_.get_controller_addresses(),
                                .verifier = config_.verifier,
                                .config = config_.relay};
    options.cell = config_.cell;
    options.endpoint.set_address(node.address);
    options.endpoint.set_node_name(runtime.get_name());
    options.endpoint.set_failure_domain(failure_domain);
    options.endpoint.set_zone(scenario_.get_zone(id.index));
    if (!node.state_file) {
      node.state_file = std::make_shared<MemoryStateFile>(node.address, ++last_disk_id_);
    }
    options.state_file = node.state_file;
    options.audit_sink = frame_sink_.on_frame ? &frame_sink_ : nullptr;
    node.relay = std::make_unique<relay::Relay>(
        runtime, options, verify::create_verifiers(config_.verifier, config_.transforms), authorizer_,
        metrics_.with_label("node", runtime.get_name()));
  } else {
    node.store = store_.create_client(runtime, [&runtime] { return !runtime.is_isolated(); });
    const controller::ControllerOptions options{.index = id.index,
                                                .ticket_key = std::string(kKeyBytes, 't'),
                                                .face_key = std::string(kKeyBytes, 'f'),
                                                .shard_transport = create_shard_transport(runtime)};
    node.controller = std::make_unique<controller::Controller>(
        runtime, *node.store, authorizer_, config_, options, metrics_.with_label("node", runtime.get_name()));
  }
}

// It stands in for HTTP. A request waits in a paused controller, and is lost if either host is isolated.
controller::ShardTransport SimulatedCluster::create_shard_transport(SimulatedRuntime& sender) {
  return [this, &sender](CellId cell, std::size_t controller_index, std::string body, auto on_result) {
    const auto complete = [pending = std::make_shared<decltype(on_result)>(std::move(on_result))](
                              const std::string& error, const std::string& response) {
      if (*pending) {
        std::exchange(*pending, nullptr)(error, response);
      }
    };
    SimulatedNode& node = other_cells_.at(cell)->get_node(
        {NodeKind::kController, static_cast<std::uint32_t>(controller_index % bench::kControllerCount)});
    sender.post_task(kTransferTimeout, [complete] { complete("timed out", ""); });
    if (node.controller && !sender.is_isolated() && !node.runtime->is_isolated()) {
      node.runtime->post_task(kTransferLatency, [&node, &sender, complete, body = std::move(body)] {
        std::ignore = node.controller->get_shard_service().handle_transfer(
            body, [&sender, complete](const std::string& response) {
              sender.post_task(kTransferLatency, [complete, response] { complete("", response); });
            });
      });
    }
  };
}

void SimulatedCluster::destroy_process(SimulatedNode& node) {
  node.worker.reset();
  node.relay.reset();
  node.controller.reset();
  node.store.reset();
}

void SimulatedCluster::restart_node(NodeId id) {
  SimulatedNode& node = get_node(id);
  kill_node(id);
  node.runtime->restart();
  start_process(id);
}

void SimulatedCluster::replace_node(NodeId id) {
  SimulatedNode& node = get_node(id);
  discard_disk(node);
  node.address = fmt::format("{}:{}", node.runtime->get_name(), ++last_port_);
  restart_node(id);
}

void SimulatedCluster::discard_disk(SimulatedNode& node) {
  if (const auto state_file = std::exchange(node.state_file, nullptr)) {
    discarded_identities_.insert(
        format_relay_identity(state_file->get_initial_state().disk_id(), node.address));
  }
}

void SimulatedCluster::add_relay(NodeId id) {
  const std::string name = fmt::format("relay-{}", scenario_.relay_count + added_relays_.size());
  start_process(id, added_relays_.emplace(id.index, SimulatedNode{&add_host(name, Role::kRelay)})->second);
}

void SimulatedCluster::remove_added_relay(NodeId id) {
  for (auto& [index, node] : added_relays_) {
    if (index == id.index && node.state_file) {
      discard_disk(node);
      drain_process(node);
    }
  }
}

std::size_t SimulatedCluster::count_running_added_relays() const {
  return std::ranges::count_if(added_relays_,
                               [](const auto& entry) { return entry.second.relay != nullptr; });
}

void SimulatedCluster::reuse_address(NodeId id) {
  end_address_reuse(id);  // With timer jitter, two adjacent faults can overlap.
  const SimulatedNode& node = get_node(id);
  network_.set_isolated(*node.runtime, true);
  network_.release_address(node.address);
  SimulatedNode successor{&add_host(node.runtime->get_name(), Role::kRelay), node.address};
  start_process(id, successors_.emplace(id.index, std::move(successor)).first->second);
}

void SimulatedCluster::end_address_reuse(NodeId id) {
  if (const auto successor = successors_.extract(id.index)) {
    successor.mapped().runtime->kill();
    discard_disk(get_node(id));
    get_node(id).state_file = successor.mapped().state_file;
    restart_node(id);
    network_.set_isolated(*get_node(id).runtime, false);
  }
}

void SimulatedCluster::kill_node(NodeId id) {
  get_node(id).runtime->kill();
  destroy_process(get_node(id));
}

void SimulatedCluster::lose_host(NodeId id) {
  get_node(id).runtime->lose_host();
  destroy_process(get_node(id));
}

void SimulatedCluster::drain_node(NodeId id) {
  drain_process(get_node(id));
}

void SimulatedCluster::drain_process(SimulatedNode& node) {
  const auto exit_process = [&node] { node.runtime->post_task({}, [&node] { destroy_process(node); }); };
  if (node.worker) {
    node.worker->start_drain(exit_process);
  } else if (node.relay) {
    node.relay->start_drain(exit_process);
  } else if (node.controller) {
    node.controller->resign_leadership(exit_process);
  }
}

}  // namespace privacy_relay::simulation
