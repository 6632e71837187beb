#pragma once

#include <algorithm>

#include "protocol/worker_messages.h"

namespace privacy_relay::dispatch {

// A correct result, of a frame or a canary.
struct ResultSample {
  const ResultHeader& header;
  // From the dispatch until Message::arrival_time, so without the time for which this relay did not read.
  Duration latency;
  bool is_canary = false;
  bool is_cold = false;  // Sent before its face was loaded.
  std::uint64_t failure_domain_hash = 0;
  std::uint32_t own_attempt_count = 0;  // This relay's other attempts on the worker.

  [[nodiscard]] Duration get_wait() const {
    return std::min<Duration>(header.wait_microseconds * 1us, latency);
  }
  [[nodiscard]] Duration get_queue_wait() const { return header.queued_count > 0 ? get_wait() : Duration{}; }
};

// What one relay's results show of one worker. PoolMeter compares the workers and sums them.
class WorkerMeter {
 public:
  static constexpr double kMinSlotSeconds = 1e-6;

  // See wire::PoolReport.
  struct Sums {
    double result_count = 0;
    double canary_count = 0;
    double backlogged_count = 0;
    double service_seconds = 0;
    double squared_service_seconds = 0;
    double queue_wait_seconds = 0;
    double worker_share = 0;
    double occupied_seconds = 0;
  };

  explicit WorkerMeter(double slot_count) : slot_count_(slot_count) {}

  // Returns the round trip without the credible part of the reported wait.
  Duration record_result(const ResultSample& sample);
  // Returns the sums since the previous call, and updates the slot time from them.
  [[nodiscard]] Sums close_interval();
  // The reported waits can make the worker as fast as `peer_slot_seconds`. A shorter slot time must show in
  // whole round trips.
  void apply_peer_bound(double peer_slot_seconds);

  [[nodiscard]] double get_slot_count() const { return slot_count_; }
  [[nodiscard]] bool is_measured() const { return sample_count_ > 0; }
  // Of the last interval, or of the last few results if it had fewer. It includes the network.
  [[nodiscard]] double get_slot_seconds() const { return std::max(slot_seconds_, min_slot_seconds_); }
  // Of the last few dozen results.
  [[nodiscard]] double get_mean_slot_seconds() const { return std::max(mean_.seconds, min_slot_seconds_); }

 private:
  struct MovingMean {
    double seconds = 0;
    double count = 0;

    void add_sample(double sample_seconds, double max_count) {
      count = std::min(count + 1, max_count);
      seconds += (sample_seconds - seconds) / count;
    }
  };

  double slot_count_;
  Sums sums_;
  MovingMean mean_;
  MovingMean unqueued_mean_;  // Of the results that claim almost no wait.
  double sample_count_ = 0;
  double slot_seconds_ = 0;
  double min_slot_seconds_ = kMinSlotSeconds;
};

}  // namespace privacy_relay::dispatch
