#pragma once

#include "relay/stream/load_limiter.h"
#include "relay/stream/stream_table.h"

namespace privacy_relay::relay {

// Sheds the newest streams of an overloaded relay, so that the others meet their deadlines (P5).
class OverloadGuard {
 public:
  OverloadGuard(RelayContext& context, StreamTable& streams);

  void sweep(TimePoint now);
  // The leader sheds the streams from this ID on for the whole pool. 0 sheds none. A cutoff that the leader
  // does not repeat becomes a limit of this relay, which rises while the workers have room.
  void set_cluster_cutoff(StreamId first_shed_id);
  void fill_load(wire::RelayLoad& load) const;

 private:
  struct Totals {
    TimePoint time;
    Duration idle{};
    std::uint64_t frame_count = 0;
    std::uint64_t late_frame_count = 0;
  };

  [[nodiscard]] Totals read_totals(TimePoint now) const;
  void shed_streams();

  RelayContext& context_;
  StreamTable& streams_;
  LoadLimiter limiter_;
  LoadLimiter::StreamRates rates_;
  StreamId cluster_cutoff_{};
  TimePoint cutoff_expiry_time_;
  Totals totals_;  // At the last sweep.
  prometheus::Gauge& utilization_gauge_;
  prometheus::Gauge& shed_gauge_;
  prometheus::Counter& overload_counter_;
};

}  // namespace privacy_relay::relay
