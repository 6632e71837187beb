// A benchmark scenario: cluster shape, load, events and limits. docs/guides/benchmarks.md describes each key.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "foundation/config/config.h"

namespace privacy_relay::bench {

inline constexpr std::uint32_t kControllerCount = 3;
inline constexpr std::uint32_t kStoreCount = 3;
// An output frame with a longer delay counts as blank.
inline constexpr Duration kMaxFrameDelay = 150ms;

// [[streams]]
struct StreamGroup {
  std::uint32_t count = 0;
  Duration start{};
  Duration ramp{};
  Duration stop{};
  double frames_per_second = 30;
  double mean_frame_bytes = 12'500;
  std::uint32_t keyframe_interval = 1;
  double keyframe_ratio = 1;
  bool is_hedging = true;
  bool is_publishing = true;  // Otherwise each session ends with its grant.
  std::uint32_t max_stranger_count = 0;
  std::uint32_t subscriber_count = 0;
  double subscriber_zipf = 0;
  double slow_subscriber_fraction = 0;
  Duration stall_period{};  // 0 disables stalls.
  Duration stall_length{};
  bool is_stall_synchronized = false;
  Duration mean_session{};  // 0 disables churn.

  [[nodiscard]] std::uint32_t get_tile_count(bool is_keyframe) const;
  // The rate after rounding to whole tiles.
  [[nodiscard]] double get_bytes_per_second() const;
};

enum class NodeKind : std::uint8_t { kWorker, kRelay, kController, kStore };
enum class Selection : std::uint8_t { kRandom, kBusiest, kSameDomain, kLeader, kSameRelay };
enum class EventAction : std::uint8_t {
  kKill,
  kPause,
  kDrain,
  kPartition,
  kRestartEmptyDisk,
  kRestartOldDisk,
  kFault
};

[[nodiscard]] std::string_view get_name(NodeKind kind);
[[nodiscard]] std::string_view get_name(EventAction action);
// Node names have the form "worker-12".
[[nodiscard]] inline std::size_t parse_node_index(const std::string& name) {
  return std::stoul(name.substr(name.find('-') + 1));
}

// [[events]]
struct Event {
  Duration start{};
  std::optional<Duration> end;  // Absent if the event lasts to the end of the run.
  NodeKind target = NodeKind::kWorker;
  std::uint32_t count = 0;
  bool targets_all = false;  // fraction = 1.0: the targets may overlap with those of other events.
  Selection selection = Selection::kRandom;
  EventAction action = EventAction::kKill;
  std::string mode;  // For kFault, like `probability` and `delay`.
  double probability = 1;
  std::optional<Duration> delay;
  std::optional<Duration> period;  // For kFault and kPause.
  double duty = 0.5;               // The active fraction of `period`.

  // Whether the event counts for quarantine_ms and readmission_ms.
  [[nodiscard]] bool requires_quarantine() const;
};

// One key of [expect], such as max_blank_ppm.
struct Limit {
  std::string field;  // The report field, such as blank_ppm.
  bool is_maximum = true;
  double value = 0;
};

struct Scenario {
  std::uint64_t source_checksum = 0;  // Identifies the text that was parsed.
  std::uint64_t seed = 0;
  Duration duration{};
  Duration warmup{};

  std::uint32_t relay_count = 0;
  std::uint32_t worker_count = 0;
  std::uint32_t failure_domain_count = 1;
  VerifierKind verifier = VerifierKind::kChecker;
  // Each relay is a zone with the load shard of the same index, which shares the relay's periodic pauses.
  bool has_colocated_clients = false;

  WorkerConfig worker;
  double worker_speed_spread = 0;

  std::uint32_t creator_count = 0;
  double writes_per_second = 0;
  double delete_fraction = 0;
  double write_zipf = 0;

  std::vector<StreamGroup> stream_groups;
  std::vector<Event> events;  // Sorted by start time.
  std::vector<Limit> limits;

  [[nodiscard]] std::uint32_t get_node_count(NodeKind kind) const;
  [[nodiscard]] std::uint32_t get_failure_domain(std::uint32_t node_index) const {
    return node_index % failure_domain_count;
  }
  // Of a relay and its load shard. Empty without has_colocated_clients.
  [[nodiscard]] std::string get_zone(std::uint32_t relay_index) const {
    return has_colocated_clients ? "zone-" + std::to_string(relay_index) : "";
  }
  // The factor that scales the synthetic times of a worker.
  [[nodiscard]] double get_worker_slowdown(std::uint32_t worker_index) const;
};

// Both throw std::runtime_error that names the line and key of an unknown key or an invalid value.
[[nodiscard]] Scenario parse_scenario(std::string_view text, const std::string& source_name);
[[nodiscard]] Scenario load_scenario(const std::filesystem::path& path);

}  // namespace privacy_relay::bench
