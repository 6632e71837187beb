#include "relay/dispatch/hedge_policy.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace privacy_relay::dispatch {
namespace {

// Standard normal quantiles.
constexpr double kZScoreP90 = 1.28;
constexpr double kZScoreAffordable = 1.9;  // 3% of attempts are later, which the budget can hedge.
constexpr double kZScoreOverdue = 3.1;     // 0.1% of attempts are later.

// Leaves time for three attempts.
constexpr Duration kPreferredOverdueDelay = kFrameDeadline / 3;
// Scheduling and network jitter that is not evidence of a slow worker.
constexpr Duration kJitterAllowance = 20ms;
constexpr std::size_t kMinSampleCount = 16;

constexpr double kTokensPerFirstAttempt = 0.05;
// Keeps retries possible on a relay with few streams.
constexpr double kTokensPerSecond = 20;
constexpr double kCapacityPerStream = 1.5;

}  // namespace

void HedgeTiming::record_latency(Duration latency) {
  samples_[recorded_count_++ % kSampleCount] = latency;
  if (recorded_count_ >= kMinSampleCount &&
      (recorded_count_ % kSamplesPerUpdate == 0 || std::has_single_bit(recorded_count_))) {
    update_quantiles();
  }
}

// The tail is extrapolated from the median and p90 as a log-normal distribution. It cannot be measured:
// hedging removes the slowest samples, and slow workers would inflate it when hedges matter most.
void HedgeTiming::update_quantiles() {
  std::array<Duration, kSampleCount> sorted = samples_;
  const auto count = static_cast<std::ptrdiff_t>(std::min(recorded_count_, kSampleCount));
  auto* const median = sorted.begin() + count / 2;
  auto* const p90 = sorted.begin() + count * 9 / 10;
  std::nth_element(sorted.begin(), p90, sorted.begin() + count);
  std::nth_element(sorted.begin(), median, p90);
  median_ = std::max<Duration>(*median, 1us);
  const double ratio = std::max(1.0, to_seconds(*p90) / to_seconds(median_));
  const auto extrapolate = [&](double z_score) {
    const double seconds = to_seconds(median_) * std::pow(ratio, z_score / kZScoreP90);
    return from_seconds(std::min(seconds, to_seconds(kFrameDeadline)));
  };
  affordable_delay_ = extrapolate(kZScoreAffordable);
  overdue_delay_ =
      std::max(std::clamp(kPreferredOverdueDelay, affordable_delay_, extrapolate(kZScoreOverdue)),
               median_ + kJitterAllowance);
}

Duration HedgeTiming::get_latest_hedge_delay(Duration remaining, bool is_first_attempt,
                                             std::uint32_t attempt_count) const {
  const Duration slack = remaining - median_;
  if (is_first_attempt) {
    return std::max(slack / 2, affordable_delay_);
  }
  // Later attempts are rare, so they can share the slack evenly without exhausting the budget.
  return std::max(slack / std::max(2U, attempt_count), median_ / 8);
}

Duration PoolWaitEstimate::get_wait() const {
  auto sorted = samples_;
  auto* const median = sorted.begin() + sorted.size() / 2;
  std::nth_element(sorted.begin(), median, sorted.end());
  return *median;
}

void RetryBudget::set_stream_count(std::size_t stream_count) {
  capacity_ = kMinCapacity + kCapacityPerStream * static_cast<double>(stream_count);
}

void RetryBudget::record_first_attempt() {
  tokens_ = std::min(capacity_, tokens_ + kTokensPerFirstAttempt);
}

void RetryBudget::record_elapsed_time(Duration elapsed) {
  tokens_ = std::min(capacity_, tokens_ + kTokensPerSecond * to_seconds(elapsed));
}

bool RetryBudget::has_token(bool is_low_priority) const {
  return tokens_ >= (is_low_priority ? capacity_ / 2 : 1.0);
}

}  // namespace privacy_relay::dispatch
