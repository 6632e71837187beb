#include <fmt/format.h>
#include <isa-l/crc.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "app/bench/frame_generator.h"
#include "app/bench/scenario.h"
#include "foundation/base/read_file.h"
#include "foundation/config/table_reader.h"

namespace privacy_relay::bench {
namespace {

constexpr auto kNodeKindNames = std::to_array<std::string_view>({"worker", "relay", "controller", "store"});
constexpr auto kSelectionNames =
    std::to_array<std::string_view>({"random", "busiest", "same_domain", "leader", "same_relay"});
constexpr auto kActionNames = std::to_array<std::string_view>(
    {"kill", "pause", "drain", "partition", "restart_empty_disk", "restart_old_disk", "fault"});
constexpr auto kFaultModeNames = std::to_array<std::string_view>(
    {"slow", "stall", "echo", "stale", "garbage", "bit_flip", "skip_face", "wrong_reference"});
constexpr auto kVerifierNames = std::to_array<std::string_view>({"checker", "witness"});
constexpr auto kLimitKeys = std::to_array<std::string_view>(
    {"max_blank_ppm", "max_blank_run_ms", "max_p99_delay_ms", "max_dispatches_per_frame", "max_quarantine_ms",
     "max_readmission_ms", "max_kept_blank_frames", "max_shed_recovery_ms", "max_false_quarantines",
     "min_admitted_streams", "min_refused_streams", "max_refused_streams", "min_acknowledged_writes",
     "max_moved_streams", "max_shed_streams", "max_p99_admission_ms", "max_p99_write_ms",
     "max_viewer_blank_ppm"});

constexpr std::size_t kMaxFileBytes = std::size_t{1} << 20U;
constexpr double kMaxSeconds = 86'400;
constexpr std::uint32_t kMaxNodeCount = 100'000;
constexpr std::uint32_t kMaxItemCount = 10'000'000;

std::optional<Duration> read_duration(TableReader& table, std::string_view key, double minimum = 0) {
  return table.read_duration(key, minimum, key.ends_with("_ms") ? 1000 * kMaxSeconds : kMaxSeconds);
}

void read_cluster(TableReader table, Scenario& scenario) {
  scenario.relay_count = table.read_integer("relays", 1U, kMaxNodeCount).value_or(0);
  scenario.worker_count = table.read_integer("workers", 1U, kMaxNodeCount).value_or(0);
  scenario.failure_domain_count = table.read_integer("failure_domains", 1U, kMaxNodeCount)
                                      .value_or(std::max(scenario.relay_count, scenario.worker_count));
  scenario.verifier =
      table.read_choice<VerifierKind>("verifier", kVerifierNames).value_or(VerifierKind::kChecker);
  scenario.has_colocated_clients = table.read_boolean("colocated_clients").value_or(false);
  table.finish({"relays", "workers"});
}

void read_worker(TableReader table, Scenario& scenario) {
  WorkerConfig& worker = scenario.worker;
  worker.slot_count = table.read_integer("slots", 1U, 4096U).value_or(worker.slot_count);
  worker.service_median = read_duration(table, "service_median_ms").value_or(0s);
  worker.service_p99 = read_duration(table, "service_p99_ms").value_or(worker.service_median);
  worker.reference_load = read_duration(table, "reference_load_ms").value_or(0s);
  scenario.worker_speed_spread = table.read_number("speed_spread", 0, 0.99).value_or(0);
  table.finish();
  table.check(worker.service_p99 >= worker.service_median, "service_p99_ms", "is below service_median_ms");
}

void read_registry(TableReader table, Scenario& scenario) {
  scenario.creator_count = table.read_integer("creators", 0U, kMaxItemCount).value_or(0);
  scenario.writes_per_second = table.read_number("writes_per_s", 0, 100'000).value_or(0);
  scenario.delete_fraction = table.read_number("delete_fraction", 0, 1).value_or(0);
  scenario.write_zipf = table.read_number("zipf", 0, 10).value_or(0);
  table.finish();
}

StreamGroup read_stream_group(TableReader& table, const Scenario& scenario) {
  StreamGroup group;
  group.count = table.read_integer("count", 1U, kMaxItemCount).value_or(0);
  group.start = read_duration(table, "start_s").value_or(0s);
  group.ramp = read_duration(table, "ramp_s").value_or(0s);
  group.stop = std::min(read_duration(table, "stop_s").value_or(scenario.duration), scenario.duration);
  group.frames_per_second = table.read_number("fps", 0.1, 1000).value_or(group.frames_per_second);
  group.mean_frame_bytes = table.read_number("mean_frame_bytes", 1, 1e8).value_or(group.mean_frame_bytes);
  group.keyframe_interval = table.read_integer("keyframe_interval", 1U, kMaxItemCount).value_or(1);
  group.keyframe_ratio = table.read_number("keyframe_ratio", 1, kMaxTileCount).value_or(1);
  group.is_publishing = table.read_boolean("publishes").value_or(true);
  group.is_hedging = table.read_boolean("hedging").value_or(true);
  group.max_stranger_count = table.read_integer("max_strangers", 0U, kMaxTileCount).value_or(0);
  group.subscriber_count = table.read_integer("subscribers", 0U, kMaxItemCount).value_or(0);
  group.subscriber_zipf = table.read_number("subscriber_zipf", 0, 10).value_or(0);
  group.slow_subscriber_fraction = table.read_number("slow_subscriber_fraction", 0, 1).value_or(0);
  group.stall_period = read_duration(table, "stall_every_s").value_or(0s);
  group.stall_length = read_duration(table, "stall_ms").value_or(0s);
  group.is_stall_synchronized = table.read_boolean("stall_synchronized").value_or(false);
  group.mean_session = read_duration(table, "mean_session_s", 0.01).value_or(0s);
  table.finish({"count"});
  table.check(group.start + group.ramp <= group.stop && group.start < group.stop, "start_s",
              "plus ramp_s is after the streams stop");
  table.check(group.stall_length <= group.stall_period, "stall_ms", "exceeds stall_every_s");
  table.check(group.get_tile_count(true) <= kMaxTileCount, "mean_frame_bytes",
              fmt::format("gives keyframes of {} tiles; the maximum is {}", group.get_tile_count(true),
                          kMaxTileCount));
  return group;
}

void check_event(const TableReader& table, const Event& event, const Scenario& scenario) {
  const std::uint32_t node_count = scenario.get_node_count(event.target);
  table.check(event.start < scenario.duration, "at_s", "is after the end of the run");
  table.check(table.has_key("count") != table.has_key("fraction"), "count",
              "or fraction is required, not both");
  table.check(event.count <= node_count, "count",
              fmt::format("exceeds the {} nodes of the target", node_count));
  const bool has_leader = event.target == NodeKind::kController || event.target == NodeKind::kStore;
  table.check(event.selection != Selection::kLeader || has_leader, "select",
              "is leader, which requires target controller or store");
  table.check(event.selection != Selection::kBusiest || !has_leader, "select",
              "is busiest, which requires target worker or relay");
  table.check(event.selection != Selection::kSameRelay || event.target == NodeKind::kWorker, "select",
              "is same_relay, which requires target worker");
  table.check(!table.has_key("duty") || event.period, "duty", "requires period_s");
  const bool replaces_disk =
      event.action == EventAction::kRestartEmptyDisk || event.action == EventAction::kRestartOldDisk;
  table.check(!replaces_disk || event.target == NodeKind::kStore, "action", "requires target store");
  if (event.action == EventAction::kFault) {
    table.check(event.target == NodeKind::kWorker, "action", "is fault, which requires target worker");
    table.check(!event.mode.empty(), "mode", "is required for action fault");
    table.check(event.mode != "slow" || event.delay, "delay_ms", "is required for mode slow");
    return;
  }
  for (const std::string_view key : {"mode", "probability", "delay_ms"}) {
    table.check(!table.has_key(key), key, "requires action fault");
  }
  table.check(!event.period || event.action == EventAction::kPause, "period_s",
              "requires action fault or pause");
}

Event read_event(TableReader& table, const Scenario& scenario) {
  Event event;
  event.start = read_duration(table, "at_s").value_or(0s);
  if (const auto length = read_duration(table, "duration_s");
      length && event.start + *length < scenario.duration) {
    event.end = event.start + *length;
  }
  event.target = table.read_choice<NodeKind>("target", kNodeKindNames).value_or(event.target);
  event.count = table.read_integer("count", 1U, kMaxNodeCount).value_or(0);
  if (const auto fraction = table.read_number("fraction", 1e-6, 1)) {
    event.count = static_cast<std::uint32_t>(
        std::max(1.0, std::round(*fraction * scenario.get_node_count(event.target))));
    event.targets_all = *fraction == 1;
  }
  event.selection = table.read_choice<Selection>("select", kSelectionNames).value_or(event.selection);
  event.action = table.read_choice<EventAction>("action", kActionNames).value_or(event.action);
  if (const auto mode_index = table.read_choice<std::size_t>("mode", kFaultModeNames)) {
    event.mode = kFaultModeNames[*mode_index];
  }
  event.probability = table.read_number("probability", 0, 1).value_or(1);
  event.delay = read_duration(table, "delay_ms");
  event.period = read_duration(table, "period_s", 0.001);
  event.duty = table.read_number("duty", 1e-6, 1).value_or(event.duty);
  table.finish({"at_s", "target", "action"});
  check_event(table, event, scenario);
  return event;
}

void read_limits(TableReader table, Scenario& scenario) {
  for (const std::string_view key : kLimitKeys) {
    if (const auto value = table.read_number(key, 0, 1e15)) {
      scenario.limits.push_back({std::string(key.substr(4)), key.starts_with("max_"), *value});
    }
  }
  table.finish();
}

}  // namespace

std::string_view get_name(NodeKind kind) {
  return kNodeKindNames[to_integer(kind)];
}

std::string_view get_name(EventAction action) {
  return kActionNames[to_integer(action)];
}

Scenario parse_scenario(std::string_view text, const std::string& source_name) {
  const toml::table document = parse_toml(text, source_name);
  TableReader top(document, source_name);
  Scenario scenario;
  scenario.source_checksum = crc32_gzip_refl(0, to_bytes(text).data(), text.size());
  scenario.seed = top.read_integer<std::uint64_t>("seed", 0, INT64_MAX).value_or(0);
  scenario.duration = read_duration(top, "duration_s", 0.1).value_or(0s);
  scenario.warmup = read_duration(top, "warmup_s").value_or(0s);
  const TableReader cluster = top.read_table("cluster");
  const TableReader worker = top.read_table("worker");
  const TableReader registry = top.read_table("registry");
  const TableReader limits = top.read_table("expect");
  std::vector<TableReader> stream_groups = top.read_tables("streams");
  std::vector<TableReader> events = top.read_tables("events");
  top.finish({"duration_s", "cluster"});
  top.check(scenario.warmup < scenario.duration, "warmup_s", "must be below duration_s");

  read_cluster(cluster, scenario);
  read_worker(worker, scenario);
  read_registry(registry, scenario);
  read_limits(limits, scenario);
  for (TableReader& table : stream_groups) {
    scenario.stream_groups.push_back(read_stream_group(table, scenario));
  }
  for (TableReader& table : events) {
    scenario.events.push_back(read_event(table, scenario));
  }
  std::stable_sort(scenario.events.begin(), scenario.events.end(),
                   [](const Event& left, const Event& right) { return left.start < right.start; });
  return scenario;
}

Scenario load_scenario(const std::filesystem::path& path) {
  return parse_scenario(read_file(path, kMaxFileBytes), path.string());
}

}  // namespace privacy_relay::bench
