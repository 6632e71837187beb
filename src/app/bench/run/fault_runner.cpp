#include "app/bench/run/fault_runner.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace privacy_relay::bench {
namespace {

using Json = nlohmann::json;

constexpr Duration kRequestTimeout = 5s;
constexpr Duration kReadmissionPollInterval = 250ms;

std::string format_fault(const Event& event) {
  Json body = {{"mode", event.mode}, {"probability", event.probability}};
  if (event.delay) {
    body["delay_ms"] = to_seconds(*event.delay) * 1000;
  }
  if (event.period) {
    body["period_s"] = to_seconds(*event.period);
    body["duty"] = event.duty;
  }
  return body.dump();
}

TimePoint get_time(const Json& statistics, const char* field) {
  return TimePoint(Duration(statistics.at(field).get<std::int64_t>()));
}

}  // namespace

void FaultRunner::start_fault(const Event& event, std::size_t node_id) {
  const TimePoint start_time = context_.loop.now();
  active_faults_[node_id].push_back({&event, start_time});
  send_fault(node_id, [] {});
  if (event.requires_quarantine() && !event.end) {
    context_.schedule_task(context_.scenario.duration, [this, node_id, start_time] {
      measure_quarantine(node_id, start_time, "last_real_frame_ns");
    });
  }
}

void FaultRunner::end_fault(const Event& event, std::size_t node_id) {
  std::vector<ActiveFault>& faults = active_faults_[node_id];
  const auto fault = std::ranges::find(faults, &event, &ActiveFault::event);
  const TimePoint start_time = fault->start_time;
  faults.erase(fault);
  const bool is_measured = event.requires_quarantine();
  const bool is_cleared = faults.empty();
  send_fault(node_id, [this, node_id, is_measured, is_cleared, start_time, end_time = context_.loop.now()] {
    if (is_measured) {
      measure_quarantine(node_id, start_time,
                         is_cleared ? "last_real_frame_before_clear_ns" : "last_real_frame_ns");
    }
    if (is_measured && is_cleared) {
      measure_readmission(node_id, end_time);
    }
  });
}

void FaultRunner::send_fault(std::size_t node_id, std::function<void()> on_success) {
  if (context_.stopped_node_ids.contains(node_id)) {
    return;
  }
  const std::vector<ActiveFault>& faults = active_faults_[node_id];
  const std::string body = faults.empty() ? R"({"mode":"none"})" : format_fault(*faults.back().event);
  context_.post_debug_request(node_id, "/debug/fault", body, std::move(on_success));
}

void FaultRunner::measure_quarantine(std::size_t node_id, TimePoint start_time, const char* field) {
  context_.fetch_json(
      node_id, "/debug/stats", kRequestTimeout, [this, node_id, start_time, field](const Json& body) {
        if (!body.is_null()) {
          context_.report.record_maximum(kQuarantineMaximum,
                                         to_seconds(get_time(body, field) - start_time) * 1000);
        } else if (!context_.stopped_node_ids.contains(node_id)) {
          context_.report.failures.push_back(
              fmt::format("{} did not report its last real frame", context_.get_node(node_id).name));
        }
      });
}

void FaultRunner::measure_readmission(std::size_t node_id, TimePoint end_time) {
  context_.fetch_json(node_id, "/debug/stats", kRequestTimeout, [this, node_id, end_time](const Json& body) {
    const TimePoint frame_time =
        body.is_null() ? TimePoint{} : get_time(body, "first_real_frame_after_clear_ns");
    const Duration now = context_.get_elapsed_time();
    if (frame_time >= end_time) {
      context_.report.record_maximum(kReadmissionMaximum, to_seconds(frame_time - end_time) * 1000);
    } else if (now < context_.scenario.duration && active_faults_[node_id].empty()) {
      context_.schedule_task(std::min(now + kReadmissionPollInterval, context_.scenario.duration),
                             [this, node_id, end_time] { measure_readmission(node_id, end_time); });
    } else {
      // The run ended or another fault began first, so this is a lower bound.
      context_.report.record_maximum(kReadmissionMaximum, to_seconds(context_.loop.now() - end_time) * 1000);
      ++context_.report.sums["workers_not_readmitted"];
    }
  });
}

}  // namespace privacy_relay::bench
