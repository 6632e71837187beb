#pragma once

#include <optional>
#include <vector>

#include "app/bench/event_selector.h"
#include "app/bench/run/coordinator.h"

namespace privacy_relay::bench {

[[nodiscard]] inline std::string get_targets_key(std::size_t event_index) {
  return "targets-" + std::to_string(event_index);
}

// Selects the targets of each event shortly before it starts, and publishes them. It runs on host 0, because
// hosts that each asked for the busiest or leading node could get different answers.
class EventScheduler {
 public:
  EventScheduler(RunContext& context, Coordinator& coordinator);

  // Fails the run if it has ended before the targets of an event were selected.
  void check_all_selected();

 private:
  void schedule_selection(std::size_t event_index);
  void fetch_scores(std::size_t event_index);
  void publish_targets(std::size_t event_index, const std::vector<double>& scores);

  RunContext& context_;
  Coordinator& coordinator_;
  EventSelector selector_;
  std::size_t selected_event_count_ = 0;
};

}  // namespace privacy_relay::bench
