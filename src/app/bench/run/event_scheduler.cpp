#include "app/bench/run/event_scheduler.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "app/bench/metric_samples.h"

namespace privacy_relay::bench {
namespace {

using Json = nlohmann::json;

constexpr Duration kQueryTimeout = 500ms;
constexpr Duration kSelectionLead = kQueryTimeout + 100ms;
constexpr Duration kRetryDelay = 100ms;

using Bodies = std::vector<std::string>;

// Scores each node with the field `name` of its own response.
std::vector<double> score_nodes(const Bodies& bodies, const char* name) {
  std::vector<double> scores;
  for (const std::string& body : bodies) {
    const Json value = body.empty() ? Json(0) : Json::parse(body).at(name);
    scores.push_back(value.is_boolean() ? static_cast<double>(value == true) : value.get<double>());
  }
  return scores;
}

// Scores each relay with the number of streams that publish to it.
std::vector<double> score_relays(const Bodies& relay_metrics) {
  std::vector<double> scores;
  for (const std::string& text : relay_metrics) {
    double& score = scores.emplace_back();
    for (const MetricSample& sample : parse_metric_samples(text)) {
      score += is_active_stream_gauge(sample) ? sample.value : 0;
    }
  }
  return scores;
}

std::vector<double> score_workers(const Scenario& scenario, const Bodies& relay_metrics) {
  std::vector<std::map<std::size_t, double>> frame_counts;
  for (const std::string& text : relay_metrics) {
    std::map<std::size_t, double>& counts = frame_counts.emplace_back();
    for (const MetricSample& sample : parse_metric_samples(text)) {
      if (sample.name == kWorkerFramesMetric) {
        counts[parse_node_index(sample.labels.at("worker"))] += sample.value;
      }
    }
  }
  return score_workers_by_relay(score_relays(relay_metrics), frame_counts, scenario.worker_count);
}

}  // namespace

EventScheduler::EventScheduler(RunContext& context, Coordinator& coordinator)
    : context_(context), coordinator_(coordinator), selector_(context.scenario) {
  schedule_selection(0);
}

void EventScheduler::schedule_selection(std::size_t event_index) {
  if (event_index < context_.scenario.events.size()) {
    context_.schedule_task(context_.scenario.events[event_index].start - kSelectionLead,
                           [this, event_index] { fetch_scores(event_index); });
  }
}

void EventScheduler::fetch_scores(std::size_t event_index) {
  const Event& event = context_.scenario.events[event_index];
  const auto handle_scores = [this, event_index](const std::vector<double>& scores) {
    const Duration now = context_.get_elapsed_time();
    if (std::ranges::max(scores) > 0) {
      publish_targets(event_index, scores);
    } else if (now < context_.scenario.duration) {
      context_.schedule_task(now + kRetryDelay, [this, event_index] { fetch_scores(event_index); });
    }
  };
  const auto fetch_and_score = [&](NodeKind kind, const char* target, auto compute_scores) {
    context_.fetch_from_all(
        kind, target, kQueryTimeout,
        [handle_scores, compute_scores](const Bodies& bodies) { handle_scores(compute_scores(bodies)); });
  };
  if (event.selection == Selection::kLeader) {
    fetch_and_score(event.target, "/v1/status",
                    [](const Bodies& bodies) { return score_nodes(bodies, "is_leader"); });
  } else if (event.selection == Selection::kSameRelay) {
    fetch_and_score(NodeKind::kRelay, "/metrics",
                    [this](const Bodies& bodies) { return score_workers(context_.scenario, bodies); });
  } else if (event.selection != Selection::kBusiest) {
    publish_targets(event_index, {});
  } else if (event.target == NodeKind::kWorker) {
    fetch_and_score(event.target, "/debug/stats",
                    [](const Bodies& bodies) { return score_nodes(bodies, "real_frame_count"); });
  } else {
    fetch_and_score(event.target, "/metrics", score_relays);
  }
}

void EventScheduler::publish_targets(std::size_t event_index, const std::vector<double>& scores) {
  const std::vector<std::uint32_t>& targets = selector_.select_targets(event_index, scores);
  coordinator_.publish_value(get_targets_key(event_index), Json(targets).dump());
  schedule_selection(++selected_event_count_);
}

void EventScheduler::check_all_selected() {
  if (selected_event_count_ < context_.scenario.events.size()) {
    context_.report.failures.push_back(
        fmt::format("no node matched the select key of the event at {} s",
                    to_seconds(context_.scenario.events[selected_event_count_].start)));
  }
}

}  // namespace privacy_relay::bench
