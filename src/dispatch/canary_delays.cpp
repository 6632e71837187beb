#include "dispatch/canary_delays.h"

#include <algorithm>

#include "dispatch/worker_health.h"
#include "protocol/codec.h"

namespace privacy_relay::dispatch {
namespace {

// Each usable worker has a sample in it. It is also the delay of a relay without any.
constexpr Duration kWindow = WorkerHealth::kPassValidity;

}  // namespace

wire::CanaryDelay CanaryDelays::compute_percentiles(TimePoint now, std::vector<Sample> samples,
                                                    bool has_usable_worker) {
  while (!samples_.empty() && now - samples_.front().first > kWindow) {
    samples_.pop_front();
  }
  for (const auto& [time, sample] : samples_) {
    samples.push_back(sample);
  }
  // With few workers, it still takes three late canaries to make a relay gray.
  const auto select_sample = [&samples](std::size_t percent, std::size_t min_later_count) {
    const std::size_t index = std::max(samples.size() * (100 - percent) / 100, min_later_count);
    const auto sample = samples.begin() + static_cast<std::ptrdiff_t>(std::min(index, samples.size() - 1));
    std::ranges::nth_element(samples, sample, std::greater(), &Sample::delay);
    return *sample;
  };
  const Sample high_sample = samples.empty() ? Sample{kWindow, kWindow} : select_sample(85, 2);
  const Duration tail_delay = samples.empty() || !has_usable_worker ? kWindow : select_sample(95, 0).delay;
  wire::CanaryDelay result;
  result.set_p85_microseconds(to_wire_microseconds(std::min(high_sample.delay, kWindow)));
  result.set_p95_microseconds(to_wire_microseconds(std::min(tail_delay, kWindow)));
  result.set_is_spent_in_relay(high_sample.delay > 2 * high_sample.round_trip);
  result.set_has_usable_worker(has_usable_worker);
  return result;
}

}  // namespace privacy_relay::dispatch
