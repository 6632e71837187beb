#include "relay/stream/relay_metrics.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

namespace privacy_relay::relay {
namespace {

constexpr Duration kLateFrameDelay = kFrameDeadline * 2 / 3;
constexpr auto kDelayBounds =
    std::to_array<Duration>({1ms, 2ms, 5ms, 10ms, 15ms, 20ms, 30ms, 45ms, 60ms, 80ms, 100ms, 125ms, 150ms});

std::vector<double> get_delay_bounds_in_seconds() {
  std::vector<double> bounds(kDelayBounds.size());
  std::transform(kDelayBounds.begin(), kDelayBounds.end(), bounds.begin(), to_seconds);
  return bounds;
}

prometheus::Counter& add_hedge_counter(const Metrics& metrics, const std::string& outcome) {
  return metrics.add_counter("hedged_frames_total",
                             "Frames that publishers hedged to this relay, by outcome.",
                             {{"outcome", outcome}});
}

}  // namespace

OutputStatistics::OutputStatistics(const Metrics& metrics)
    : verified_counter_(metrics.add_counter("verified_frames_total", "Verified frames emitted.")),
      egress_counter_(metrics.add_counter("egress_bytes_total", "Frame bytes sent to subscribers.")),
      delay_histogram_(metrics.add_histogram("frame_delay_seconds",
                                             "Time from a frame's arrival at the relay to its emission.",
                                             get_delay_bounds_in_seconds())) {
  for (std::size_t index = 0; index < black_counters_.size(); ++index) {
    black_counters_[index] = &metrics.add_counter("black_frames_total", "Black frames emitted, by reason.",
                                                  {{"reason", std::string(kBlackReasonNames[index])}});
  }
}

void OutputStatistics::record_frame(std::optional<BlackReason> black_reason, Duration delay) {
  ++(black_reason ? black_counts_[to_integer(*black_reason)] : verified_count_);
  ++delay_counts_[std::min<std::size_t>(delay / kDelayResolution, delay_counts_.size() - 1)];
  delay_sum_ += delay;
  if (!black_reason || black_reason == BlackReason::kDeadline || black_reason == BlackReason::kNoWorker ||
      black_reason == BlackReason::kUnverified) {
    ++frame_counts_.total;
    // A frame that arrived with most of its deadline used is black sooner, and shows no shortage.
    frame_counts_.late += delay > kLateFrameDelay ? 1 : 0;
    frame_counts_.missed += delay > kLateFrameDelay && black_reason ? 1 : 0;
  }
}

void OutputStatistics::flush(TimePoint now, wire::RelayLoad& load) {
  load.set_verified_frame_count(load.verified_frame_count() + verified_count_);
  verified_counter_.Increment(static_cast<double>(std::exchange(verified_count_, 0)));
  load.mutable_black_frame_counts()->Resize(kBlackReasonNames.size(), 0);
  for (std::size_t index = 0; index < black_counts_.size(); ++index) {
    (*load.mutable_black_frame_counts())[static_cast<int>(index)] += black_counts_[index];
    load.set_black_frame_count(load.black_frame_count() + black_counts_[index]);
    black_counters_[index]->Increment(static_cast<double>(std::exchange(black_counts_[index], 0)));
  }
  interval_egress_bytes_ += egress_bytes_;
  egress_counter_.Increment(static_cast<double>(std::exchange(egress_bytes_, 0)));
  flush_delays();

  if (now - interval_start_ >= 1s) {
    load.set_p50_delay_microseconds(get_delay_percentile(0.5));
    load.set_p99_delay_microseconds(get_delay_percentile(0.99));
    load.set_egress_bytes_per_second(static_cast<double>(std::exchange(interval_egress_bytes_, 0)) /
                                     to_seconds(now - interval_start_));
    interval_delay_counts_ = {};
    interval_start_ = now;
  }
}

void OutputStatistics::flush_delays() {
  std::vector<double> increments(kDelayBounds.size() + 1);
  std::size_t bucket_index = 0;
  for (std::size_t index = 0; index < delay_counts_.size(); ++index) {
    if (bucket_index < kDelayBounds.size() && kDelayResolution * index >= kDelayBounds[bucket_index]) {
      ++bucket_index;
    }
    increments[bucket_index] += delay_counts_[index];
    interval_delay_counts_[index] += std::exchange(delay_counts_[index], 0);
  }
  delay_histogram_.ObserveMultiple(increments, to_seconds(std::exchange(delay_sum_, {})));
}

std::uint32_t OutputStatistics::get_delay_percentile(double fraction) const {
  const double rank =
      fraction * std::accumulate(interval_delay_counts_.begin(), interval_delay_counts_.end(), 0.0);
  std::size_t index = 0;
  for (double count = 0; count < rank; ++index) {
    count += interval_delay_counts_[index];
  }
  return to_wire_microseconds(kDelayResolution * index);
}

RelayMetrics::RelayMetrics(const Metrics& metrics)
    : registry(metrics),
      output(metrics),
      duplicate_frames(metrics.add_counter("duplicate_frames_total",
                                           "Input frames dropped because their number was already used.")),
      skipped_frames(metrics.add_counter("skipped_frames_total",
                                         "Sequence numbers skipped by a publisher or by a full window.")),
      unretained_frames(metrics.add_counter(
          "unretained_frames_total", "Black frames sent to a subscriber because the relay had no output.")),
      discarded_outcomes(metrics.add_counter("discarded_outcomes_total",
                                             "Dispatch outcomes that matched no unresolved frame.")),
      throttled_connections(metrics.add_counter("throttled_connections_total",
                                                "Pauses in reading from a client that sends too fast.")),
      moved_streams(metrics.add_counter("moved_streams_total", "Streams opened here after another epoch.")),
      abandoned_streams(metrics.add_counter("abandoned_streams_total",
                                            "Streams ended because their publisher was absent.")),
      stale_term_messages(
          metrics.add_counter("stale_term_messages_total", "Messages refused from a former leader.")),
      malformed_controller_messages(metrics.add_counter("malformed_controller_messages_total",
                                                        "Invalid admission messages from a controller.")),
      hedged_frames{&add_hedge_counter(metrics, "verified"), &add_hedge_counter(metrics, "black"),
                    &add_hedge_counter(metrics, "refused")},
      active_streams(metrics.add_gauge("relay_streams", "Streams on this relay.", {{"state", "active"}})),
      reserved_streams(metrics.add_gauge("relay_streams", "Streams on this relay.", {{"state", "reserved"}})),
      subscriptions(metrics.add_gauge("relay_subscriptions", "Subscriptions that receive frames.")),
      client_connections(metrics.add_gauge("relay_client_connections", "Open client connections.")),
      remaining_egress(metrics.add_gauge("relay_remaining_egress_bytes_per_second",
                                         "Egress capacity that no subscription has reserved.")),
      readiness(metrics.add_gauge("relay_ready", "1 if the relay accepts new streams.")) {}

void RelayMetrics::count_client_error(wire::ErrorCode code) const {
  registry
      .add_counter("client_errors_total", "Errors that a relay sent to clients, by code.",
                   {{"code", absl::AsciiStrToLower(wire::ErrorCode_Name(code))}})
      .Increment();
}

}  // namespace privacy_relay::relay
