#pragma once

#include "relay/cpu_limiter.h"
#include "relay/stream_table.h"

namespace privacy_relay::relay {

// Sheds the newest streams of a relay that lacks CPU time, so that the others meet their deadlines (P5).
class OverloadGuard {
 public:
  OverloadGuard(RelayContext& context, StreamTable& streams);

  void sweep(TimePoint now);
  void fill_load(wire::RelayLoad& load) const;

 private:
  [[nodiscard]] CpuLimiter::Sample read_totals(TimePoint now) const;

  RelayContext& context_;
  StreamTable& streams_;
  CpuLimiter limiter_;
  CpuLimiter::StreamRates rates_;
  CpuLimiter::Sample totals_;  // At the last sweep.
  prometheus::Gauge& utilization_gauge_;
  prometheus::Gauge& shed_gauge_;
  prometheus::Counter& overload_counter_;
};

}  // namespace privacy_relay::relay
