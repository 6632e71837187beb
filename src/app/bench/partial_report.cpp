#include "app/bench/partial_report.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace privacy_relay::bench {
namespace {

double to_milliseconds(Duration duration) {
  return to_seconds(duration) * 1000;
}

std::string get_cause_name(std::size_t cause) {
  if (cause < kBlackReasonNames.size()) {
    return std::string(kBlackReasonNames[cause]);
  }
  return cause == kLateCause ? "late" : "missing";
}

double& get_element(std::vector<double>& series, std::size_t index) {
  series.resize(std::max(series.size(), index + 1));
  return series[index];
}

void record_series_maximum(std::vector<double>& series, std::size_t index, double value) {
  double& maximum = get_element(series, index);
  maximum = std::max(maximum, value);
}

void add_timeline(PartialReport& report, const std::vector<TimelineInterval>& timeline) {
  for (std::size_t index = 0; index < timeline.size(); ++index) {
    const TimelineInterval& interval = timeline[index];
    report.add_to_series("timeline/published_frames", index, static_cast<double>(interval.published_frames));
    report.add_to_series("timeline/grants", index, static_cast<double>(interval.grants));
    report.add_to_series("timeline/started_streams", index, static_cast<double>(interval.started_streams));
    report.add_to_series("timeline/total_delay_ms", index, std::round(to_milliseconds(interval.total_delay)));
    record_series_maximum(report.maximum_series["timeline/max_delay_ms"], index,
                          std::ceil(to_milliseconds(interval.max_delay)));
    record_series_maximum(report.maximum_series["timeline/max_generator_lag_ms"], index,
                          std::ceil(to_milliseconds(interval.max_generator_lag)));
    for (std::size_t cause = 0; cause < kBlankCauseCount; ++cause) {
      if (interval.blank_frames[cause] > 0) {
        report.add_to_series("timeline/blank_frames/" + get_cause_name(cause), index,
                             static_cast<double>(interval.blank_frames[cause]));
      }
    }
  }
}

}  // namespace

void PartialReport::record_maximum(const std::string& name, double value) {
  double& maximum = maxima[name];
  maximum = std::max(maximum, value);
}

void PartialReport::add_to_series(const std::string& name, std::size_t index, double value) {
  get_element(summed_series[name], index) += value;
}

void PartialReport::add_event_target(std::size_t event_index, std::string node_name) {
  event_targets.resize(std::max(event_targets.size(), event_index + 1));
  event_targets[event_index].push_back(std::move(node_name));
}

void PartialReport::add_load_statistics(const LoadStatistics& statistics) {
  const Violations& violations = statistics.violations;
  std::map<std::string, std::uint64_t> counts = statistics.details;
  counts.insert({{"wrong_frames", violations.wrong_frames},
                 {"duplicate_frames", violations.duplicate_frames},
                 {"reordered_frames", violations.reordered_frames},
                 {"missing_frames", violations.missing_frames},
                 {"stale_reference_frames", violations.stale_reference_frames},
                 {"lost_writes", violations.lost_writes},
                 {"overdue_frames", violations.overdue_frames},
                 {"unreadable_creators", violations.unreadable_creators},
                 {"published_frames", statistics.published_frames},
                 {"local_frames", statistics.local_frames},
                 {"admitted_streams", statistics.admitted_streams},
                 {"refused_streams", statistics.refused_streams},
                 {"acknowledged_writes", statistics.acknowledged_writes}});
  for (std::size_t cause = 0; cause < kBlankCauseCount; ++cause) {
    counts["blank_frames"] += statistics.blank_frames[cause];
    if (statistics.blank_frames[cause] > 0) {
      counts["blank_by_cause/" + get_cause_name(cause)] = statistics.blank_frames[cause];
    }
  }
  for (std::size_t index = 0; index < kLegNames.size(); ++index) {
    const std::string name(kLegNames[index]);
    counts["late_frames_by_longest_leg/" + name] = statistics.late_frames.longest_counts[index];
    sums["late_frame_total_ms/" + name] += to_milliseconds(statistics.late_frames.total_delays[index]);
  }
  for (const auto& [name, count] : counts) {
    sums[name] += static_cast<double>(count);
  }
  record_maximum("max_blank_run_ms", to_milliseconds(statistics.max_blank_run));
  const std::map<std::string, const Histogram*> histograms = {{"delay", &statistics.delay},
                                                              {"generator_lag", &statistics.generator_lag},
                                                              {"admission", &statistics.admission_time},
                                                              {"start", &statistics.start_time},
                                                              {"write", &statistics.write_time}};
  for (const auto& [name, histogram] : histograms) {
    for (std::size_t index = 0; index < histogram->bucket_counts.size(); ++index) {
      add_to_series("histograms/" + name, index, static_cast<double>(histogram->bucket_counts[index]));
    }
  }
  for (const auto& [message, count] : statistics.errors) {
    client_errors[message] += count;
  }
  add_timeline(*this, statistics.timeline);
}

void PartialReport::merge_report(const PartialReport& other) {
  for (const auto& [name, value] : other.sums) {
    sums[name] += value;
  }
  for (const auto& [name, value] : other.maxima) {
    record_maximum(name, value);
  }
  for (const auto& [name, series] : other.summed_series) {
    for (std::size_t index = 0; index < series.size(); ++index) {
      add_to_series(name, index, series[index]);
    }
  }
  for (const auto& [name, series] : other.maximum_series) {
    for (std::size_t index = 0; index < series.size(); ++index) {
      record_series_maximum(maximum_series[name], index, series[index]);
    }
  }
  for (std::size_t event_index = 0; event_index < other.event_targets.size(); ++event_index) {
    for (const std::string& node_name : other.event_targets[event_index]) {
      add_event_target(event_index, node_name);
    }
  }
  for (const auto& [message, count] : other.client_errors) {
    client_errors[message] += count;
  }
  failures.insert(failures.end(), other.failures.begin(), other.failures.end());
}

void to_json(nlohmann::json& json, const PartialReport& report) {
  json = {{"sums", report.sums},
          {"maxima", report.maxima},
          {"summed_series", report.summed_series},
          {"maximum_series", report.maximum_series},
          {"event_targets", report.event_targets},
          {"client_errors", report.client_errors},
          {"failures", report.failures}};
}

void from_json(const nlohmann::json& json, PartialReport& report) {
  json.at("sums").get_to(report.sums);
  json.at("maxima").get_to(report.maxima);
  json.at("summed_series").get_to(report.summed_series);
  json.at("maximum_series").get_to(report.maximum_series);
  json.at("event_targets").get_to(report.event_targets);
  json.at("client_errors").get_to(report.client_errors);
  json.at("failures").get_to(report.failures);
}

}  // namespace privacy_relay::bench
