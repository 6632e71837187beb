#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace privacy_relay::bench {

// Series of a relay, with the label "worker".
inline constexpr std::string_view kWorkerFramesMetric = "worker_frames_total";
inline constexpr std::string_view kWorkerQuarantinesMetric = "worker_quarantines_total";
// Series of a relay loop.
inline constexpr std::string_view kWorkerSuspensionsMetric = "worker_suspensions_total";
inline constexpr std::string_view kWorkerConnectionsMetric = "worker_connections";

struct MetricSample {
  std::string name;  // Without the prefix "privacy_relay_".
  std::map<std::string, std::string> labels;
  double value = 0;
};

// True for the number of streams that publish to a relay.
[[nodiscard]] inline bool is_active_stream_gauge(const MetricSample& sample) {
  return sample.name == "relay_streams" && sample.labels.at("state") == "active";
}

// Parses a node's Prometheus text. Histogram buckets are omitted. Label values must not contain commas.
[[nodiscard]] std::vector<MetricSample> parse_metric_samples(std::string_view text);

}  // namespace privacy_relay::bench
