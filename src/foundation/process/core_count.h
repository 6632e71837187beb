#pragma once

#include <sched.h>

#include <cstdint>

namespace privacy_relay {

// The size of this process's CPU affinity mask.
[[nodiscard]] inline std::uint32_t count_usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

}  // namespace privacy_relay
