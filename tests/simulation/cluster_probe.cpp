#include "simulation/cluster_probe.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/bench/metric_samples.h"
#include "protocol/codec.h"

namespace privacy_relay::simulation {
namespace {

constexpr Duration kNodeSampleInterval = 1s;
constexpr auto kRoleNames = std::to_array<std::string_view>({"client", "relay", "worker", "controller"});

double to_milliseconds(Duration duration) {
  return to_seconds(duration) * 1e3;
}

}  // namespace

ClusterProbe::ClusterProbe(SimulatedNetwork& network, SimulatedCluster& cluster,
                           const bench::Scenario& scenario, bench::PartialReport& report,
                           const std::list<SimulatedCluster>& other_cells)
    : network_(network),
      cluster_(cluster),
      other_cells_(other_cells),
      scenario_(scenario),
      report_(report),
      start_time_(network.now()),
      first_worker_node_index_(cluster.get_node({NodeKind::kWorker, 0}).runtime->get_index()),
      first_relay_node_index_(cluster.get_node({NodeKind::kRelay, 0}).runtime->get_index()),
      frame_counts_(scenario.relay_count),
      workers_(scenario.worker_count),
      worker_timer_(cluster.get_driver(), bench::kTimelineInterval, [this] { sample_workers(); }),
      node_timer_(cluster.get_driver(), kNodeSampleInterval, [this] { sample_nodes(); }) {
  sample_nodes();
  cluster.get_driver().post_task(scenario.warmup, [this] {
    sample_quarantines();
    has_warmup_ended_ = true;
  });
  network.set_message_observer(
      [this](const SimulatedRuntime& sender, const SimulatedRuntime& receiver, const Message& message) {
        observe_message(sender, receiver, message);
      });
}

ClusterProbe::~ClusterProbe() {
  network_.set_message_observer({});
}

bool ClusterProbe::is_measuring() const {
  const Duration elapsed = network_.now() - start_time_;
  return elapsed > scenario_.warmup && elapsed <= scenario_.duration;
}

void ClusterProbe::observe_message(const SimulatedRuntime& sender, const SimulatedRuntime& receiver,
                                   const Message& message) {
  if (is_measuring()) {
    Traffic& traffic = traffic_[{sender.get_role(), receiver.get_role(), message.type}];
    ++traffic.message_count;
    traffic.byte_count += sizeof(MessageHeader) + message.body.size();
  }
  if (message.type == MessageType::kDispatch) {
    observe_dispatch(sender.get_index() - first_relay_node_index_,
                     receiver.get_index() - first_worker_node_index_, message);
  }
}

void ClusterProbe::observe_dispatch(std::size_t relay_index, std::size_t worker_index,
                                    const Message& message) {
  const auto header = parse_header<DispatchHeader>(message).value_or(DispatchHeader{});
  const bool is_canary = is_canary_id(header.binding.stream);
  (is_canary ? canary_count_ : real_frame_count_) += is_measuring() ? 1 : 0;
  if (is_canary || relay_index >= frame_counts_.size()) {
    return;
  }
  ++frame_counts_.at(relay_index)[worker_index];
  WorkerRecord& worker = workers_.at(worker_index);
  if (worker.fault_start_time) {
    report_.record_maximum(bench::kQuarantineMaximum,
                           to_milliseconds(network_.now() - *worker.fault_start_time));
  } else if (worker.fault_end_time) {
    report_.record_maximum(bench::kReadmissionMaximum,
                           to_milliseconds(network_.now() - *worker.fault_end_time));
    worker.fault_end_time.reset();
  }
}

void ClusterProbe::record_worker_event(const bench::Event& event, std::uint32_t worker_index,
                                       bool is_active) {
  WorkerRecord& worker = workers_.at(worker_index);
  quarantines_.exclude_worker(cluster_.get_node({NodeKind::kWorker, worker_index}).runtime->get_name());
  // A periodic pause does not change which frames the worker may receive.
  if (event.action == bench::EventAction::kPause && event.period) {
    return;
  }
  worker.fault_start_time.reset();
  worker.fault_end_time.reset();
  if (event.requires_quarantine()) {
    (is_active ? worker.fault_start_time : worker.fault_end_time) = network_.now();
  }
}

void ClusterProbe::sample_workers() {
  std::uint64_t load_count = 0;
  Duration busy_time{};
  for (std::uint32_t index = 0; index < workers_.size(); ++index) {
    const worker::Worker* const worker = cluster_.get_node({NodeKind::kWorker, index}).worker.get();
    if (worker == nullptr) {
      continue;
    }
    WorkerRecord& record = workers_[index];
    if (std::exchange(record.incarnation, worker->get_incarnation()) != worker->get_incarnation()) {
      record.statistics = {};
    }
    const worker::WorkerStatistics previous = std::exchange(record.statistics, worker->get_statistics());
    load_count += record.statistics.reference_load_count - previous.reference_load_count;
    busy_time += record.statistics.busy_slot_time - previous.busy_slot_time;
  }
  report_.add_to_series("timeline/reference_loads",
                        (network_.now() - start_time_) / bench::kTimelineInterval - 1,
                        static_cast<double>(load_count));
  if (is_measuring()) {
    report_.sums[bench::kReferenceLoadsSum] += static_cast<double>(load_count);
    report_.sums[bench::kBusySlotSecondsSum] += to_seconds(busy_time);
  }
}

void ClusterProbe::sample_nodes() {
  const double measured_seconds = to_seconds(scenario_.duration - scenario_.warmup);
  for (const NodeKind kind : kSimulatedNodeKinds) {
    const std::string prefix = fmt::format("roles/{}/", get_name(kind));
    double total_seconds = 0;
    double max_seconds = 0;
    double max_measured_seconds = 0;
    std::size_t max_connection_count = 0;
    std::size_t max_worker_connection_count = 0;
    const auto sample_node = [&](const SimulatedNode& node) {
      CpuRecord& record = cpu_records_[node.runtime];
      const Duration cpu_time = node.runtime->get_processor().get_cpu_time();
      const double seconds = to_seconds(cpu_time - std::exchange(record.cpu_time, cpu_time));
      record.measured_seconds += is_measuring() ? seconds : 0;
      total_seconds += seconds;
      max_seconds = std::max(max_seconds, seconds);
      max_measured_seconds = std::max(max_measured_seconds, record.measured_seconds);
      max_connection_count = std::max(max_connection_count, node.runtime->get_connection_count());
      if (kind == NodeKind::kRelay) {
        max_worker_connection_count =
            std::max(max_worker_connection_count, node.runtime->count_connections(Role::kWorker));
      }
    };
    std::ranges::for_each(cluster_.get_nodes(kind), sample_node);
    for (const SimulatedCluster& cell : other_cells_) {
      std::ranges::for_each(cell.get_nodes(kind), sample_node);
    }
    if (network_.now() == start_time_ || network_.now() - start_time_ > scenario_.duration) {
      continue;
    }
    report_.sums[prefix + "cpu_seconds"] += is_measuring() ? total_seconds : 0;
    report_.add_to_series(fmt::format("node_timeline/cpu_seconds/{}", get_name(kind)),
                          (network_.now() - start_time_ - 1ns) / kNodeSampleInterval, total_seconds);
    report_.record_maximum(prefix + "max_process_cpu_cores", max_seconds / to_seconds(kNodeSampleInterval));
    report_.record_maximum(prefix + "busiest_process_cpu_cores", max_measured_seconds / measured_seconds);
    report_.record_maximum(prefix + "max_sockets", static_cast<double>(max_connection_count));
    report_.record_maximum(bench::kWorkerConnectionsMaximum,
                           static_cast<double>(max_worker_connection_count));
  }
}

void ClusterProbe::sample_quarantines() {
  double suspension_count = 0;
  for (bench::MetricSample& sample : bench::parse_metric_samples(cluster_.get_metrics().serialize())) {
    if (sample.name == bench::kWorkerQuarantinesMetric && sample.labels.contains("worker")) {
      ++report_.sums[bench::kQuarantineSamplesSum];
      quarantines_.record_sample(sample.labels["node"], sample.labels["worker"], sample.value,
                                 has_warmup_ended_);
    }
    suspension_count += sample.name == bench::kWorkerSuspensionsMetric ? sample.value : 0;
  }
  const double increase = suspension_count - std::exchange(suspension_count_, suspension_count);
  report_.sums[bench::kSuspensionsSum] += has_warmup_ended_ ? increase : 0;
}

void ClusterProbe::record_totals() {
  sample_quarantines();
  report_.sums[bench::kWorkerFramesSum] = static_cast<double>(real_frame_count_);
  report_.sums[bench::kWorkerCanariesSum] = static_cast<double>(canary_count_);
  for (const WorkerRecord& worker : workers_) {
    if (worker.fault_end_time) {
      report_.record_maximum(bench::kReadmissionMaximum,
                             to_milliseconds(network_.now() - *worker.fault_end_time));
    }
  }
  const double seconds = to_seconds(scenario_.duration - scenario_.warmup);
  for (const auto& [key, traffic] : traffic_) {
    const auto& [sender, receiver, type] = key;
    const std::string name = fmt::format("traffic/{}_to_{}/{:#06x}/", kRoleNames.at(to_integer(sender)),
                                         kRoleNames.at(to_integer(receiver)), to_integer(type));
    report_.sums[name + "messages_per_second"] = static_cast<double>(traffic.message_count) / seconds;
    report_.sums[name + "bytes_per_second"] = static_cast<double>(traffic.byte_count) / seconds;
  }
}

}  // namespace privacy_relay::simulation
