#include "bench/run/periodic_pauser.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "bench/pause_schedule.h"

namespace privacy_relay::bench {
namespace {

struct Transition {
  TimePoint time;
  std::size_t node_id = 0;
  bool is_pause = false;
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
    transition.is_pause ? cluster.pause_node(transition.node_id) : cluster.resume_node(transition.node_id);
  }
}

}  // namespace

PeriodicPauser::PeriodicPauser(RunContext& context, std::size_t event_index,
                               const std::vector<std::uint32_t>& targets) {
  std::vector<Transition> transitions;
  for (const std::uint32_t node_index : targets) {
    const std::size_t node_id = context.get_node_id(context.scenario.events[event_index].target, node_index);
    if (context.is_local(node_id)) {
      for (const PauseInterval& pause : list_periodic_pauses(context.scenario, event_index, node_index)) {
        transitions.push_back({context.start_time + pause.start, node_id, true});
        transitions.push_back({context.start_time + pause.end, node_id, false});
      }
    }
  }
  std::ranges::stable_sort(transitions, {}, &Transition::time);
  thread_ = std::jthread(apply_transitions, std::ref(context.cluster), std::move(transitions));
}

}  // namespace privacy_relay::bench
