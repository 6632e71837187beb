// The speed and slot count of each worker, and the failure domain of each node.
#pragma once

#include <functional>
#include <vector>

#include "app/bench/random.h"
#include "app/bench/scenario.h"

namespace privacy_relay::simulation {

struct WorkerProfile {
  std::uint32_t slot_count = 0;
  double slowdown = 1;
  std::uint32_t failure_domain = 0;
};

struct ClusterLayout {
  std::vector<WorkerProfile> workers;
  std::vector<std::uint32_t> relay_failure_domains;
};

// Returns the layout that `bench` starts for `scenario`.
[[nodiscard]] ClusterLayout create_uniform_layout(const bench::Scenario& scenario);

// Returns a layout that may have a second type of worker, and one failure domain with most workers or relays.
// The workers remain in at least three failure domains. It is a pure function of `scenario`.
[[nodiscard]] ClusterLayout draw_layout(const bench::Scenario& scenario);

// Returns the frames per second that the workers whose index satisfies `is_usable` can process.
[[nodiscard]] double get_pool_capacity(
    const bench::Scenario& scenario, const ClusterLayout& layout,
    const std::function<bool(std::uint32_t)>& is_usable = [](std::uint32_t /*index*/) { return true; });

}  // namespace privacy_relay::simulation
