#pragma once

#include <cstdint>
#include <mutex>
#include <thread>
#include <vector>

#include "app/bench/pause_schedule.h"

namespace privacy_relay::bench {

// Records when this host does not run a thread that is due, with one sleeping thread on each permitted core.
// It shares nothing with the nodes or the load, so a stall that it sees is the host's.
class StallMonitor {
 public:
  // Shorter stalls leave a frame enough time.
  static constexpr Duration kMinStall = 100ms;

  // `elapsed_time` is the current time from the start of the load.
  explicit StallMonitor(Duration elapsed_time);

  // The stalls of any core so far, in no order. Times are from the start of the load.
  [[nodiscard]] std::vector<PauseInterval> list_stalls();

 private:
  std::mutex mutex_;
  std::vector<PauseInterval> stalls_;
  std::vector<std::jthread> threads_;
};

// Counts the `due_times` of frames during whose permitted delay one of `stalls` was in progress.
[[nodiscard]] std::uint64_t count_frames_in_stalls(const std::vector<Duration>& due_times,
                                                   std::vector<PauseInterval> stalls);

}  // namespace privacy_relay::bench
