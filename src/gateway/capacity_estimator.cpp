#include "gateway/capacity_estimator.h"

#include <fmt/format.h>

#include <algorithm>

namespace privacy_relay::gateway {
namespace {

// Long enough to include a key frame.
constexpr Duration kSamplePeriod = 2s;
constexpr std::size_t kSampleCount = 30;
// The rest is for streams that become costlier, as when a face appears, and keeps the queues for a core
// short.
constexpr double kMaxUtilization = 0.75;

}  // namespace

bool CapacityEstimator::is_sample_due(TimePoint now) const {
  return samples_.empty() || now >= samples_.back().time + kSamplePeriod;
}

void CapacityEstimator::record_sample(TimePoint now, Duration cpu_time, std::size_t live_stream_count) {
  Sample sample{now, cpu_time, live_stream_count};
  // An interval in which a stream starts or ends is charged to the larger count.
  if (!samples_.empty()) {
    sample.charged_count = static_cast<double>(std::max(samples_.back().stream_count, live_stream_count));
    sample.cores = to_seconds(cpu_time - samples_.back().cpu_time) / to_seconds(now - samples_.back().time);
  }
  samples_.push_back(sample);
  if (samples_.size() > kSampleCount) {
    samples_.pop_front();
  }
}

double CapacityEstimator::estimate_utilization(std::size_t measured_count,
                                               std::size_t unmeasured_count) const {
  std::deque<Sample> busy_samples = samples_;
  std::erase_if(busy_samples, [](const Sample& sample) { return sample.charged_count == 0; });
  double total_cores = 0;
  double total_count = 0;
  for (const Sample& sample : busy_samples) {
    total_cores += sample.cores;
    total_count += sample.charged_count;
  }
  const double mean_cores = total_cores / std::max(total_count, 1.0);
  // Streams do not peak together, so those that a sample did not have count with the mean.
  double peak_cores = 0;
  for (const Sample& sample : busy_samples) {
    const double added_count = static_cast<double>(measured_count) - sample.charged_count;
    peak_cores = std::max(
        peak_cores,
        sample.cores + added_count * (added_count > 0 ? mean_cores : sample.cores / sample.charged_count));
  }
  return (peak_cores + static_cast<double>(unmeasured_count) * std::max(mean_cores, initial_stream_cores_)) /
         core_count_;
}

std::optional<std::string> CapacityEstimator::find_refusal(std::size_t measured_count,
                                                           std::size_t unmeasured_count) const {
  const double utilization = estimate_utilization(measured_count, unmeasured_count);
  if (measured_count + unmeasured_count <= 1 || utilization <= kMaxUtilization) {
    return std::nullopt;
  }
  return fmt::format(
      "the gateway is full: {} streams would take {:.0f}% of its {} cores, and the limit is {:.0f}%",
      measured_count + unmeasured_count, 100 * utilization, core_count_, 100 * kMaxUtilization);
}

}  // namespace privacy_relay::gateway
