#include "app/bench/run/stall_monitor.h"

#include <sched.h>

#include <algorithm>
#include <chrono>

#include "app/bench/load_plan.h"

namespace privacy_relay::bench {
namespace {

constexpr Duration kTimerPeriod = 10ms;

}  // namespace

StallMonitor::StallMonitor(Duration elapsed_time) {
  const auto start_time = std::chrono::steady_clock::now() - elapsed_time;
  cpu_set_t permitted_cores{};
  sched_getaffinity(0, sizeof(permitted_cores), &permitted_cores);
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &permitted_cores)) {
      continue;
    }
    threads_.emplace_back([this, start_time, core](const std::stop_token& stop_token) {
      cpu_set_t cores{};
      CPU_SET(core, &cores);
      sched_setaffinity(0, sizeof(cores), &cores);
      for (Duration time = std::chrono::steady_clock::now() - start_time; !stop_token.stop_requested();) {
        const Duration due_time = time + kTimerPeriod;
        std::this_thread::sleep_for(kTimerPeriod);
        time = std::chrono::steady_clock::now() - start_time;
        if (time - due_time >= kMinStall) {
          const std::scoped_lock lock(mutex_);
          stalls_.push_back({due_time, time});
        }
      }
    });
  }
}

std::vector<PauseInterval> StallMonitor::list_stalls() {
  const std::scoped_lock lock(mutex_);
  return stalls_;
}

std::uint64_t count_frames_in_stalls(const std::vector<Duration>& due_times,
                                     std::vector<PauseInterval> stalls) {
  std::ranges::sort(stalls, {}, &PauseInterval::start);
  for (std::size_t index = 1; index < stalls.size(); ++index) {
    stalls[index].end = std::max(stalls[index].end, stalls[index - 1].end);
  }
  return std::ranges::count_if(due_times, [&stalls](Duration due_time) {
    const auto later_stall =
        std::ranges::lower_bound(stalls, due_time + kMaxFrameDelay, {}, &PauseInterval::start);
    return later_stall != stalls.begin() && std::prev(later_stall)->end > due_time;
  });
}

}  // namespace privacy_relay::bench
