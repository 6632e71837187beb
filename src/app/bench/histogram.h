#pragma once

#include <cstdint>
#include <vector>

#include "foundation/base/types.h"

namespace privacy_relay::bench {

// Durations in log-linear buckets with a relative width below 0.8%. Histograms merge by adding buckets.
struct Histogram {
  std::vector<std::uint64_t> bucket_counts;

  void record_duration(Duration duration);
  // Returns the upper bound of the bucket that holds the quantile, or 0 if the histogram is empty.
  [[nodiscard]] double get_quantile_ms(double quantile) const;
};

}  // namespace privacy_relay::bench
