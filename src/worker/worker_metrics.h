#pragma once

#include <array>

#include "foundation/base/metrics.h"
#include "protocol/worker_messages.h"

namespace privacy_relay::worker {

inline constexpr auto kResultStatusNames = std::to_array<const char*>(
    {"ok", "overloaded", "expired", "cancelled", "face_missing", "invalid_input", "draining"});

struct WorkerMetrics {
  explicit WorkerMetrics(const Metrics& metrics);

  Metrics registry;                                                       // Keeps the series alive.
  std::array<prometheus::Counter*, kResultStatusNames.size()> results{};  // Indexed by ResultStatus.
  prometheus::Counter& face_loads;
  prometheus::Counter& injected_faults;
  prometheus::Counter& unauthorized_connections;
  prometheus::Counter& protocol_errors;
  prometheus::Counter& busy_slot_seconds;
  // The gauges are sampled periodically.
  prometheus::Gauge& slots;
  prometheus::Gauge& busy_slots;
  prometheus::Gauge& queued_attempts;
  prometheus::Gauge& cached_faces;
  prometheus::Gauge& relay_connections;
  prometheus::Gauge& service_seconds;
};

}  // namespace privacy_relay::worker
