#include "app/bench/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace privacy_relay::bench {
namespace {

constexpr unsigned kMantissaBits = 7;

std::size_t get_bucket_index(std::uint64_t microseconds) {
  const std::uint64_t shift = std::bit_width(microseconds >> (kMantissaBits + 1));
  return (shift << kMantissaBits) + (microseconds >> shift);
}

std::uint64_t get_upper_bound_microseconds(std::size_t bucket_index) {
  const std::uint64_t shift = std::max<std::uint64_t>(bucket_index >> kMantissaBits, 1) - 1;
  return (bucket_index - (shift << kMantissaBits) + 1) << shift;
}

}  // namespace

void Histogram::record_duration(Duration duration) {
  const std::size_t index = get_bucket_index(to_wire_microseconds(duration));
  if (index >= bucket_counts.size()) {
    bucket_counts.resize(index + 1);
  }
  ++bucket_counts[index];
}

double Histogram::get_quantile_ms(double quantile) const {
  const std::uint64_t total_count =
      std::accumulate(bucket_counts.begin(), bucket_counts.end(), std::uint64_t{0});
  const auto rank = static_cast<std::uint64_t>(std::ceil(quantile * static_cast<double>(total_count)));
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < bucket_counts.size(); ++index) {
    cumulative_count += bucket_counts[index];
    if (cumulative_count >= rank && cumulative_count > 0) {
      return static_cast<double>(get_upper_bound_microseconds(index)) / 1000;
    }
  }
  return 0;
}

}  // namespace privacy_relay::bench
