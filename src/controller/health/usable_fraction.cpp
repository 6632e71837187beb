#include "controller/health/usable_fraction.h"

#include <algorithm>

#include "protocol/pool_parameters.h"

namespace privacy_relay {
namespace {

// The utilization for which the thresholds of admission and shedding are chosen.
constexpr double kReferenceUtilization = 0.867;
constexpr double kMinFraction = 0.3;
constexpr double kCanariesPerSecond = kProberCount / to_seconds(kHealthyCanaryPeriod);
// The distance from the median to p99, in distances to p75, for log-normal times whose p99 is 2 to 3 medians.
// A measured p99 would be that of the few slow workers, which dispatch avoids.
constexpr int kTailDistance = 5;
constexpr std::size_t kMinCanaryCount = 16;
// The best recent estimate counts: a stall of a host raises latencies, and fewer streams would not lower
// them.
constexpr Duration kEstimatePeriod = 1s;
constexpr std::size_t kEstimateCount = 20;

}  // namespace

void UsableFraction::record_canary(Duration latency) {
  latencies_[canary_count_++ % latencies_.size()] = latency;
}

void UsableFraction::update(TimePoint now, Worker worker) {
  if (canary_count_ < kMinCanaryCount) {
    return;
  }
  // The best of several estimates from few canaries would be too high.
  if (canary_count_ < latencies_.size()) {
    value_ = compute_value(worker);
  } else if (estimates_.empty() || now - estimates_.back().time >= kEstimatePeriod) {
    if (estimates_.size() == kEstimateCount) {
      estimates_.pop_front();
    }
    estimates_.push_back({now, compute_value(worker)});
    value_ = std::ranges::max(estimates_, {}, &Estimate::value).value;
  }
}

// A queue changes in steps of one slot time over the slot count, and relays see it one round trip late. The
// spare capacity must clear that much work within the time that the deadline leaves after a slow attempt.
double UsableFraction::compute_value(Worker worker) const {
  auto sorted = latencies_;
  const std::size_t count = std::min(canary_count_, sorted.size());
  std::sort(sorted.begin(), sorted.begin() + static_cast<std::ptrdiff_t>(count));
  const Duration median = sorted[count / 2];
  const Duration slack = kFrameDeadline - median - kTailDistance * (sorted[count * 3 / 4] - median);
  if (slack <= Duration::zero()) {
    return kMinFraction;
  }
  const double step_seconds = worker.slot_seconds / worker.slot_count;
  const double round_trip_seconds = std::max(to_seconds(median) - worker.slot_seconds, 0.0);
  const double utilization =
      1 - (step_seconds + round_trip_seconds) / to_seconds(slack) - kCanariesPerSecond * step_seconds;
  return std::clamp(utilization / kReferenceUtilization, kMinFraction, 1.0);
}

}  // namespace privacy_relay
