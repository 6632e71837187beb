#include "app/bench/run/host_monitor.h"

#include <array>
#include <fstream>
#include <numeric>

namespace privacy_relay::bench {
namespace {

// In clock ticks, summed over all cores.
struct HostCpuTimes {
  double total = 0;
  double idle = 0;
  double stolen = 0;
};

HostCpuTimes read_host_cpu_times() {
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  std::array<double, 8> ticks{};  // user, nice, system, idle, iowait, irq, softirq, steal
  for (double& value : ticks) {
    file >> value;
  }
  return {std::reduce(ticks.begin(), ticks.end()), ticks[3] + ticks[4], ticks[7]};
}

}  // namespace

void schedule_host_samples(RunContext& context) {
  context.schedule_task(context.scenario.warmup, [&context] {
    context.schedule_task(context.scenario.duration, [&context, start = read_host_cpu_times()] {
      const HostCpuTimes end = read_host_cpu_times();
      const double total = std::max(end.total - start.total, 1.0);
      const std::string prefix = get_host_field_prefix(context.options);
      context.report.record_maximum(prefix + "busy_fraction", 1 - (end.idle - start.idle) / total);
      context.report.record_maximum(prefix + "stolen_fraction", (end.stolen - start.stolen) / total);
    });
  });
}

}  // namespace privacy_relay::bench
