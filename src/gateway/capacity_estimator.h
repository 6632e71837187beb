#pragma once

#include <deque>
#include <optional>
#include <string>

#include "foundation/base/types.h"

namespace privacy_relay::gateway {

// Decides from the measured CPU time of a gateway and its codecs whether another stream fits.
class CapacityEstimator {
 public:
  // A stream counts as measured once it has been live for this long.
  static constexpr Duration kMeasurementDuration = 4s;

  // `initial_stream_cores` is the least that a stream is assumed to take until it is measured.
  CapacityEstimator(double core_count, double initial_stream_cores)
      : core_count_(core_count), initial_stream_cores_(initial_stream_cores) {}

  [[nodiscard]] bool is_sample_due(TimePoint now) const;
  // `cpu_time` is the total since the start, and `live_stream_count` the number of streams that use it.
  void record_sample(TimePoint now, Duration cpu_time, std::size_t live_stream_count);
  // The fraction of the cores that these streams need at their recent peak.
  [[nodiscard]] double estimate_utilization(std::size_t measured_count, std::size_t unmeasured_count) const;
  // `unmeasured_count` includes the new stream. A single stream always fits.
  [[nodiscard]] std::optional<std::string> find_refusal(std::size_t measured_count,
                                                        std::size_t unmeasured_count) const;

 private:
  struct Sample {
    TimePoint time;
    Duration cpu_time{};
    std::size_t stream_count = 0;
    // Since the previous sample.
    double charged_count = 0;
    double cores = 0;
  };

  double core_count_;
  double initial_stream_cores_;
  std::deque<Sample> samples_;
};

}  // namespace privacy_relay::gateway
