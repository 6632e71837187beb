#include "app/bench/pause_schedule.h"

#include <algorithm>

#include "app/bench/random.h"

namespace privacy_relay::bench {

std::vector<PauseInterval> list_periodic_pauses(const Scenario& scenario, std::size_t event_index,
                                                std::uint32_t node_index) {
  const Event& event = scenario.events[event_index];
  const Duration period = event.period.value();
  const Duration length = from_seconds(to_seconds(period) * event.duty);
  const Duration event_end = event.end.value_or(scenario.duration);
  Duration start = event.start;
  if (event.target == NodeKind::kRelay || event.target == NodeKind::kWorker) {
    Random random{scenario.seed, kPausePhasePurpose, event_index, node_index};
    start -= from_seconds(to_seconds(period) * random.generate_fraction());
  }
  std::vector<PauseInterval> pauses;
  for (; start < event_end; start += period) {
    if (start + length > event.start) {
      pauses.push_back({std::max(start, event.start), std::min(start + length, event_end)});
    }
  }
  return pauses;
}

}  // namespace privacy_relay::bench
