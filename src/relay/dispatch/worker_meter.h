#pragma once

#include <algorithm>
#include <optional>

#include "protocol/worker_messages.h"

namespace privacy_relay::dispatch {

// A correct result, of a frame or a canary.
struct ResultSample {
  const ResultHeader& header;
  // From the dispatch until Message::arrival_time, so without the time for which this relay did not read.
  Duration latency;
  TimePoint arrival_time;
  bool is_canary = false;
  bool is_cold = false;  // Sent before its face was loaded.
  std::uint64_t failure_domain_hash = 0;

  [[nodiscard]] Duration get_wait() const {
    return std::min<Duration>(header.wait_microseconds * 1us, latency);
  }
};

// Earlier samples lose their weight once there are `MaxCount`.
template <int MaxCount>
struct MovingMean {
  double value = 0;
  double count = 0;

  void add_sample(double sample) {
    count = std::min<double>(count + 1, MaxCount);
    value += (sample - value) / count;
  }
};

// What one relay's results show of one worker. PoolMeter compares the workers and sums them.
class WorkerMeter {
 public:
  static constexpr double kMinSlotSeconds = 1e-6;
  static constexpr int kSampleCount = 8;

  struct Occupancy {
    Duration elapsed{};
    Duration busy{};  // Of a mean slot, for any relay.
  };

  explicit WorkerMeter(double slot_count) : slot_count_(slot_count) {}

  // Returns the round trip without the credible part of the reported wait.
  Duration record_result(const ResultSample& sample);
  // Covers the time since the previous call, and is empty for the first.
  [[nodiscard]] Occupancy measure_occupancy(const ResultSample& sample);
  // The reported waits can make the worker as fast as `peer_service_seconds`. A shorter slot time must show
  // in whole round trips.
  void apply_peer_bound(double peer_service_seconds);

  void set_slot_count(double slot_count) { slot_count_ = slot_count; }
  [[nodiscard]] double get_slot_count() const { return slot_count_; }
  [[nodiscard]] bool is_measured() const { return service_.count > 0; }
  // The round trip without the wait for a slot.
  [[nodiscard]] double get_service_seconds() const { return std::max(service_.value, min_service_seconds_); }
  // Before apply_peer_bound().
  [[nodiscard]] double get_reported_service_seconds() const { return service_.value; }
  [[nodiscard]] double get_variance() const { return squared_deviation_.value; }
  // The part of it that the worker does not report as slot time.
  [[nodiscard]] double get_network_seconds() const { return service_.value - occupied_.value; }
  // The reported slot time, but not much less than the round trip without `peer_network_seconds`.
  [[nodiscard]] double get_slot_seconds(double peer_network_seconds) const;

 private:
  double slot_count_;
  std::optional<TimePoint> result_time_;
  std::uint16_t busy_time_ = 0;  // Of the result at result_time_.
  Duration excess_busy_time_{};  // A job counts at its end, so it can exceed the time between two results.
  // In seconds.
  MovingMean<kSampleCount> service_;
  MovingMean<kSampleCount> squared_deviation_;
  MovingMean<kSampleCount> occupied_;
  MovingMean<kSampleCount> unqueued_service_;  // Of the results that claim almost no wait.
  double min_service_seconds_ = kMinSlotSeconds;
};

}  // namespace privacy_relay::dispatch
