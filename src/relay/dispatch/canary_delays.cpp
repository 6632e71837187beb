#include "relay/dispatch/canary_delays.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "protocol/codec.h"
#include "relay/dispatch/worker_health.h"

namespace privacy_relay::dispatch {
namespace {

// Each usable worker has a sample in it. It is also the delay of a relay without any.
constexpr Duration kWindow = WorkerHealth::kPassValidity;
// A stall delays a canary of this share of the workers within 225 ms, and 5% packet loss within the long
// window. Slow workers do not, however many canaries they delay.
constexpr double kWidespreadWorkerFraction = 0.375;
constexpr Duration kLongWindow = 3 * kWindow;

// Returns the sample that `later_count` others exceed, or else the earliest.
CanaryDelays::Sample select_sample(std::vector<CanaryDelays::Sample>& samples, std::size_t later_count) {
  const auto sample =
      samples.begin() + static_cast<std::ptrdiff_t>(std::min(later_count, samples.size() - 1));
  std::ranges::nth_element(samples, sample, std::greater(), &CanaryDelays::Sample::delay);
  return *sample;
}

}  // namespace

wire::CanaryDelay CanaryDelays::compute_percentiles(TimePoint now, std::vector<Sample> samples,
                                                    bool has_usable_worker) {
  while (!samples_.empty() && now - samples_.front().first > kLongWindow) {
    samples_.pop_front();
  }
  absl::flat_hash_map<std::uint64_t, std::size_t> worker_indexes(samples_.size());
  std::vector<Sample> worker_maximums;
  const auto update_maximum = [&](const Sample& sample) {
    const std::size_t index = worker_indexes.try_emplace(sample.worker, worker_indexes.size()).first->second;
    worker_maximums.resize(worker_indexes.size());
    worker_maximums[index] = std::ranges::max(worker_maximums[index], sample, {}, &Sample::delay);
  };
  std::ranges::for_each(samples, update_maximum);
  std::vector<Sample> oldest_samples;
  std::vector<Sample> newest_samples = samples;
  for (auto [time, sample] : samples_) {
    const Duration growth = std::min(now - time, sample.max_growth);
    sample.delay += growth;
    sample.round_trip += growth;
    update_maximum(sample);
    if (now - time <= kWindow) {
      samples.push_back(sample);
      if (now - time < kWindow / 3 || now - time > kWindow * 2 / 3) {
        (now - time < kWindow / 3 ? newest_samples : oldest_samples).push_back(sample);
      }
    }
  }
  // Answers from workers that cannot verify a frame together are no better than none.
  usable_time_ = has_usable_worker ? now : usable_time_;
  if (now - usable_time_ > kWindow) {
    samples.clear();
  }
  // With few workers, it still takes three to make a relay gray.
  const double later_count =
      std::max(kWidespreadWorkerFraction * static_cast<double>(worker_maximums.size()), 2.0);
  const Sample high_sample = samples.empty()
                                 ? Sample{kWindow, kWindow}
                                 : select_sample(worker_maximums, static_cast<std::size_t>(later_count));
  const Duration tail_delay =
      samples.empty() || !has_usable_worker ? kWindow : select_sample(samples, samples.size() / 20).delay;
  wire::CanaryDelay result;
  result.set_widespread_microseconds(to_wire_microseconds(std::min(high_sample.delay, kWindow)));
  result.set_p95_microseconds(to_wire_microseconds(std::min(tail_delay, kWindow)));
  if (!oldest_samples.empty() && !newest_samples.empty()) {
    result.set_recurring_microseconds(
        to_wire_microseconds(std::min(select_sample(oldest_samples, oldest_samples.size() / 20).delay,
                                      select_sample(newest_samples, newest_samples.size() / 20).delay)));
  }
  result.set_p25_microseconds(to_wire_microseconds(
      samples.empty() ? kWindow : std::min(select_sample(samples, samples.size() * 3 / 4).delay, kWindow)));
  result.set_is_spent_in_relay(high_sample.delay > 2 * high_sample.round_trip);
  result.set_has_usable_worker(has_usable_worker);
  return result;
}

}  // namespace privacy_relay::dispatch
