#include "app/bench/report.h"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

namespace privacy_relay::bench {
namespace {

using Json = nlohmann::json;

constexpr const char* kFalseQuarantinesField = "false_quarantines";

constexpr std::array kInvariantFields = {"wrong_frames",        "duplicate_frames",       "reordered_frames",
                                         "missing_frames",      "stale_reference_frames", "lost_writes",
                                         "unreadable_creators", "overdue_frames"};

// Counts are written as integers, other values with 4 decimals.
Json format_number(double value) {
  const double rounded = std::round(value * 1e4) / 1e4;
  return rounded == std::floor(rounded) ? Json(static_cast<std::int64_t>(rounded)) : Json(rounded);
}

double compute_ratio(double numerator, double denominator) {
  return denominator > 0 ? numerator / denominator : 0;
}

double get_quantile_ms(const PartialReport& measurements, const std::string& name, double quantile) {
  Histogram histogram;
  if (const auto series = measurements.summed_series.find("histograms/" + name);
      series != measurements.summed_series.end()) {
    histogram.bucket_counts.assign(series->second.begin(), series->second.end());
  }
  return histogram.get_quantile_ms(quantile);
}

// From the end of the last event that is undone until the last shed frame was due, rounded up to an interval.
double compute_shed_recovery_ms(const Scenario& scenario, const PartialReport& measurements) {
  const auto series = measurements.summed_series.find("timeline/blank_frames/shed");
  std::optional<Duration> event_end;
  for (const Event& event : scenario.events) {
    event_end = std::max(event_end, event.end);
  }
  if (series == measurements.summed_series.end() || !event_end) {
    return 0;
  }
  const std::vector<double>& counts = series->second;
  const auto last_shed = std::find_if(counts.rbegin(), counts.rend(), [](double count) { return count > 0; });
  return std::max(to_seconds(kTimelineInterval * (counts.rend() - last_shed) - *event_end) * 1e3, 0.0);
}

// Returns all scalar fields, unrounded. A field that nothing was recorded for is 0.
std::map<std::string, double> compute_fields(const Scenario& scenario, const PartialReport& measurements) {
  std::map<std::string, double> fields = measurements.sums;
  fields.insert(measurements.maxima.begin(), measurements.maxima.end());
  for (const char* name : {kQuarantineMaximum, kReadmissionMaximum, kFalseQuarantinesField,
                           kReferenceLoadsSum, kWorkerConnectionsMaximum, kSuspensionsSum}) {
    fields.try_emplace(name);
  }
  const double frame_count = fields["published_frames"];
  const double seconds = to_seconds(scenario.duration - scenario.warmup);
  fields["frames_per_second"] = frame_count / seconds;
  fields["blank_ppm"] = compute_ratio(fields["blank_frames"] * 1e6, frame_count);
  fields["host_stall_blank_ppm"] = compute_ratio(fields["host_stall_blank_frames"] * 1e6, frame_count);
  fields["viewer_blank_ppm"] = compute_ratio(fields["viewers/blank_frames"] * 1e6, fields["viewers/frames"]);
  fields["local_client_fraction"] = compute_ratio(fields["local_frames"], frame_count);
  fields["dispatches_per_frame"] = compute_ratio(fields[kWorkerFramesSum], frame_count);
  fields["canary_fraction"] =
      compute_ratio(fields[kWorkerCanariesSum], fields[kWorkerCanariesSum] + fields[kWorkerFramesSum]);
  fields["worker_utilization"] =
      fields[kBusySlotSecondsSum] / (seconds * scenario.worker_count * scenario.worker.slot_count);
  fields["shed_recovery_ms"] = compute_shed_recovery_ms(scenario, measurements);
  for (const auto& [name, source] :
       {std::pair("kept_blank_frames", "streams/kept/blank_frames"),
        std::pair("moved_streams", "streams/moved/count"), std::pair("shed_streams", "streams/shed/count")}) {
    fields[name] = fields.contains(source) ? fields[source] : 0;
  }
  for (const auto& [name, count] : measurements.maxima) {
    fields[kFalseQuarantinesField] += name.starts_with(kFalseQuarantinesPrefix) ? count : 0;
  }
  fields["p50_delay_ms"] = get_quantile_ms(measurements, "delay", 0.5);
  fields["p999_delay_ms"] = get_quantile_ms(measurements, "delay", 0.999);
  fields["p50_write_ms"] = get_quantile_ms(measurements, "write", 0.5);
  fields["max_generator_lag_ms"] = get_quantile_ms(measurements, "generator_lag", 1);
  for (const std::string name : {"delay", "write", "admission", "start", "generator_lag"}) {
    fields["p99_" + name + "_ms"] = get_quantile_ms(measurements, name, 0.99);
  }
  const double late_count = fields.contains("blank_by_cause/late") ? fields["blank_by_cause/late"] : 0;
  for (const std::string_view leg : kLegNames) {
    const auto total = fields.extract(fmt::format("late_frame_total_ms/{}", leg));
    fields[fmt::format("late_frame_mean_ms/{}", leg)] = total ? compute_ratio(total.mapped(), late_count) : 0;
    fields.try_emplace(fmt::format("late_frames_by_longest_leg/{}", leg));
  }
  for (const std::string role : {"relay", "worker", "controller", "store", "generator"}) {
    const double cpu_seconds = fields["roles/" + role + "/cpu_seconds"];
    fields["roles/" + role + "/cpu_cores"] = cpu_seconds / seconds;
    fields["roles/" + role + "/cpu_us_per_frame"] = compute_ratio(cpu_seconds * 1e6, frame_count);
  }
  fields["controller_cpu_us_per_start"] =
      compute_ratio(fields["roles/controller/cpu_seconds"] * 1e6, fields["started_streams"]);
  fields["relay_cpu_us_per_frame"] = fields["roles/relay/cpu_us_per_frame"];
  fields["busiest_controller_cores"] = fields["roles/controller/busiest_process_cpu_cores"];
  fields["relay_peak_rss_bytes"] = fields["roles/relay/peak_rss_bytes"];
  return fields;
}

std::vector<std::string> find_failures(const Scenario& scenario, const PartialReport& measurements,
                                       std::map<std::string, double>& fields) {
  std::vector<std::string> failures = measurements.failures;
  for (const char* name : kInvariantFields) {
    if (fields[name] != 0) {
      failures.push_back(fmt::format("{} is {}, expected 0", name, fields[name]));
    }
  }
  for (const Limit& limit : scenario.limits) {
    // The only report field that has the prefix of its limit.
    const std::string name = limit.field == "blank_run_ms" ? "max_blank_run_ms" : limit.field;
    const double value = fields[name];
    if (name == kFalseQuarantinesField && fields[kQuarantineSamplesSum] == 0) {
      failures.emplace_back("false_quarantines is unknown, because no relay reported its counters");
    }
    if (limit.is_maximum ? value > limit.value : value < limit.value) {
      failures.push_back(fmt::format("{} is {}, expected at {} {}", name, format_number(value).dump(),
                                     limit.is_maximum ? "most" : "least", limit.value));
    }
  }
  return failures;
}

Json describe_events(const Scenario& scenario, const PartialReport& measurements) {
  Json events = Json::array();
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const Event& event = scenario.events[index];
    events.push_back(
        {{"start_s", to_seconds(event.start)},
         {"end_s", to_seconds(event.end.value_or(scenario.duration))},
         {"target", get_name(event.target)},
         {"action", event.mode.empty() ? get_name(event.action) : event.mode},
         {"nodes", index < measurements.event_targets.size() ? Json(measurements.event_targets[index])
                                                             : Json::array()}});
  }
  return events;
}

}  // namespace

Json create_report(const Scenario& scenario, const PartialReport& measurements) {
  std::map<std::string, double> fields = compute_fields(scenario, measurements);
  const std::vector<std::string> failures = find_failures(scenario, measurements, fields);
  Json report = {
      {"passed", failures.empty()},
      {"failures", failures},
      {"seed", scenario.seed},
      {"duration_s", to_seconds(scenario.duration)},
      {"warmup_s", to_seconds(scenario.warmup)},
      {"black_by_reason", Json::object()},
      {"blank_by_cause", Json::object()},
      {"client_errors", measurements.client_errors},
      {"events", describe_events(scenario, measurements)},
      {"timeline", {{"interval_s", to_seconds(kTimelineInterval)}, {"blank_frames", Json::object()}}}};
  for (const auto& [name, value] : fields) {
    report[Json::json_pointer("/" + name)] = format_number(value);
  }
  for (const auto* series_by_name : {&measurements.summed_series, &measurements.maximum_series}) {
    for (const auto& [name, series] : *series_by_name) {
      Json& values = report[Json::json_pointer("/" + name)];
      for (const double value : series) {
        values.push_back(format_number(value));
      }
    }
  }
  report.erase("histograms");
  return report;
}

std::string format_summary(const Json& report) {
  const std::vector<std::vector<const char*>> lines = {
      {"wrong_frames", "duplicate_frames", "reordered_frames", "missing_frames"},
      {"stale_reference_frames", "lost_writes", "acknowledged_writes", "p99_write_ms"},
      {"admitted_streams", "refused_streams", "p99_admission_ms", "started_streams", "p99_start_ms"},
      {"published_frames", "blank_ppm", "host_stall_blank_ppm", "viewer_blank_ppm", "max_blank_run_ms",
       "blank_by_cause"},
      {"moved_streams", "shed_streams", "kept_blank_frames", "shed_recovery_ms"},
      {"p50_delay_ms", "p99_delay_ms", "p999_delay_ms"},
      {"dispatches_per_frame", "canary_fraction", "worker_utilization", "reference_loads"},
      {"quarantine_ms", "readmission_ms", "false_quarantines", "worker_suspensions"},
      {"relay_cpu_us_per_frame", "relay_peak_rss_bytes", "max_worker_connections",
       "busiest_controller_cores"},
      {"p99_generator_lag_ms", "max_generator_lag_ms", "local_client_fraction"},
      {"late_frame_mean_ms"},
      {"client_errors"}};
  std::string summary;
  for (const std::vector<const char*>& line : lines) {
    for (const char* name : line) {
      summary += fmt::format("{}={}{}", name, report.at(name).dump(), name == line.back() ? "\n" : "  ");
    }
  }
  summary += "cpu_cores:";
  for (const auto& [role, usage] : report.at("roles").items()) {
    summary += fmt::format("  {}={:.2f}", role, usage.at("cpu_cores").get<double>());
  }
  summary += "\n";
  for (const Json& failure : report.at("failures")) {
    summary += fmt::format("failure: {}\n", failure.get<std::string>());
  }
  return summary + (report.at("passed") == true ? "PASSED\n" : "FAILED\n");
}

}  // namespace privacy_relay::bench
