#include "simulation/fault_schedule.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>

namespace privacy_relay::simulation {
namespace {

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
    // Each seed uses a random subset of the kinds of fault, so that rare combinations are not diluted.
    std::vector<std::function<void(Duration)>> generators = {
        [this](Duration start) { add_host_stalls(start); },
        [this](Duration start) { add_site_partition(start); },
        [this](Duration start) { add_pool_partition(start); },
        [this](Duration start) { add_domain_partition(start); },
        [this](Duration start) { add_client_partition(start); },
        [this](Duration start) { add_controller_outage(start, kMaxNodeFaultDuration * 2, 1); }};
    for (std::size_t index = 0; index < kFaultActionCount; ++index) {
      generators.emplace_back(
          [this, index](Duration start) { add_faults(static_cast<FaultAction>(index), start); });
    }
    std::erase_if(generators, [&, kept_generator = &generators.at(random_.generate_below(generators.size()))](
                                  const auto& generator) {
      return &generator != kept_generator && random_.generate_below(2) == 0;
    });
    const double mean_interval = to_seconds(draw_log_uniform(random_, 300ms, 3s));
    for (Duration start = 1s; start < duration_;
         start += from_seconds(random_.generate_exponential(mean_interval))) {
      select_element(generators)(start);
    }
    return take_faults();
  }

  std::vector<ScheduledFault> take_faults() {
    std::ranges::stable_sort(faults_, {}, &ScheduledFault::start);
    return std::move(faults_);
  }

  // Removes or delays every controller, or cuts at least `min_relay_count` relays off from all of them.
  void add_controller_outage(Duration start, Duration max_duration, std::size_t min_relay_count) {
    ScheduledFault fault{.start = start, .duration = draw_log_uniform(random_, 1s, max_duration)};
    fault.action = select_element(std::array{FaultAction::kKill, FaultAction::kLoseHost, FaultAction::kPause,
                                             FaultAction::kSlowCpu, FaultAction::kSplit});
    if (fault.action == FaultAction::kSplit) {
      const std::vector<SimulatedNode>& relays = cluster_.get_nodes(NodeKind::kRelay);
      const std::uint32_t first_index = random_.generate_below(relays.size());
      for (std::uint32_t count =
               min_relay_count + random_.generate_below(relays.size() - min_relay_count + 1);
           count > 0; --count) {
        SimulatedRuntime* const relay = relays[(first_index + count) % relays.size()].runtime;
        for (const SimulatedNode& controller : cluster_.get_nodes(NodeKind::kController)) {
          fault.cut_links.insert(fault.cut_links.end(),
                                 {{relay, controller.runtime}, {controller.runtime, relay}});
        }
      }
      add_fault(fault);
      return;
    }
    if (random_.generate_below(2) == 0) {
      add_fault({.start = start, .duration = fault.duration, .action = FaultAction::kStoreOutage});
    }
    fault.cpu_slowdown = draw_cpu_slowdown();
    for (std::uint32_t index = 0; index < bench::kControllerCount; ++index) {
      fault.node = {NodeKind::kController, index};
      fault.host = cluster_.get_node(fault.node).runtime;
      add_fault(fault);
    }
  }

  // Cuts some relays off from all workers, from one failure domain, from all others, or from random workers.
  void add_pool_partition(Duration start) {
    const std::uint32_t domain = random_.generate_below(cluster_.get_scenario().failure_domain_count);
    const auto is_in_domain = [&](NodeId id) { return cluster_.get_failure_domain(id) == domain; };
    const NodeFilter is_cut_worker = select_element(std::to_array<NodeFilter>(
        {[](NodeId /*id*/) { return true; }, is_in_domain, std::not_fn(is_in_domain), draw_node_filter()}));
    const std::vector<SimulatedRuntime*> workers = list_hosts({NodeKind::kWorker}, is_cut_worker);
    add_partition(start, draw_log_uniform(random_, 1s, kMaxNodeFaultDuration), workers,
                  list_hosts({NodeKind::kRelay}, draw_node_filter()));
  }

  void add_disabling_partition(Duration start, std::uint32_t relay_count) {
    const bench::Scenario& scenario = cluster_.get_scenario();
    const bool keeps_one_domain =
        scenario.verifier == VerifierKind::kWitness && random_.generate_below(3) > 0;
    const std::uint32_t domain = random_.generate_below(scenario.failure_domain_count);
    const std::uint32_t offset = random_.generate_below(scenario.relay_count);
    add_partition(
        start, kMaxNodeFaultDuration,
        list_hosts({NodeKind::kWorker},
                   [&](NodeId id) { return !keeps_one_domain || cluster_.get_failure_domain(id) != domain; }),
        list_hosts({NodeKind::kRelay},
                   [&](NodeId id) { return (id.index + offset) % scenario.relay_count < relay_count; }));
  }

  // Pauses, isolates or slows a random share of the workers, or gives them a fault mode.
  void add_pool_shortage(Duration start) {
    ScheduledFault fault{.start = start,
                         .duration = draw_log_uniform(random_, 1s, kMaxNodeFaultDuration),
                         .action = select_element(std::array{FaultAction::kPause, FaultAction::kIsolate,
                                                             FaultAction::kWorkerFault}),
                         .worker_fault = draw_worker_fault()};
    const NodeFilter is_target = draw_node_filter();
    for (; fault.node.index < cluster_.get_scenario().worker_count; ++fault.node.index) {
      if (is_target(fault.node)) {
        fault.host = cluster_.get_node(fault.node).runtime;
        add_fault(fault);
      }
    }
  }

 private:
  using NodeFilter = std::function<bool(NodeId)>;

  // The filter accepts each node with one probability, between 0.3 and 1.
  NodeFilter draw_node_filter() {
    return [this, probability = 0.3 + 0.7 * random_.generate_fraction()](NodeId /*id*/) {
      return random_.generate_fraction() < probability;
    };
  }

  std::vector<SimulatedRuntime*> list_hosts(const std::vector<NodeKind>& kinds, const NodeFilter& filter) {
    std::vector<SimulatedRuntime*> hosts;
    for (const NodeKind kind : kinds) {
      for (NodeId id{kind, 0}; id.index < cluster_.get_nodes(kind).size(); ++id.index) {
        if (filter(id)) {
          hosts.push_back(cluster_.get_node(id).runtime);
        }
      }
    }
    return hosts;
  }

  // Cuts every link between `first_hosts` and `second_hosts`, in both directions.
  void add_partition(Duration start, Duration duration, const std::vector<SimulatedRuntime*>& first_hosts,
                     const std::vector<SimulatedRuntime*>& second_hosts) {
    ScheduledFault fault{.start = start, .duration = duration, .action = FaultAction::kSplit};
    for (SimulatedRuntime* first : first_hosts) {
      for (SimulatedRuntime* second : second_hosts) {
        fault.cut_links.insert(fault.cut_links.end(), {{first, second}, {second, first}});
      }
    }
    add_fault(fault);
  }

  // Cuts the nodes of one failure domain off from all other nodes. Clients reach both sides.
  void add_domain_partition(Duration start) {
    const std::uint32_t domain = random_.generate_below(cluster_.get_scenario().failure_domain_count);
    const auto is_in_domain = [&](NodeId id) { return cluster_.get_failure_domain(id) == domain; };
    const std::vector kinds(kSimulatedNodeKinds.begin(), kSimulatedNodeKinds.end());
    add_partition(start, draw_log_uniform(random_, 1s, kMaxNodeFaultDuration),
                  list_hosts(kinds, is_in_domain), list_hosts(kinds, std::not_fn(is_in_domain)));
  }

  // Cuts one client off from some relays and controllers.
  void add_client_partition(Duration start) {
    SimulatedRuntime* const client = select_element(clients_);
    const Duration duration = draw_log_uniform(random_, 300ms, kMaxClientFaultDuration);
    add_partition(start, duration, {client},
                  list_hosts({NodeKind::kRelay, NodeKind::kController}, draw_node_filter()));
  }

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

  // The random clusters use about 1% of each core, so the larger factors overload a node.
  double draw_cpu_slowdown() { return 10 * std::pow(300, random_.generate_fraction()); }

  // Every node of one role stalls repeatedly, each at its own times.
  void add_host_stalls(Duration start) {
    const Duration end = start + draw_log_uniform(random_, 1s, kMaxNodeFaultDuration);
    const double mean_length = to_seconds(draw_log_uniform(random_, 10ms, 200ms));
    const double mean_gap = to_seconds(draw_log_uniform(random_, 20ms, 2s));
    const auto draw_gap = [&] { return from_seconds(random_.generate_exponential(mean_gap)); };
    for (const SimulatedNode& node : cluster_.get_nodes(select_kind())) {
      ScheduledFault fault{.action = FaultAction::kPause, .host = node.runtime};
      for (fault.start = start + draw_gap(); fault.start < end; fault.start += fault.duration + draw_gap()) {
        fault.duration = from_seconds(random_.generate_exponential(mean_length));
        add_fault(fault);
      }
    }
  }

  // Splits the relays and the controllers into two sides, both of which reach the workers.
  void add_site_partition(Duration start) {
    const Duration duration = draw_log_uniform(random_, 4s, 2 * kMaxNodeFaultDuration);
    std::array<std::vector<SimulatedRuntime*>, 2> sides;
    for (const auto& [kind, probability] :
         {std::pair(NodeKind::kRelay, 0.6), std::pair(NodeKind::kController, 0.25)}) {
      for (const SimulatedNode& node : cluster_.get_nodes(kind)) {
        sides.at(random_.generate_fraction() < probability ? 1 : 0).push_back(node.runtime);
      }
    }
    add_partition(start, duration, sides[0], sides[1]);
  }

  NodeKind select_target_kind(FaultAction action) {
    if (action == FaultAction::kReplace) {
      return select_element(std::array{NodeKind::kWorker, NodeKind::kRelay, NodeKind::kRelay});
    }
    if ((action >= FaultAction::kReuseAddress && action <= FaultAction::kResetClients) ||
        action == FaultAction::kGrayLink) {
      return NodeKind::kRelay;
    }
    return action == FaultAction::kWorkerFault ? NodeKind::kWorker : select_kind();
  }

  worker::Fault draw_worker_fault() {
    worker::Fault fault{.mode = static_cast<worker::FaultMode>(
                            1 + random_.generate_below(to_integer(worker::FaultMode::kWrongReference)))};
    fault.probability = select_element(std::array{1.0, 1.0, 1.0, 0.3, 0.01});
    fault.period = select_element(std::array<Duration, 5>{0s, 0s, 0s, 400ms, 3s});
    if (fault.mode == worker::FaultMode::kSlow ||
        (fault.mode == worker::FaultMode::kStall && random_.generate_below(2) == 0)) {
      fault.delay = draw_log_uniform(random_, 40ms, 2s);
    }
    return fault;
  }

  void draw_cut_links(ScheduledFault& fault) {
    std::vector<std::pair<SimulatedRuntime*, std::uint32_t>> sides;
    for (const NodeKind kind : kSimulatedNodeKinds) {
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
    fault.node.kind = select_target_kind(action);
    if (action == FaultAction::kWorkerFault) {
      fault.worker_fault = draw_worker_fault();
      fault.duration = draw_log_uniform(random_, 1s, kMaxNodeFaultDuration);
    }
    fault.cpu_slowdown = draw_cpu_slowdown();
    fault.latency = draw_log_uniform(random_, 1ms, 400ms);
    fault.link = select_element(std::to_array<LinkConditions>(
        {{.delay = fault.latency},
         {.loss_probability = random_.generate_fraction() / 3},
         {.bytes_per_second = 1e5 * std::pow(30, random_.generate_fraction())}}));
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

  void add_fault(ScheduledFault fault) {
    fault.duration = std::min(fault.duration, duration_ - fault.start);
    const char* const shared_target = fault.action == FaultAction::kSplit ? "network" : "store";
    Duration& free_time = free_times_[fault.host == nullptr ? shared_target : fault.host->get_name()];
    if (fault.start > free_time && fault.duration > Duration::zero() &&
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

std::vector<ScheduledFault> draw_controller_outage(bench::Random& random, SimulatedCluster& cluster) {
  constexpr Duration kMaxOutageDuration = 60s;
  const std::vector<SimulatedRuntime*> clients;
  ScheduleGenerator generator(random, cluster, clients, 2 * kMaxOutageDuration);
  generator.add_controller_outage(1ms, kMaxOutageDuration, cluster.get_scenario().relay_count);
  return generator.take_faults();
}

std::vector<ScheduledFault> draw_pool_outage(bench::Random& random, SimulatedCluster& cluster) {
  const std::vector<SimulatedRuntime*> clients;
  ScheduleGenerator generator(random, cluster, clients, 2 * kMaxNodeFaultDuration);
  random.generate_below(2) == 0 ? generator.add_pool_partition(1ms) : generator.add_pool_shortage(1ms);
  return generator.take_faults();
}

ScheduledFault draw_disabling_partition(bench::Random& random, SimulatedCluster& cluster,
                                        std::uint32_t relay_count) {
  const std::vector<SimulatedRuntime*> clients;
  ScheduleGenerator generator(random, cluster, clients, 2 * kMaxNodeFaultDuration);
  generator.add_disabling_partition(1ms, relay_count);
  return generator.take_faults().at(0);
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
       {NodeKind::kWorker, FaultAction::kReplace},
       {NodeKind::kWorker, FaultAction::kDrain}});
  const auto [kind, action] = kMaskableFaults.at(random.generate_below(kMaskableFaults.size()));
  const NodeId node{kind, random.generate_below(cluster.get_nodes(kind).size())};
  // The restart at the end of a drain must not interrupt the drain.
  const Duration min_duration = action == FaultAction::kDrain || action == FaultAction::kReplace ? 6s : 100ms;
  return {.duration = draw_log_uniform(random, min_duration, 8s),
          .action = action,
          .node = node,
          .host = action == FaultAction::kStoreOutage ? nullptr : cluster.get_node(node).runtime};
}

}  // namespace privacy_relay::simulation
