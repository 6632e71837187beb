#include "app/bench/run/periodic_pauser.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "app/bench/pause_schedule.h"

namespace privacy_relay::bench {
namespace {

struct Transition {
  TimePoint time;
  std::size_t node_id = 0;
  std::optional<TimePoint> pause_end_time;  // Absent if the node resumes.
  LoadThread* colocated_clients = nullptr;
};

void apply_transitions(const std::stop_token& stop_token, Cluster& cluster,
                       const std::vector<Transition>& transitions) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_condition;
  for (const Transition& transition : transitions) {
    if (stop_condition.wait_for(lock, stop_token, transition.time - read_boot_clock(),
                                [&stop_token] { return stop_token.stop_requested(); })) {
      return;
    }
    if (!transition.pause_end_time) {
      cluster.resume_node(transition.node_id);
      continue;
    }
    cluster.pause_node(transition.node_id);
    if (transition.colocated_clients != nullptr) {
      transition.colocated_clients->pause_until(*transition.pause_end_time);
    }
  }
}

}  // namespace

PeriodicPauser::PeriodicPauser(RunContext& context, LoadThreads& load_threads, std::size_t event_index,
                               const std::vector<std::uint32_t>& targets) {
  const NodeKind kind = context.scenario.events[event_index].target;
  const bool pauses_clients = kind == NodeKind::kRelay && context.scenario.has_colocated_clients;
  std::vector<Transition> transitions;
  for (const std::uint32_t node_index : targets) {
    const std::size_t node_id = context.get_node_id(kind, node_index);
    if (context.is_local(node_id)) {
      for (const PauseInterval& pause : list_periodic_pauses(context.scenario, event_index, node_index)) {
        transitions.push_back({context.start_time + pause.start, node_id, context.start_time + pause.end,
                               pauses_clients ? &load_threads.at(node_index) : nullptr});
        transitions.push_back({context.start_time + pause.end, node_id});
      }
    }
  }
  std::ranges::stable_sort(transitions, {}, &Transition::time);
  thread_ = std::jthread(apply_transitions, std::ref(context.cluster), std::move(transitions));
}

}  // namespace privacy_relay::bench
