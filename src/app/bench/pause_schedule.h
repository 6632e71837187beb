#pragma once

#include <cstdint>
#include <vector>

#include "app/bench/scenario.h"

namespace privacy_relay::bench {

// Times are from the start of the load.
struct PauseInterval {
  Duration start{};
  Duration end{};
  bool operator==(const PauseInterval&) const = default;
};

// Returns the pauses of one target of event `event_index`, which must have a period, in ascending order.
// Controllers and store members pause together; each relay and worker has its own random phase.
[[nodiscard]] std::vector<PauseInterval> list_periodic_pauses(const Scenario& scenario,
                                                              std::size_t event_index,
                                                              std::uint32_t node_index);

}  // namespace privacy_relay::bench
