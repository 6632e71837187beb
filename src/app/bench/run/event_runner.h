#pragma once

#include <list>

#include "app/bench/run/coordinator.h"
#include "app/bench/run/fault_runner.h"
#include "app/bench/run/periodic_pauser.h"

namespace privacy_relay::bench {

// Applies each event to those of its targets that run on this host, and undoes it.
class EventRunner {
 public:
  // Copies the data directories of local stores if an event needs an old disk.
  EventRunner(RunContext& context, Coordinator& coordinator, LoadThreads& load_threads);

 private:
  void copy_store_disks();
  void start_event(std::size_t event_index, const std::vector<std::uint32_t>& targets);
  void apply_action(const Event& event, std::size_t node_id);
  void undo_action(const Event& event, std::size_t node_id);
  void await_drain(const Event& event, std::size_t node_id);
  void resume_node(std::size_t node_id);

  RunContext& context_;
  LoadThreads& load_threads_;
  FaultRunner faults_;
  std::list<PeriodicPauser> pausers_;
};

[[nodiscard]] bool needs_old_disks(const Scenario& scenario);

}  // namespace privacy_relay::bench
