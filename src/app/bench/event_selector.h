#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "app/bench/scenario.h"

namespace privacy_relay::bench {

// Scores the workers for `same_relay`: those of the relay with the most streams come first, in the order of
// their frames, then those of the next relay. `frame_counts` has a map from worker index for each relay.
[[nodiscard]] std::vector<double> score_workers_by_relay(
    const std::vector<double>& stream_counts, const std::vector<std::map<std::size_t, double>>& frame_counts,
    std::size_t worker_count);

// Chooses the targets of a scenario's events.
class EventSelector {
 public:
  explicit EventSelector(const Scenario& scenario) : scenario_(scenario), targets_(scenario.events.size()) {}

  // Returns the node indexes for event `event_index`; call it in event order, at the event's start time.
  // For `busiest`, `same_relay` and `leader`, `scores` has one value per node and the highest are chosen.
  // Throws std::runtime_error if overlapping events leave too few nodes.
  const std::vector<std::uint32_t>& select_targets(std::size_t event_index,
                                                   const std::vector<double>& scores);

 private:
  [[nodiscard]] std::vector<std::uint32_t> list_free_nodes(const Event& event) const;

  const Scenario& scenario_;
  std::vector<std::vector<std::uint32_t>> targets_;  // By event index.
};

}  // namespace privacy_relay::bench
