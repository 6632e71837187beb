#include "bench/run/node_monitor.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <sstream>

#include "security/keys.h"

namespace privacy_relay::bench {
namespace {

constexpr Duration kSampleInterval = 1s;
constexpr Duration kSampleTimeout = 2s;
// The counters of a killed process are lost, so it is sampled just before.
constexpr Duration kKillSampleLead = 30ms;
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
    if (event.action == EventAction::kKill || event.action == EventAction::kDrain) {
      times.insert(std::max<Duration>(event.start - kKillSampleLead, 0s));
    }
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

// Converts `privacy_relay_a_total{loop="0",reason="b"}` to "a_total{reason=b}".
std::string get_counter_name(std::string series) {
  std::erase(series, '"');
  std::ranges::replace(series, '/', '_');
  std::ranges::replace(series, '~', '_');
  const std::size_t brace = std::min(series.find('{'), series.size());
  std::vector<std::string> labels;
  std::istringstream label_text(brace < series.size() ? series.substr(brace + 1, series.size() - brace - 2)
                                                      : "");
  for (std::string label; std::getline(label_text, label, ',');) {
    if (!label.starts_with("loop=")) {
      labels.push_back(label);
    }
  }
  const std::string name = series.substr(0, brace).substr(std::string_view("privacy_relay_").size());
  return labels.empty() ? name : fmt::format("{}{{{}}}", name, fmt::join(labels, ","));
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
  if (const pid_t pid = context_.cluster.get_pid(node_id); pid != state.pid) {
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
  const Scenario& scenario = context_.scenario;
  const bool is_worker = context_.get_node(node_id).role == Role::kWorker;
  if (is_worker && !context_.options.samples_worker_counters) {
    return;
  }
  const bool is_boundary = time == scenario.warmup || time > scenario.duration;
  if (is_worker) {
    context_.fetch_json(node_id, "/debug/stats", kSampleTimeout,
                        [this, node_id, time](const nlohmann::json& body) {
                          if (!body.is_null()) {
                            record_worker_statistics(node_id, time, body);
                          } else if (time > context_.scenario.duration) {
                            ++context_.report.sums["workers_without_last_sample"];
                          }
                        });
  }
  // Workers are many, and no limit depends on their metrics.
  if (!is_worker || is_boundary) {
    context_.call_node(node_id, {.target = "/metrics", .timeout = kSampleTimeout},
                       [this, node_id, time](const HttpResult& result) {
                         record_metrics(node_id, time, result.response.body);
                       });
  }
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
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    const std::string series = line.substr(0, line.rfind(' '));
    if (series.starts_with("privacy_relay_") && series.substr(0, series.find('{')).ends_with("_total")) {
      values[get_counter_name(series)] += std::stod(line.substr(series.size()));
    }
  }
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
