#pragma once

#include <sys/types.h>

#include <map>
#include <string>

#include "app/bench/run/run_context.h"

namespace privacy_relay::bench {

// From the end of the load until the last sample, which includes the dispatches of the last frames.
inline constexpr Duration kLastSampleDelay = 200ms;

// Samples the CPU time, memory and counters of this host's nodes into the report, each second and at the
// boundaries of each measurement window. It also reports nodes that exit unexpectedly.
class NodeMonitor {
 public:
  explicit NodeMonitor(RunContext& context);

 private:
  struct NodeState {
    pid_t pid = 0;
    bool is_starting = false;  // The process is new in this sample, and may not listen yet.
    bool has_crashed = false;
    int active_call_count = 0;
    Duration cpu_time{};
    Duration warmup_cpu_time{};
    std::map<std::string, double> counters;  // The last values of the process `pid`.
  };

  void sample_nodes(Duration time);
  void sample_process(std::size_t node_id, Duration time);
  void sample_counters(std::size_t node_id, Duration time);
  void fetch_sample(std::size_t node_id, Duration time, const char* target,
                    std::function<void(const std::string&)> on_body);
  void record_worker_statistics(std::size_t node_id, Duration time, const nlohmann::json& statistics);
  void record_metrics(std::size_t node_id, Duration time, const std::string& text);
  void record_cpu_time(const std::string& role_name, Duration time, Duration increase);
  // Returns the increase of a counter since its last sample, and adds it to the sum after the warm-up.
  double record_counter(std::size_t node_id, Duration time, const std::string& name, double value);
  void add_to_timeline(const std::string& name, Duration time, double increase);

  RunContext& context_;
  std::map<std::size_t, NodeState> nodes_;
  Duration previous_sample_time_{};
  Duration generator_cpu_time_{};
};

}  // namespace privacy_relay::bench
