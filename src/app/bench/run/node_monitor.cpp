#include "app/bench/run/node_monitor.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "app/bench/metric_samples.h"
#include "foundation/security/keys.h"

namespace privacy_relay::bench {
namespace {

constexpr Duration kSampleInterval = 1s;
constexpr Duration kSampleTimeout = 10s;
// An event can discard a process's counters or exclude workers from false_quarantines, so a sample precedes
// it.
constexpr Duration kEventSampleLead = 30ms;
constexpr Duration kRelayKillWindow = 2s;

bool is_relay_kill(const Event& event) {
  return event.target == NodeKind::kRelay && event.action == EventAction::kKill;
}

std::set<Duration> list_sample_times(const Scenario& scenario) {
  std::set<Duration> times = {scenario.warmup, scenario.duration, scenario.duration + kLastSampleDelay};
  for (Duration time = 0s; time < scenario.duration; time += kSampleInterval) {
    times.insert(time);
  }
  for (const Event& event : scenario.events) {
    times.insert(std::max<Duration>(event.start - kEventSampleLead, 0s));
    if (is_relay_kill(event)) {
      times.insert({event.start, std::min(event.start + kRelayKillWindow, scenario.duration)});
    }
  }
  return times;
}

double count_sockets(pid_t pid) {
  double socket_count = 0;
  std::error_code error;  // The process or a descriptor may disappear meanwhile.
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end; entry != end;
       entry.increment(error)) {
    socket_count += std::filesystem::is_socket(entry->path(), error) ? 1 : 0;
  }
  return socket_count;
}

// Converts `privacy_relay_a_total{loop="0",reason="b"}` to the report field "a_total{reason=b}".
std::string get_counter_name(const MetricSample& sample) {
  std::vector<std::string> labels;
  for (const auto& [name, value] : sample.labels) {
    if (name != "loop" && name != "worker") {
      labels.push_back(name + "=" + value);
    }
  }
  std::string name =
      labels.empty() ? sample.name : fmt::format("{}{{{}}}", sample.name, fmt::join(labels, ","));
  std::ranges::replace(name, '/', '_');
  std::ranges::replace(name, '~', '_');
  return name;
}

}  // namespace

NodeMonitor::NodeMonitor(RunContext& context) : context_(context) {
  for (const Duration time : list_sample_times(context.scenario)) {
    context.schedule_task(time, [this, time] { sample_nodes(time); });
  }
}

void NodeMonitor::sample_nodes(Duration time) {
  for (const std::size_t node_id : context_.cluster.get_local_node_indexes()) {
    sample_process(node_id, time);
    if (nodes_[node_id].pid != 0 && !context_.stopped_node_ids.contains(node_id)) {
      sample_counters(node_id, time);
    }
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const Duration cpu_time = std::chrono::seconds(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
                            std::chrono::microseconds(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
  record_cpu_time("generator", time, cpu_time - std::exchange(generator_cpu_time_, cpu_time));
  context_.report.record_maximum("roles/generator/peak_rss_bytes",
                                 static_cast<double>(usage.ru_maxrss) * 1024);
  previous_sample_time_ = time;
}

void NodeMonitor::sample_process(std::size_t node_id, Duration time) {
  const NodePlan& node = context_.get_node(node_id);
  NodeState& state = nodes_[node_id];
  const pid_t pid = context_.cluster.get_pid(node_id);
  state.is_starting = pid != state.pid;
  if (state.is_starting) {
    state.pid = pid;
    state.counters.clear();
  }
  const std::optional<int> exit_code = context_.cluster.get_exit_code(node_id);
  if (exit_code && !context_.stopped_node_ids.contains(node_id) && !std::exchange(state.has_crashed, true)) {
    context_.report.failures.push_back(
        fmt::format("{} exited unexpectedly with {} before {} s", node.name, *exit_code, to_seconds(time)));
  }
  const std::string role_name(get_role_name(node.role));
  const ResourceUsage usage = context_.cluster.get_resource_usage(node_id);
  record_cpu_time(role_name, time, usage.cpu_time - std::exchange(state.cpu_time, usage.cpu_time));
  if (time == context_.scenario.warmup) {
    state.warmup_cpu_time = state.cpu_time;
  } else if (time == context_.scenario.duration) {
    context_.report.record_maximum(
        "roles/" + role_name + "/busiest_process_cpu_cores",
        to_seconds(state.cpu_time - state.warmup_cpu_time) / to_seconds(time - context_.scenario.warmup));
  }
  context_.report.record_maximum("roles/" + role_name + "/peak_rss_bytes",
                                 static_cast<double>(usage.peak_rss_bytes));
  const Duration socket_sample_time = context_.scenario.duration - kSampleInterval;
  if (previous_sample_time_ < socket_sample_time && time >= socket_sample_time) {
    context_.report.record_maximum("roles/" + role_name + "/max_sockets", count_sockets(state.pid));
  }
}

void NodeMonitor::record_cpu_time(const std::string& role_name, Duration time, Duration increase) {
  if (time > context_.scenario.duration) {
    return;
  }
  add_to_timeline("cpu_seconds/" + role_name, time, to_seconds(increase));
  if (time > context_.scenario.warmup) {
    context_.report.sums["roles/" + role_name + "/cpu_seconds"] += to_seconds(increase);
  }
  if (time - previous_sample_time_ >= kSampleInterval / 2) {
    context_.report.record_maximum("roles/" + role_name + "/max_process_cpu_cores",
                                   to_seconds(increase) / to_seconds(time - previous_sample_time_));
  }
}

void NodeMonitor::sample_counters(std::size_t node_id, Duration time) {
  const Role role = context_.get_node(node_id).role;
  const bool is_boundary = time == context_.scenario.warmup || time > context_.scenario.duration;
  const auto sample_metrics = [=, this] {
    fetch_sample(node_id, time, "/metrics",
                 [=, this](const std::string& body) { record_metrics(node_id, time, body); });
  };
  if (role != Role::kWorker) {
    sample_metrics();
  } else if (context_.options.samples_worker_counters) {
    fetch_sample(node_id, time, "/debug/stats", [=, this](const std::string& body) {
      record_worker_statistics(node_id, time, nlohmann::json::parse(body));
      // No limit depends on the metrics of workers. A request after the response reuses its connection.
      if (is_boundary) {
        sample_metrics();
      }
    });
  }
}

void NodeMonitor::fetch_sample(std::size_t node_id, Duration time, const char* target,
                               std::function<void(const std::string&)> on_body) {
  const NodePlan& node = context_.get_node(node_id);
  // The limits depend on the first and last measured samples of relays and workers.
  const bool is_required = (time == context_.scenario.warmup || time > context_.scenario.duration) &&
                           (node.role == Role::kRelay || node.role == Role::kWorker);
  NodeState& state = nodes_[node_id];
  // A second request to a slow node would open another connection and slow it further.
  if (state.active_call_count > 0 && !is_required) {
    return;
  }
  ++state.active_call_count;
  context_.call_node(
      node_id, {.target = target, .timeout = kSampleTimeout},
      [=, this, &node, &state, pid = state.pid, on_body = std::move(on_body)](const HttpResult& result) {
        --state.active_call_count;
        if (pid != state.pid) {
          return;
        }
        if (result.response.status == 200) {
          on_body(result.response.body);
        } else if (is_required && !context_.stopped_node_ids.contains(node_id) && !state.is_starting) {
          context_.report.failures.push_back(fmt::format("{} did not report its counters at {} s: {}",
                                                         node.name, to_seconds(time), result.error));
        }
      });
}

void NodeMonitor::record_worker_statistics(std::size_t node_id, Duration time,
                                           const nlohmann::json& statistics) {
  const auto record_value = [&](const char* name, double value) {
    const double increase = record_counter(node_id, time, name, value);
    add_to_timeline(name, time, increase);
    return increase;
  };
  record_value(kWorkerFramesSum, statistics.at("real_frame_count"));
  record_value(kWorkerCanariesSum, statistics.at("canary_count"));
  record_value(kBusySlotSecondsSum, statistics.at("busy_slot_ns").get<double>() / 1e9);
  const double load_count = record_value(kReferenceLoadsSum, statistics.at("reference_load_count"));
  if (std::ranges::any_of(context_.scenario.events, [time](const Event& event) {
        return is_relay_kill(event) && time > event.start && time <= event.start + kRelayKillWindow;
      })) {
    context_.report.sums["reference_loads_after_relay_kill"] += load_count;
  }
}

void NodeMonitor::record_metrics(std::size_t node_id, Duration time, const std::string& text) {
  std::map<std::string, double> values;
  double suspension_count = 0;
  for (MetricSample& sample : parse_metric_samples(text)) {
    if (sample.name.ends_with("_total")) {
      values[get_counter_name(sample)] += sample.value;
    }
    if (sample.name == kWorkerSuspensionsMetric) {
      suspension_count += sample.value;
    } else if (sample.name == kWorkerConnectionsMetric) {
      context_.report.record_maximum(kWorkerConnectionsMaximum, sample.value);
    } else if (sample.name == kWorkerQuarantinesMetric && sample.labels.contains("worker")) {
      ++context_.report.sums[kQuarantineSamplesSum];
      context_.quarantines.record_sample(fmt::format("{}/{}", nodes_[node_id].pid, sample.labels["loop"]),
                                         sample.labels["worker"], sample.value,
                                         time > context_.scenario.warmup);
    }
  }
  record_counter(node_id, time, kSuspensionsSum, suspension_count);
  constexpr std::string_view kBlackPrefix = "black_frames_total{reason=";
  const std::string_view role_name = get_role_name(context_.get_node(node_id).role);
  for (const auto& [name, value] : values) {
    const std::string field =
        name.starts_with(kBlackPrefix)
            ? "black_by_reason/" + name.substr(kBlackPrefix.size(), name.size() - kBlackPrefix.size() - 1)
            : fmt::format("roles/{}/counters/{}", role_name, name);
    record_counter(node_id, time, field, value);
  }
}

double NodeMonitor::record_counter(std::size_t node_id, Duration time, const std::string& name,
                                   double value) {
  // Responses can arrive out of order.
  double& last_value = nodes_[node_id].counters[name];
  const double increase = std::max(0.0, value - last_value);
  last_value += increase;
  if (time > context_.scenario.warmup && increase > 0) {
    context_.report.sums[name] += increase;
  }
  return increase;
}

void NodeMonitor::add_to_timeline(const std::string& name, Duration time, double increase) {
  if (time > 0s && time <= context_.scenario.duration) {
    context_.report.add_to_series("node_timeline/" + name, (time - 1ns) / kSampleInterval, increase);
  }
}

}  // namespace privacy_relay::bench
