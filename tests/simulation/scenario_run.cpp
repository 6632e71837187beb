#include "simulation/scenario_run.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "app/bench/metric_samples.h"
#include "app/bench/pause_schedule.h"
#include "simulation/scheduled_fault.h"

namespace privacy_relay::simulation {
namespace {

using bench::EventAction;

constexpr std::size_t kStreamsPerShard = 2000;
constexpr std::size_t kStreamsPerLoadThread = 200;  // As in `bench` at 30 frames/s.
constexpr Duration kLoadFinishTimeout = 60s;
constexpr Duration kStoreElectionTime = 1500ms;
constexpr int kStoreMajority = bench::kStoreCount / 2 + 1;

ScheduledFault create_fault(const bench::Event& event) {
  switch (event.action) {
    case EventAction::kPause:
      return {.action = FaultAction::kPause};
    case EventAction::kDrain:
      return {.action = FaultAction::kDrain};
    case EventAction::kPartition:
      return {.action = FaultAction::kIsolate};
    case EventAction::kFault:
      return {.action = FaultAction::kWorkerFault,
              .worker_fault = {worker::parse_fault_mode(event.mode).value_or(worker::FaultMode::kNone),
                               event.probability, event.delay.value_or(0s), event.period.value_or(0s),
                               event.duty}};
    default:
      return {.action = FaultAction::kKill};
  }
}

std::string describe_cell(const SimulatedCluster& cell) {
  Duration busiest_time{};
  for (const SimulatedNode& node : cell.get_nodes(NodeKind::kController)) {
    busiest_time = std::max(busiest_time, node.runtime->get_processor().get_cpu_time());
  }
  return fmt::format("cell {}: {}; the busiest controller has used {:.1f} s\n",
                     to_integer(cell.get_config().cell), cell.format_state(), to_seconds(busiest_time));
}

}  // namespace

ScenarioRun::ScenarioRun(const bench::Scenario& scenario, const ScenarioOptions& options)
    : scenario_(scenario),
      options_(options),
      plan_(bench::create_load_plan(scenario)),
      network_(scenario.seed, options.network) {
  for (std::uint32_t id = 1; id < options.cell_count; ++id) {
    faces_.add_cell(other_cells_.emplace_back(
        network_, scenario_, create_cell_config(options.config, CellId{id}, options.cell_count)));
  }
  degrade_hosts();
}

void ScenarioRun::degrade_hosts() {
  bench::Random random{scenario_.seed};
  for (const NodeKind kind : kSimulatedNodeKinds) {
    for (const SimulatedNode& node : cluster_.get_nodes(kind)) {
      node.runtime->get_processor().set_slowdown(options_.cpu_slowdown);
      node.runtime->get_processor().set_stolen_fraction(options_.max_stolen_fraction *
                                                        random.generate_fraction());
    }
  }
}

bench::PartialReport ScenarioRun::run_scenario() {
  if (!faces_.register_creators(network_, scenario_, plan_.get_creator_count()) ||
      !cluster_.start_data_plane() ||
      !std::ranges::all_of(other_cells_, &SimulatedCluster::start_data_plane)) {
    report_.failures.push_back("the cluster did not start: " + cluster_.format_state());
    return report_;
  }
  spdlog::info("the load starts");
  probe_ = std::make_unique<ClusterProbe>(network_, cluster_, scenario_, report_, other_cells_);
  start_load();
  schedule_events();
  schedule_stalls();
  const PeriodicTimer progress_timer(cluster_.get_driver(), 5s,
                                     [this] { spdlog::info(cluster_.format_state()); });
  network_.run_for(scenario_.duration);
  probe_->record_totals();
  if (!other_cells_.empty()) {
    cell_summary_ = describe_cell(cluster_);
    for (const SimulatedCluster& cell : other_cells_) {
      cell_summary_ += describe_cell(cell);
    }
  }
  const TimePoint deadline = network_.now() + kLoadFinishTimeout;
  while (!std::ranges::all_of(loads_, &bench::Load::is_finished)) {
    if (network_.now() > deadline) {
      report_.failures.emplace_back("the load did not finish");
      break;
    }
    network_.run_for(100ms);
  }
  for (const bench::Load& load : loads_) {
    report_.add_load_statistics(load.get_statistics());
  }
  return report_;
}

void ScenarioRun::start_load() {
  const auto get_token = [](CreatorId /*creator*/) { return "token"; };
  const std::size_t shard_size = options_.core_stalls.share > 0 ? kStreamsPerLoadThread : kStreamsPerShard;
  const auto shard_count = scenario_.has_colocated_clients
                               ? scenario_.relay_count
                               : static_cast<std::uint32_t>(plan_.streams.size() / shard_size + 1);
  for (std::uint32_t index = 0; index < shard_count; ++index) {
    Runtime& runtime =
        *load_hosts_.emplace_back(&cluster_.add_host(fmt::format("load-{}", index), Role::kClient));
    loads_.emplace_back(
        runtime, scenario_, plan_,
        bench::LoadOptions{.start_time = runtime.now(),
                           .shard_index = index,
                           .shard_count = shard_count,
                           .cells = cluster_.get_config().get_cell_addresses(),
                           .get_publish_token = get_token,
                           .get_subscribe_token = get_token,
                           .transform = cluster_.get_known_transform(),
                           .shares_controller_connections = options_.shares_controller_connections,
                           .shares_relay_connections = options_.shares_relay_connections,
                           .zone = scenario_.get_zone(index)},
        faces_);
  }
}

void ScenarioRun::schedule_events() {
  for (std::size_t index = 0; index < scenario_.events.size(); ++index) {
    const bench::Event& event = scenario_.events[index];
    // The index keeps simultaneous events in order. An event begins after those that end at the same time.
    cluster_.get_driver().post_task(event.start + Duration(index + 1), [this, &event, index] {
      const std::vector<std::uint32_t> targets = selector_.select_targets(index, get_selection_scores(event));
      for (const std::uint32_t target : targets) {
        report_.add_event_target(index, fmt::format("{}-{}", get_name(event.target), target));
      }
      if (event.target == NodeKind::kWorker) {
        probe_->sample_quarantines();
      }
      if (event.action == EventAction::kPause && event.period) {
        for (const std::uint32_t target : targets) {
          schedule_periodic_pauses(index, target);
        }
        return;
      }
      set_event_active(event, targets, true);
      // A store outage without an end is undone after the load, so that the writes can be read back.
      if (event.end || event.target == NodeKind::kStore) {
        const Duration duration = event.end.value_or(scenario_.duration) - event.start - Duration(index + 1);
        cluster_.get_driver().post_task(duration,
                                        [this, &event, targets] { set_event_active(event, targets, false); });
      }
    });
  }
}

void ScenarioRun::schedule_stalls() {
  std::vector<SimulatedRuntime*> hosts = load_hosts_;
  for (const NodeKind kind : kSimulatedNodeKinds) {
    for (const SimulatedNode& node : cluster_.get_nodes(kind)) {
      hosts.push_back(node.runtime);
    }
  }
  schedule_core_stalls(options_.core_stalls, hosts, scenario_.warmup, scenario_.duration, scenario_.seed,
                       cluster_.get_driver());
}

void ScenarioRun::schedule_periodic_pauses(std::size_t event_index, std::uint32_t node_index) {
  const bench::Event& event = scenario_.events[event_index];
  for (const bench::PauseInterval& pause : bench::list_periodic_pauses(scenario_, event_index, node_index)) {
    for (const auto& [time, is_active] : {std::pair(pause.start, true), std::pair(pause.end, false)}) {
      cluster_.get_driver().post_task(time - event.start, [this, &event, node_index, is_active = is_active] {
        set_event_active(event, {node_index}, is_active);
      });
    }
  }
}

std::vector<double> ScenarioRun::count_relay_streams() const {
  std::vector<double> counts(scenario_.relay_count);
  for (const bench::MetricSample& sample : bench::parse_metric_samples(get_metrics().serialize())) {
    if (bench::is_active_stream_gauge(sample)) {
      const std::size_t index = parse_node_index(sample.labels.at("node"));
      counts.at(index) = cluster_.get_nodes(NodeKind::kRelay)[index].relay ? sample.value : 0;
    }
  }
  return counts;
}

std::vector<double> ScenarioRun::get_selection_scores(const bench::Event& event) const {
  std::vector<double> scores(scenario_.get_node_count(event.target));
  if (event.selection == bench::Selection::kSameRelay) {
    return bench::score_workers_by_relay(count_relay_streams(), probe_->get_frame_counts(), scores.size());
  }
  if (event.target == NodeKind::kRelay) {
    return count_relay_streams();
  }
  if (event.target != NodeKind::kStore) {
    const controller::Controller* const leader = cluster_.find_leader();
    std::ranges::transform(cluster_.get_nodes(event.target), scores.begin(),
                           [leader](const SimulatedNode& node) {
                             return node.worker ? node.worker->get_statistics().real_frame_count
                                                : node.controller.get() == leader;
                           });
  }
  return scores;
}

void ScenarioRun::set_event_active(const bench::Event& event, const std::vector<std::uint32_t>& targets,
                                   bool is_active) {
  spdlog::info("{} of {} {} on {} {}", is_active ? "begin" : "end", get_name(event.action), event.mode,
               get_name(event.target), fmt::join(targets, ","));
  if (event.target == NodeKind::kStore) {
    apply_store_event(event, static_cast<int>(targets.size()), is_active);
    return;
  }
  ScheduledFault fault = create_fault(event);
  for (const std::uint32_t index : targets) {
    fault.node = {event.target, index};
    const SimulatedNode& node = cluster_.get_node(fault.node);
    fault.host = node.runtime;
    if (event.action != EventAction::kFault || node.worker) {
      apply_fault(fault, is_active, network_, cluster_);
    }
    if (event.target == NodeKind::kRelay && event.action == EventAction::kPause && event.period &&
        scenario_.has_colocated_clients) {
      fault.host = load_hosts_.at(index);
      apply_fault(fault, is_active, network_, cluster_);
    }
    if (event.target == NodeKind::kWorker) {
      probe_->record_worker_event(event, index, is_active);
    }
  }
}

// The in-memory store has no members. It is unavailable while a majority would be, and during an election.
void ScenarioRun::apply_store_event(const bench::Event& event, int member_count, bool is_active) {
  const auto add_missing_votes = [this](int vote_count) {
    missing_store_vote_count_ += vote_count;
    cluster_.get_store().faults.is_unavailable = missing_store_vote_count_ >= kStoreMajority;
  };
  const bool needs_election =
      is_active ? event.selection == bench::Selection::kLeader : missing_store_vote_count_ >= kStoreMajority;
  add_missing_votes(member_count * (is_active ? 1 : -1));
  if (needs_election) {
    add_missing_votes(kStoreMajority);
    cluster_.get_driver().post_task(kStoreElectionTime,
                                    [add_missing_votes] { add_missing_votes(-kStoreMajority); });
  }
}

void scale_scenario(bench::Scenario& scenario, double factor) {
  const auto scale_count = [factor](std::uint32_t& count) {
    count = static_cast<std::uint32_t>(std::ceil(count * factor - 1e-6));
  };
  scale_count(scenario.relay_count);
  scale_count(scenario.worker_count);
  scale_count(scenario.creator_count);
  scenario.writes_per_second *= factor;
  for (bench::StreamGroup& group : scenario.stream_groups) {
    scale_count(group.count);
    scale_count(group.subscriber_count);
  }
  for (bench::Event& event : scenario.events) {
    if (event.target == NodeKind::kWorker || event.target == NodeKind::kRelay) {
      scale_count(event.count);
    }
  }
  for (bench::Limit& limit : scenario.limits) {
    if (limit.field.ends_with("_streams") || limit.field.ends_with("_writes")) {
      limit.value = std::floor(limit.value * factor + 1e-6);
    }
  }
}

}  // namespace privacy_relay::simulation
