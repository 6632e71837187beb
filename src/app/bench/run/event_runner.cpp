#include "app/bench/run/event_runner.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>

#include "app/bench/run/event_scheduler.h"
#include "app/bench/run/node_monitor.h"

namespace privacy_relay::bench {
namespace {

namespace fs = std::filesystem;

constexpr Duration kDrainPollInterval = 100ms;

fs::path get_old_disk_path(const NodePlan& node) {
  return node.data_directory.string() + ".old";
}

std::optional<Duration> get_undo_time(const Event& event, const Scenario& scenario) {
  // After the run, the writes are read back through the controllers and the store.
  const bool is_needed = event.target == NodeKind::kStore || event.target == NodeKind::kController;
  return !event.end && is_needed ? scenario.duration + kLastSampleDelay : event.end;
}

}  // namespace

bool needs_old_disks(const Scenario& scenario) {
  return std::ranges::count(scenario.events, EventAction::kRestartOldDisk, &Event::action) > 0;
}

EventRunner::EventRunner(RunContext& context, Coordinator& coordinator, LoadThreads& load_threads)
    : context_(context), load_threads_(load_threads), faults_(context) {
  if (needs_old_disks(context.scenario)) {
    copy_store_disks();
  }
  for (std::size_t index = 0; index < context.scenario.events.size(); ++index) {
    const Duration start = context.scenario.events[index].start;
    const auto schedule_start = [this, index, start](const nlohmann::json& targets) {
      context_.schedule_task(start, [this, index, targets] { start_event(index, targets); });
    };
    // Bounds the number of requests that wait at the coordinator.
    context.schedule_task(start - 2s, [&coordinator, index, schedule_start] {
      coordinator.await_value(get_targets_key(index), schedule_start);
    });
  }
}

void EventRunner::copy_store_disks() {
  for (const std::size_t node_id : context_.cluster.get_local_node_indexes()) {
    const NodePlan& node = context_.get_node(node_id);
    if (node.role == Role::kStore) {
      context_.cluster.pause_node(node_id);
      fs::copy(node.data_directory, get_old_disk_path(node),
               fs::copy_options::recursive | fs::copy_options::skip_existing);
      context_.cluster.resume_node(node_id);
    }
  }
}

void EventRunner::start_event(std::size_t event_index, const std::vector<std::uint32_t>& targets) {
  const Event& event = context_.scenario.events[event_index];
  const std::optional<Duration> end = get_undo_time(event, context_.scenario);
  const bool is_periodic_pause = event.action == EventAction::kPause && event.period;
  if (is_periodic_pause) {
    pausers_.emplace_back(context_, load_threads_, event_index, targets);
  }
  for (const std::uint32_t node_index : targets) {
    const std::size_t node_id = context_.get_node_id(event.target, node_index);
    context_.quarantines.exclude_worker(context_.get_node(node_id).name);
    if (!context_.is_local(node_id)) {
      continue;
    }
    context_.report.add_event_target(event_index, context_.get_node(node_id).name);
    if (is_periodic_pause) {
      continue;
    }
    apply_action(event, node_id);
    if (end) {
      context_.schedule_task(*end, [this, &event, node_id] { undo_action(event, node_id); });
    }
  }
  context_.report.record_maximum("max_event_lag_ms",
                                 to_seconds(context_.get_elapsed_time() - event.start) * 1000);
}

void EventRunner::apply_action(const Event& event, std::size_t node_id) {
  if (event.action == EventAction::kFault) {
    faults_.start_fault(event, node_id);
    return;
  }
  if (event.action == EventAction::kPartition) {
    context_.post_debug_request(node_id, "/debug/partition", R"({"enabled":true})", [] {});
    return;
  }
  context_.stopped_node_ids.insert(node_id);
  if (event.action == EventAction::kDrain) {
    context_.cluster.signal_node(node_id, SIGTERM);
    await_drain(event, node_id);
  } else if (event.action == EventAction::kPause) {
    context_.cluster.pause_node(node_id);
  } else {
    context_.cluster.signal_node(node_id, SIGKILL);
  }
}

void EventRunner::await_drain(const Event& event, std::size_t node_id) {
  const std::optional<int> exit_code = context_.cluster.get_exit_code(node_id);
  if (!exit_code) {
    context_.schedule_task(context_.get_elapsed_time() + kDrainPollInterval,
                           [this, &event, node_id] { await_drain(event, node_id); });
    return;
  }
  context_.report.record_maximum("max_drain_ms",
                                 to_seconds(context_.get_elapsed_time() - event.start) * 1000);
  if (*exit_code != 0) {
    context_.report.failures.push_back(
        fmt::format("{} exited with {} after SIGTERM", context_.get_node(node_id).name, *exit_code));
  }
  // A node that drains for longer than its event restarts when it has exited.
  if (const std::optional<Duration> end = get_undo_time(event, context_.scenario)) {
    context_.schedule_task(*end, [this, node_id] { resume_node(node_id); });
  }
}

void EventRunner::undo_action(const Event& event, std::size_t node_id) {
  const NodePlan& node = context_.get_node(node_id);
  switch (event.action) {
    case EventAction::kFault:
      faults_.end_fault(event, node_id);
      return;
    case EventAction::kPartition:
      context_.post_debug_request(node_id, "/debug/partition", R"({"enabled":false})", [] {});
      return;
    case EventAction::kDrain:
      return;  // See await_drain().
    case EventAction::kPause:
      context_.cluster.resume_node(node_id);
      break;
    case EventAction::kKill:
      context_.cluster.kill_node(node_id);
      break;
    case EventAction::kRestartEmptyDisk:
    case EventAction::kRestartOldDisk:
      context_.cluster.kill_node(node_id);
      fs::remove_all(node.data_directory);
      if (event.action == EventAction::kRestartOldDisk) {
        fs::copy(get_old_disk_path(node), node.data_directory, fs::copy_options::recursive);
      }
      break;
  }
  resume_node(node_id);
}

void EventRunner::resume_node(std::size_t node_id) {
  context_.stopped_node_ids.erase(context_.stopped_node_ids.find(node_id));
  if (!context_.stopped_node_ids.contains(node_id)) {
    context_.cluster.start_node(node_id);
  }
}

}  // namespace privacy_relay::bench
