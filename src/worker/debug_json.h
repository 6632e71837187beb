// The bodies of the worker's fault injection endpoints.
#pragma once

#include <string>

#include "worker/worker.h"

namespace privacy_relay::worker {

// Parses {"mode", "probability", "delay_ms", "period_s"}. Throws std::invalid_argument that names the key.
[[nodiscard]] Fault parse_fault_json(const std::string& text);

// Times are CLOCK_BOOTTIME nanoseconds, or 0 if the event has not occurred.
[[nodiscard]] std::string format_statistics_json(const WorkerStatistics& statistics);

}  // namespace privacy_relay::worker
