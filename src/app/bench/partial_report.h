// Raw measurements that merge across threads and hosts. A "/" in a name nests the value in the report.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "app/bench/load_statistics.h"
#include "app/bench/scenario.h"

namespace privacy_relay::bench {

// The sums that create_report() reads, all over the time after the warm-up.
inline constexpr const char* kWorkerFramesSum = "worker_frames";
inline constexpr const char* kWorkerCanariesSum = "worker_canaries";
inline constexpr const char* kBusySlotSecondsSum = "busy_slot_seconds";
inline constexpr const char* kReferenceLoadsSum = "reference_loads";
inline constexpr const char* kQuarantineSamplesSum = "quarantine_samples";
inline constexpr const char* kSuspensionsSum = "worker_suspensions";
// The maxima that create_report() reads.
inline constexpr const char* kQuarantineMaximum = "quarantine_ms";
inline constexpr const char* kReadmissionMaximum = "readmission_ms";
inline constexpr const char* kWorkerConnectionsMaximum = "max_worker_connections";
// Followed by a worker name. Several nodes observe one quarantine, so the highest count is used.
inline constexpr const char* kFalseQuarantinesPrefix = "false_quarantines_by_worker/";

struct PartialReport {
  std::map<std::string, double> sums;
  std::map<std::string, double> maxima;
  // Merged element by element.
  std::map<std::string, std::vector<double>> summed_series;
  std::map<std::string, std::vector<double>> maximum_series;
  // The names of the nodes that each event was applied to, by event index.
  std::vector<std::vector<std::string>> event_targets;
  // Errors that clients saw, with their counts. They matter only through the blanks that they cause.
  std::map<std::string, std::uint64_t> client_errors;
  // Causes that fail the run whatever its figures, such as a node that crashed.
  std::vector<std::string> failures;

  void record_maximum(const std::string& name, double value);
  void add_to_series(const std::string& name, std::size_t index, double value);
  void add_event_target(std::size_t event_index, std::string node_name);
  void add_load_statistics(const LoadStatistics& statistics);
  void merge_report(const PartialReport& other);
};

void to_json(nlohmann::json& json, const PartialReport& report);
void from_json(const nlohmann::json& json, PartialReport& report);

}  // namespace privacy_relay::bench
