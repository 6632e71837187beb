#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "foundation/base/metrics.h"
#include "foundation/base/types.h"
#include "protocol/admission.pb.h"
#include "protocol/black_reason.h"
#include "relay/stream/load_shedder.h"

namespace privacy_relay::relay {

// Accumulates per-frame statistics in plain integers. The Prometheus series, which are atomic or locked,
// are updated only by flush().
class OutputStatistics {
 public:
  explicit OutputStatistics(const Metrics& metrics);

  void record_frame(std::optional<BlackReason> black_reason, Duration delay);
  // `delay` is the time from a frame's arrival until the relay read it.
  void record_read(Duration delay) {
    read_delay_sum_ += delay;
    ++read_count_;
  }
  // These two cover the time since their previous call.
  [[nodiscard]] FrameCounts take_frame_counts() { return std::exchange(frame_counts_, {}); }
  [[nodiscard]] Duration take_mean_read_delay() {
    return std::exchange(read_delay_sum_, {}) / std::max(std::exchange(read_count_, 0), 1);
  }
  void record_egress(std::size_t byte_count) { egress_bytes_ += byte_count; }
  // Updates the Prometheus series, and the counters, percentiles and egress rate of `load`.
  void flush(TimePoint now, wire::RelayLoad& load);

 private:
  static constexpr Duration kDelayResolution = 250us;
  // The last element counts all longer delays.
  using DelayCounts = std::array<std::uint32_t, 801>;

  void flush_delays();
  [[nodiscard]] std::uint32_t get_delay_percentile(double fraction) const;

  prometheus::Counter& verified_counter_;
  std::array<prometheus::Counter*, kBlackReasonNames.size()> black_counters_{};
  prometheus::Counter& egress_counter_;
  prometheus::Histogram& delay_histogram_;

  FrameCounts frame_counts_;
  Duration read_delay_sum_{};
  int read_count_ = 0;

  // Since the last flush.
  std::uint64_t verified_count_ = 0;
  std::array<std::uint64_t, kBlackReasonNames.size()> black_counts_{};
  std::uint64_t egress_bytes_ = 0;
  DelayCounts delay_counts_{};
  Duration delay_sum_{};

  // Since interval_start_, which advances once per second.
  TimePoint interval_start_;
  std::uint64_t interval_egress_bytes_ = 0;
  DelayCounts interval_delay_counts_{};
};

struct RelayMetrics {
  explicit RelayMetrics(const Metrics& metrics);

  void count_client_error(wire::ErrorCode code) const;

  Metrics registry;
  OutputStatistics output;
  prometheus::Counter& duplicate_frames;
  prometheus::Counter& skipped_frames;
  prometheus::Counter& unretained_frames;
  prometheus::Counter& discarded_outcomes;
  prometheus::Counter& throttled_connections;
  prometheus::Counter& moved_streams;
  prometheus::Counter& abandoned_streams;
  prometheus::Counter& stale_term_messages;
  prometheus::Counter& malformed_controller_messages;
  std::array<prometheus::Counter*, 3> hedged_frames;  // By HedgeOutcome.
  prometheus::Gauge& active_streams;
  prometheus::Gauge& reserved_streams;
  prometheus::Gauge& subscriptions;
  prometheus::Gauge& client_connections;
  prometheus::Gauge& remaining_egress;
  prometheus::Gauge& readiness;
};

}  // namespace privacy_relay::relay
