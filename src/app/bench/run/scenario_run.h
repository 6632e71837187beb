#pragma once

#include "app/bench/partial_report.h"
#include "app/bench/run/run_options.h"

namespace privacy_relay::bench {

// Starts this host's nodes, runs its share of the load and the events, and stops the nodes.
// Throws std::runtime_error if the cluster does not become ready, or on SIGINT or SIGTERM.
[[nodiscard]] PartialReport run_scenario(const Scenario& scenario, const RunOptions& options);

}  // namespace privacy_relay::bench
