#include "simulation/fault_schedule.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

namespace privacy_relay::simulation {
namespace {

constexpr auto kActionNames = std::to_array<std::string_view>(
    {"kill", "lose_host", "drain", "fault", "pause", "partition", "one_way_partition", "reset_connections",
     "latency", "isolate", "store_outage", "store_unreliable", "split"});

// Longer than a lease, a leader's term and every failure detector of the cluster.
constexpr Duration kMaxNodeFaultDuration = 12s;
// A relay ends the stream of a publisher that is absent for much longer.
constexpr Duration kMaxClientFaultDuration = 3s;

class ScheduleGenerator {
 public:
  ScheduleGenerator(bench::Random& random, SimulatedCluster& cluster,
                    const std::vector<SimulatedRuntime*>& clients, Duration duration)
      : random_(random), cluster_(cluster), clients_(clients), duration_(duration) {}

  std::vector<ScheduledFault> generate_schedule() {
    // Each seed uses a random subset of the actions, so that rare combinations are not diluted by the rest.
    std::vector<FaultAction> actions;
    while (actions.empty()) {
      for (std::size_t index = 0; index < kActionNames.size(); ++index) {
        if (random_.generate_below(2) == 0) {
          actions.push_back(static_cast<FaultAction>(index));
        }
      }
    }
    const double mean_interval = to_seconds(draw_log_uniform(random_, 300ms, 3s));
    for (Duration start = 1s; start < duration_;
         start += from_seconds(random_.generate_exponential(mean_interval))) {
      add_faults(select_element(actions), start);
    }
    std::ranges::stable_sort(faults_, {}, &ScheduledFault::start);
    return faults_;
  }

 private:
  template <typename Container>
  typename Container::value_type select_element(const Container& elements) {
    return elements.at(random_.generate_below(elements.size()));
  }

  NodeKind select_kind() {
    return select_element(std::array{NodeKind::kWorker, NodeKind::kRelay, NodeKind::kRelay,
                                     NodeKind::kController, NodeKind::kController});
  }

  SimulatedRuntime* select_host(NodeKind kind) {
    return cluster_.get_node({kind, random_.generate_below(cluster_.get_nodes(kind).size())}).runtime;
  }

  Fault draw_worker_fault() {
    Fault fault{.mode = static_cast<FaultMode>(1 + random_.generate_below(kFaultModeNames.size() - 1))};
    fault.probability = select_element(std::array{1.0, 1.0, 1.0, 0.3, 0.01});
    fault.period = select_element(std::array<Duration, 5>{0s, 0s, 0s, 400ms, 3s});
    if (fault.mode == FaultMode::kSlow ||
        (fault.mode == FaultMode::kStall && random_.generate_below(2) == 0)) {
      fault.delay = draw_log_uniform(random_, 40ms, 2s);
    }
    return fault;
  }

  void draw_cut_links(ScheduledFault& fault) {
    std::vector<std::pair<SimulatedRuntime*, std::uint32_t>> sides;
    for (const NodeKind kind : {NodeKind::kWorker, NodeKind::kRelay, NodeKind::kController}) {
      for (const SimulatedNode& node : cluster_.get_nodes(kind)) {
        sides.emplace_back(node.runtime, random_.generate_below(2));
      }
    }
    const double link_probability = select_element(std::array{0.0, 0.0, 0.05, 0.2, 0.4});
    for (const auto& [sender, sender_side] : sides) {
      for (const auto& [receiver, receiver_side] : sides) {
        if (link_probability > 0 ? random_.generate_fraction() < link_probability
                                 : sender_side != receiver_side) {
          fault.cut_links.emplace_back(sender, receiver);
        }
      }
    }
  }

  // Adds one fault, or a correlated group of faults that begin within a few milliseconds or seconds.
  void add_faults(FaultAction action, Duration start) {
    ScheduledFault fault{.start = start, .action = action};
    fault.duration = draw_log_uniform(random_, 30ms, kMaxNodeFaultDuration);
    if (action == FaultAction::kSplit) {
      draw_cut_links(fault);
    }
    if (action >= FaultAction::kStoreOutage) {
      add_fault(fault);
      return;
    }
    fault.node.kind = action == FaultAction::kWorkerFault ? NodeKind::kWorker : select_kind();
    if (action == FaultAction::kWorkerFault) {
      fault.worker_fault = draw_worker_fault();
      fault.duration = draw_log_uniform(random_, 1s, kMaxNodeFaultDuration);
    }
    fault.latency = draw_log_uniform(random_, 1ms, 400ms);
    const bool is_client =
        action >= FaultAction::kPause && action <= FaultAction::kLatency && random_.generate_below(3) == 0;
    if (is_client) {
      fault.duration = std::min(fault.duration, kMaxClientFaultDuration);
    }
    const auto node_count = static_cast<std::uint32_t>(cluster_.get_nodes(fault.node.kind).size());
    const std::uint32_t target_count =
        random_.generate_below(4) == 0 ? 1 + random_.generate_below(node_count) : 1;
    const Duration spread = draw_log_uniform(random_, 100us, 1s);
    fault.node.index = random_.generate_below(node_count);
    for (std::uint32_t count = 0; count < target_count; ++count) {
      fault.node.index = (fault.node.index + 1) % node_count;
      fault.host = is_client ? select_element(clients_) : cluster_.get_node(fault.node).runtime;
      if (action == FaultAction::kPartition || action == FaultAction::kOneWayPartition) {
        fault.peer = select_host(select_kind());
      }
      add_fault(fault);
      fault.start += from_seconds(random_.generate_fraction() * to_seconds(spread));
    }
  }

  // The witness verifier assumes that two workers in different failure domains do not miss the same face.
  [[nodiscard]] bool is_within_fault_model(const ScheduledFault& fault) const {
    const bench::Scenario& scenario = cluster_.get_scenario();
    return scenario.verifier == VerifierKind::kChecker || fault.worker_fault.mode < FaultMode::kSkipFace ||
           scenario.get_failure_domain(fault.node.index) == 0;
  }

  void add_fault(ScheduledFault fault) {
    fault.duration = std::min(fault.duration, duration_ - fault.start);
    const char* const shared_target = fault.action == FaultAction::kSplit ? "network" : "store";
    Duration& free_time = free_times_[fault.host == nullptr ? shared_target : fault.host->get_name()];
    if (fault.start > free_time && fault.duration > Duration::zero() && is_within_fault_model(fault) &&
        (fault.peer == nullptr || fault.peer != fault.host)) {
      free_time = fault.start + fault.duration;
      faults_.push_back(fault);
    }
  }

  bench::Random& random_;
  SimulatedCluster& cluster_;
  const std::vector<SimulatedRuntime*>& clients_;
  Duration duration_;
  std::map<std::string, Duration> free_times_;  // When the last fault of each host ends.
  std::vector<ScheduledFault> faults_;
};

void set_store_unreliable(MemoryStoreFaults& faults, bool is_unreliable) {
  faults = {};
  if (is_unreliable) {
    faults.max_latency = 30ms;
    faults.lost_reply_probability = 0.1;
    faults.late_commit_probability = 0.1;
    faults.stale_read_probability = 0.5;
    faults.lost_notification_probability = 0.5;
  }
}

void begin_host_fault(const ScheduledFault& fault, SimulatedNetwork& network, SimulatedCluster& cluster) {
  switch (fault.action) {
    case FaultAction::kKill:
      return cluster.kill_node(fault.node);
    case FaultAction::kLoseHost:
      return cluster.lose_host(fault.node);
    case FaultAction::kDrain:
      return cluster.drain_node(fault.node);
    case FaultAction::kPause:
      return fault.host->pause();
    case FaultAction::kPartition:
      return network.partition(*fault.host, *fault.peer);
    case FaultAction::kOneWayPartition:
      return network.partition_one_way(*fault.host, *fault.peer);
    default:
      return fault.host->reset_connections();
  }
}

void end_host_fault(const ScheduledFault& fault, SimulatedNetwork& network, SimulatedCluster& cluster) {
  if (fault.action <= FaultAction::kDrain) {
    cluster.restart_node(fault.node);
  } else if (fault.action == FaultAction::kPause) {
    fault.host->resume();
  } else if (fault.peer != nullptr) {
    network.heal(*fault.host, *fault.peer);
  }
}

}  // namespace

Duration draw_log_uniform(bench::Random& random, Duration minimum, Duration maximum) {
  const double ratio = to_seconds(maximum) / to_seconds(minimum);
  return from_seconds(to_seconds(minimum) * std::pow(ratio, random.generate_fraction()));
}

std::vector<ScheduledFault> generate_fault_schedule(bench::Random& random, SimulatedCluster& cluster,
                                                    const std::vector<SimulatedRuntime*>& clients,
                                                    Duration duration) {
  return ScheduleGenerator(random, cluster, clients, duration).generate_schedule();
}

ScheduledFault draw_maskable_fault(bench::Random& random, SimulatedCluster& cluster) {
  constexpr auto kMaskableFaults = std::to_array<std::pair<NodeKind, FaultAction>>(
      {{NodeKind::kController, FaultAction::kKill},
       {NodeKind::kController, FaultAction::kLoseHost},
       {NodeKind::kController, FaultAction::kDrain},
       {NodeKind::kController, FaultAction::kPause},
       {NodeKind::kController, FaultAction::kIsolate},
       {NodeKind::kController, FaultAction::kResetConnections},
       {NodeKind::kController, FaultAction::kStoreOutage},
       {NodeKind::kRelay, FaultAction::kDrain},
       {NodeKind::kWorker, FaultAction::kDrain}});
  const auto [kind, action] = kMaskableFaults.at(random.generate_below(kMaskableFaults.size()));
  const NodeId node{kind, random.generate_below(cluster.get_nodes(kind).size())};
  // The restart at the end of a drain must not interrupt the drain.
  const Duration min_duration = action == FaultAction::kDrain ? 6s : 100ms;
  return {.duration = draw_log_uniform(random, min_duration, 8s),
          .action = action,
          .node = node,
          .host = action == FaultAction::kStoreOutage ? nullptr : cluster.get_node(node).runtime};
}

std::string format_fault(const ScheduledFault& fault) {
  std::string text(kActionNames.at(to_integer(fault.action)));
  for (const SimulatedRuntime* host : {fault.host, fault.peer}) {
    text += host != nullptr ? " " + host->get_name() : "";
  }
  if (fault.action == FaultAction::kWorkerFault) {
    const Fault& worker_fault = fault.worker_fault;
    text += fmt::format(" mode={} probability={} delay_s={:.3f} period_s={}",
                        kFaultModeNames.at(to_integer(worker_fault.mode)), worker_fault.probability,
                        to_seconds(worker_fault.delay), to_seconds(worker_fault.period));
  } else if (fault.action == FaultAction::kLatency) {
    text += fmt::format(" latency_s={:.3f}", to_seconds(fault.latency));
  }
  for (const auto& [sender, receiver] : fault.cut_links) {
    text += fmt::format(" {}>{}", sender->get_name(), receiver->get_name());
  }
  return fmt::format("{} duration_s={:.3f}", text, to_seconds(fault.duration));
}

void apply_fault(const ScheduledFault& fault, bool is_active, SimulatedNetwork& network,
                 SimulatedCluster& cluster) {
  switch (fault.action) {
    case FaultAction::kWorkerFault:
      // With timer jitter, this fault can overlap an adjacent one that kills the worker.
      if (Worker* worker = cluster.get_node(fault.node).worker.get()) {
        worker->set_fault(is_active ? fault.worker_fault : Fault{});
      }
      return;
    case FaultAction::kLatency:
      return fault.host->set_extra_latency(is_active ? fault.latency : Duration::zero());
    case FaultAction::kIsolate:
      return network.set_isolated(*fault.host, is_active);
    case FaultAction::kStoreOutage:
      cluster.get_store().faults.is_unavailable = is_active;
      return;
    case FaultAction::kSplit:
      for (const auto& [sender, receiver] : fault.cut_links) {
        is_active ? network.partition_one_way(*sender, *receiver) : network.heal(*sender, *receiver);
      }
      return;
    case FaultAction::kStoreUnreliable:
      return set_store_unreliable(cluster.get_store().faults, is_active);
    default:
      return is_active ? begin_host_fault(fault, network, cluster) : end_host_fault(fault, network, cluster);
  }
}

bool is_always_corrupt(const ScheduledFault& fault) {
  return fault.action == FaultAction::kWorkerFault && fault.worker_fault.mode >= FaultMode::kEcho &&
         fault.worker_fault.probability == 1 && fault.worker_fault.period == Duration::zero();
}

}  // namespace privacy_relay::simulation
