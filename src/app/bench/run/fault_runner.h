#pragma once

#include <map>
#include <vector>

#include "app/bench/run/run_context.h"

namespace privacy_relay::bench {

// Injects faults into this host's workers, and measures quarantine_ms and readmission_ms from the times
// that a worker reports, which are on this host's clock.
class FaultRunner {
 public:
  explicit FaultRunner(RunContext& context) : context_(context) {}

  void start_fault(const Event& event, std::size_t node_id);
  void end_fault(const Event& event, std::size_t node_id);

 private:
  struct ActiveFault {
    const Event* event;
    TimePoint start_time;
  };

  // Sends the newest active fault of the worker, or clears its fault.
  void send_fault(std::size_t node_id, std::function<void()> on_success);
  void measure_quarantine(std::size_t node_id, TimePoint start_time, const char* field);
  void measure_readmission(std::size_t node_id, TimePoint end_time);

  RunContext& context_;
  // A worker has several only if an event targets the whole pool.
  std::map<std::size_t, std::vector<ActiveFault>> active_faults_;
};

}  // namespace privacy_relay::bench
