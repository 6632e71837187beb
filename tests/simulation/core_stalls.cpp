#include "simulation/core_stalls.h"

#include <cmath>

namespace privacy_relay::simulation {

void schedule_core_stalls(const CoreStalls& stalls, const std::vector<SimulatedRuntime*>& hosts,
                          Duration start, Duration end, std::uint64_t seed, SimulatedRuntime& driver) {
  for (std::uint32_t core = 0; core < stalls.core_count && stalls.share > 0; ++core) {
    const auto post_action = [&](Duration time, void (SimulatedRuntime::*action)()) {
      for (std::size_t index = core; index < hosts.size(); index += stalls.core_count) {
        driver.post_task(time, [host = hosts[index], action] { (host->*action)(); });
      }
    };
    bench::Random random{seed, core};
    const double mean_gap_ms = (stalls.min_ms + stalls.max_ms) / 2 * (1 - stalls.share) / stalls.share;
    const auto draw_gap = [&] {
      return 1us + from_seconds(-mean_gap_ms * std::log(1 - random.generate_fraction()) / 1e3);
    };
    for (Duration time = start + draw_gap(); time < end; time += draw_gap()) {
      post_action(time, &SimulatedRuntime::pause);
      time += from_seconds(std::lerp(stalls.min_ms, stalls.max_ms, random.generate_fraction()) / 1e3);
      post_action(time, &SimulatedRuntime::resume);
    }
  }
}

}  // namespace privacy_relay::simulation
