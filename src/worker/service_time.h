#pragma once

#include <cstdint>

#include "content/transform/seeded_random.h"
#include "foundation/config/config.h"

namespace privacy_relay::worker {

// The synthetic times of WorkerConfig, which stand in for an accelerator.
class SyntheticServiceTime {
 public:
  SyntheticServiceTime(const WorkerConfig& config, double slowdown, std::uint64_t seed);

  // Log-normal with the configured median and 99th percentile; 0 if the median is 0.
  [[nodiscard]] Duration draw_frame_time();
  [[nodiscard]] Duration get_reference_load_time() const { return reference_load_time_; }

 private:
  double median_seconds_;
  double log_deviation_ = 0;
  Duration reference_load_time_;
  SeededRandom random_;
};

// Exponentially weighted mean and mean absolute deviation of slot times.
class ServiceTimeEstimate {
 public:
  explicit ServiceTimeEstimate(Duration initial_mean) : mean_(initial_mean) {}

  void add_sample(Duration sample) {
    deviation_ += (std::chrono::abs(sample - mean_) - deviation_) / kWindowSampleCount;
    mean_ += (sample - mean_) / kWindowSampleCount;
  }
  [[nodiscard]] Duration get_mean() const { return mean_; }
  // About the 93rd percentile.
  [[nodiscard]] Duration get_upper_bound() const { return mean_ + 2 * deviation_; }

 private:
  static constexpr int kWindowSampleCount = 64;

  Duration mean_;
  Duration deviation_{};
};

}  // namespace privacy_relay::worker
