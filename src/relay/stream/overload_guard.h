#pragma once

#include "protocol/load_percentiles.h"
#include "relay/stream/load_shedder.h"
#include "relay/stream/stream_table.h"

namespace privacy_relay::relay {

// Sheds the newest streams while the relay lacks CPU time or workers, so that the others meet their deadlines
// (P5). No other node sheds.
class OverloadGuard {
 public:
  OverloadGuard(RelayContext& context, StreamTable& streams);

  // Call it every kSweepPeriod. Returns true if the leader needs a report now, to announce a new cutoff.
  [[nodiscard]] bool sweep(TimePoint now);
  // Call it several times in a frame's deadline.
  void check_pool_capacity();
  void apply_announcement(const wire::LeaderAnnouncement& announcement);
  void fill_load(wire::RelayLoad& load) const;

 private:
  // The declared rates of the streams that are published to this relay.
  struct StreamRates {
    double kept_frames_per_second = 0;
    double shed_frames_per_second = 0;
    std::uint32_t shed_count = 0;
    StreamId first_shed_id{};  // 0 if no stream is shed.
  };

  [[nodiscard]] bool is_shedding() const { return loop_.is_shedding() || pool_.is_shedding(); }
  [[nodiscard]] bool has_median(TimePoint now) const;
  [[nodiscard]] bool should_follow_median(double step) const;
  void shed_streams();

  RelayContext& context_;
  StreamTable& streams_;
  LoadShedder loop_;                     // Its share is of this relay's load.
  LoadShedder pool_;                     // Its share is of the cluster's load.
  LoadPercentiles cluster_percentiles_;  // They stay valid without a leader, because nothing is admitted.
  double median_pool_share_ = 0;         // Of the relays that shed. 0 if none does.
  double mean_pool_share_ = 1;
  TimePoint announcement_time_;
  TimePoint shortage_start_time_;   // Of the first announcement with a median.
  double proposed_pool_share_ = 0;  // See wire::RelayLoad.
  double swept_pool_share_ = 0;     // Its value after the last sweep.
  LoadPercentiles::Cutoff loop_cutoff_;
  LoadPercentiles::Cutoff pool_cutoff_;
  StreamRates rates_;
  bool is_following_median_ = false;
  bool was_shedding_ = false;
  Duration limited_duration_{};  // For how long a share has been below 1.
  TimePoint sweep_time_;
  Duration idle_time_;  // At sweep_time_.
  prometheus::Gauge& utilization_gauge_;
  prometheus::Gauge& shed_gauge_;
  prometheus::Counter& overload_counter_;
};

}  // namespace privacy_relay::relay
