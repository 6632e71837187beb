#include "simulation/callback_profiler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "foundation/base/system_clock.h"

namespace privacy_relay::simulation {
namespace {

constexpr Duration kInterval = 1s;

}  // namespace

CallbackProfiler::CallbackProfiler(SimulatedNetwork& network)
    : network_(network),
      interval_end_(network.now() + kInterval),
      last_cpu_time_(read_clock(CLOCK_THREAD_CPUTIME_ID)) {
  network.set_event_observer([this] { record_event(); });
}

CallbackProfiler::~CallbackProfiler() {
  network_.set_event_observer({});
}

void CallbackProfiler::record_event() {
  const Duration cpu_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
  const Duration elapsed = cpu_time - std::exchange(last_cpu_time_, cpu_time);
  if (const SimulatedRuntime* const node = network_.get_active_node()) {
    RoleProfile& profile = profiles_.at(to_integer(node->get_role()));
    profile.total += elapsed;
    profile.longest = std::max(profile.longest, elapsed);
  }
  if (network_.now() >= interval_end_) {
    interval_end_ += kInterval;
    log_interval();
  }
}

void CallbackProfiler::log_interval() {
  std::string text;
  for (const auto& [role, name] : {std::pair(Role::kRelay, "relays"), std::pair(Role::kWorker, "workers"),
                                   std::pair(Role::kController, "controllers")}) {
    const RoleProfile profile = std::exchange(profiles_.at(to_integer(role)), {});
    text += fmt::format("  {} {:.0f}/{:.1f}", name, to_seconds(profile.total) * 1e3,
                        to_seconds(profile.longest) * 1e3);
  }
  spdlog::info("CPU ms in the last second, total/longest callback:{}", text);
}

}  // namespace privacy_relay::simulation
