#pragma once

#include <functional>
#include <memory>

#include "relay/cpu_limiter.h"
#include "relay/stream_table.h"

namespace privacy_relay {

// Sheds the newest streams of a relay that lacks CPU time, so that the others meet their deadlines (P5).
class OverloadGuard {
 public:
  // `on_overload` runs when the loop becomes saturated, and after each decrease of the limit.
  OverloadGuard(RelayContext& context, StreamTable& streams, std::function<void()> on_overload);

  // Call it before each input frame is ingested.
  void record_frame(TimePoint now);
  void fill_load(wire::RelayLoad& load) const;

 private:
  [[nodiscard]] CpuLimiter::Sample read_totals(TimePoint now) const;
  void take_sample();
  void apply_limit(TimePoint now);

  RelayContext& context_;
  StreamTable& streams_;
  std::function<void()> on_overload_;
  CpuLimiter limiter_;
  CpuLimiter::StreamRates rates_;
  double applied_limit_;
  TimePoint rates_time_;
  CpuLimiter::Sample totals_;  // At the last sample.
  TimePoint sample_expiry_;
  std::unique_ptr<Timer> sample_timer_;
  prometheus::Gauge& utilization_gauge_;
  prometheus::Gauge& shed_gauge_;
  prometheus::Counter& overload_counter_;
};

}  // namespace privacy_relay
