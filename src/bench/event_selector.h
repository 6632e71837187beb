#pragma once

#include <cstdint>
#include <vector>

#include "bench/scenario.h"

namespace privacy_relay::bench {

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
