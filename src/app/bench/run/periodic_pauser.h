#pragma once

#include <cstddef>
#include <thread>
#include <vector>

#include "app/bench/run/load_thread.h"

namespace privacy_relay::bench {

// Applies the periodic pauses of one event to its local targets. It has its own thread, because sampling the
// nodes blocks the main loop for milliseconds, which would lengthen the pauses.
class PeriodicPauser {
 public:
  PeriodicPauser(RunContext& context, LoadThreads& load_threads, std::size_t event_index,
                 const std::vector<std::uint32_t>& targets);

 private:
  std::jthread thread_;
};

}  // namespace privacy_relay::bench
