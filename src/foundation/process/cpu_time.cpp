#include "foundation/process/cpu_time.h"

#include <sys/resource.h>

#include <filesystem>
#include <fstream>

#include "foundation/base/system_clock.h"

namespace privacy_relay {

Duration read_cpu_time_with_children() {
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  Duration time = read_clock(CLOCK_PROCESS_CPUTIME_ID);
  for (const timeval& value : {usage.ru_utime, usage.ru_stime}) {
    time += std::chrono::seconds(value.tv_sec) + std::chrono::microseconds(value.tv_usec);
  }
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::ifstream children(thread.path() / "children");
    for (pid_t child = 0; children >> child;) {
      if (clockid_t clock{}; clock_getcpuclockid(child, &clock) == 0) {
        time += read_clock(clock);
      }
    }
  }
  return time;
}

}  // namespace privacy_relay
