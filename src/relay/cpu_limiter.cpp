#include "relay/cpu_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace privacy_relay {
namespace {

// An iteration processes what arrived during the previous one, so the ratio of two consecutive lengths is
// the load over the capacity. A frame waits for about three iterations.
constexpr Duration kLongIteration = kFrameDeadline / 6;
constexpr Duration kOverloadedIteration = kFrameDeadline / 3;
constexpr double kMaxSaturatedIdleFraction = 0.03;
// After a stall the iterations become shorter by at least this ratio, unless the loop has no reserve.
constexpr double kMaxDrainRatio = 0.9;
constexpr std::uint64_t kSlowFrameDivisor = 4;
constexpr double kSevereOverloadRatio = 1.5;
// A longer gap between two frames is a stall of the process, not work.
constexpr Duration kMaxWorkPerFrame = 20ms;

// The load after a decrease, relative to the estimated capacity. The remainder clears the backlog and pays
// for the shed frames.
constexpr double kDrainFactor = 0.7;
// Until the backlog has cleared, every stream loses frames, and one that is shed returns within a second.
constexpr double kMaxFirstFactor = 0.5;
constexpr double kMaxEstimatedOverload = 2;
constexpr double kMarginalFactor = 0.9;

constexpr Duration kWindowDuration = 100ms;
constexpr double kWindowGain = 0.25;
// A shorter backlog may be that of one stall, or the one that the last decrease is clearing.
constexpr Duration kDecreaseDelay = 300ms;

// Longer batches cost less per frame, so the capacity is well above the load at kBusyLoopUtilization. That
// gap prevents oscillation. A loop that carried its load within the gap before must get it back, so there the
// limit rises slowly if few streams are shed, unless a rise has recently ended in a decrease.
constexpr double kRaiseGain = 1.5;
constexpr double kMinRaiseFraction = 0.02;
// While nothing is shed, the limit leaves this much room for new streams until the next load report.
constexpr double kAdmissionFraction = 0.06;
constexpr double kMaxProbeUtilization = 0.95;
constexpr double kMinProbeKeptFraction = 0.8;
constexpr Duration kProbeBackoff = 30s;
constexpr Duration kProvisionalDuration = 1s;
// The limit is removed after the loop has had idle time, and has shed nothing, for so long.
constexpr Duration kLimitRetention = 5s;

bool lacks_idle_time(const CpuLimiter::Sample& sample) {
  return sample.idle <= kMaxSaturatedIdleFraction * sample.elapsed;
}

}  // namespace

// At several times the capacity, the third long iteration would end only after seconds.
void CpuLimiter::record_frame(TimePoint now, StreamRates rates) {
  const Duration gap = now - std::exchange(frame_time_, now);
  (gap > kMaxWorkPerFrame ? iteration_.stall : iteration_.work) += gap;
  const Duration previous = long_iterations_.back();
  if (iteration_.work >= (previous >= kOverloadedIteration ? kFrameDeadline / 2 : kFrameDeadline) &&
      iteration_.work >= kSevereOverloadRatio * (previous + iteration_.stall) &&
      !std::exchange(iteration_.has_lowered_limit, true)) {
    lower_limit(now, rates, kDrainFactor / kMaxEstimatedOverload);
  }
}

void CpuLimiter::record_sample(TimePoint now, Sample sample, StreamRates rates) {
  iteration_ = {};
  frame_time_ = now;
  if (sample.elapsed >= kLongIteration && lacks_idle_time(sample)) {
    long_iterations_ = {long_iterations_[1], long_iterations_[2], sample.elapsed};
    ++window_long_iteration_count_;
  } else {
    long_iterations_ = {};
  }
  window_.elapsed += sample.elapsed;
  window_.idle += sample.idle;
  window_.dispatched_frame_count += sample.dispatched_frame_count;
  window_.slow_frame_count += sample.slow_frame_count;

  const auto [first, second, third] = long_iterations_;
  // Shedding costs more frames than a short delay, so it waits until frames are close to their deadline.
  if (first > Duration::zero() && second >= kOverloadedIteration &&
      kSlowFrameDivisor * sample.slow_frame_count > sample.dispatched_frame_count &&
      third >= kMaxDrainRatio * std::max(first, second)) {
    const double overload = std::sqrt(to_seconds(third) / to_seconds(first));
    lower_limit(now, rates, kDrainFactor / std::clamp(overload, 1.0, kMaxEstimatedOverload));
  } else if (window_.elapsed >= kWindowDuration) {
    evaluate_window(now, rates);
  }
}

// Each connection has a read budget, so with few workers a backlog of results grows while iterations stay
// short.
void CpuLimiter::evaluate_window(TimePoint now, StreamRates rates) {
  const Sample window = std::exchange(window_, {});
  const double utilization = 1 - to_seconds(window.idle) / to_seconds(window.elapsed);
  utilization_ += (utilization - utilization_) * kWindowGain;
  const bool has_backlog = 2 * window.slow_frame_count > window.dispatched_frame_count;
  is_saturated_ = lacks_idle_time(window) && window_long_iteration_count_ > 0;
  const bool has_delay = std::exchange(window_long_iteration_count_, 0) > 1 || window.slow_frame_count > 0;
  // A stall makes one window long.
  const Duration elapsed = std::min(window.elapsed, 2 * kWindowDuration);
  backlog_duration_ = lacks_idle_time(window) && has_backlog ? backlog_duration_ + elapsed : 0s;
  marginal_duration_ = lacks_idle_time(window) && has_delay ? marginal_duration_ + elapsed : 0s;

  if (backlog_duration_ >= kDecreaseDelay) {
    lower_limit(now, rates, kDrainFactor);
  } else if (limit_ && !has_backlog && marginal_duration_ >= kDecreaseDelay) {
    lower_limit(now, rates, kMarginalFactor);
  } else if (limit_) {
    raise_limit(now, rates, std::max(utilization, utilization_));
  }
}

void CpuLimiter::lower_limit(TimePoint now, StreamRates rates, double factor) {
  if (!limit_) {
    factor = std::min(factor, kMaxFirstFactor);
    provisional_end_time_ = now + kProvisionalDuration;
    probe_start_time_ = now;
  } else if (has_raised_limit_) {
    probe_start_time_ = now + kProbeBackoff;
  }
  if (rates.kept_frames_per_second > 0) {
    limit_ = rates.kept_frames_per_second * factor;
  }
  has_raised_limit_ = false;
  removal_time_ = now + kLimitRetention;
  long_iterations_ = {};
  window_ = {};
  window_long_iteration_count_ = 0;
  backlog_duration_ = marginal_duration_ = {};
  utilization_ = 1;
}

void CpuLimiter::raise_limit(TimePoint now, StreamRates rates, double utilization) {
  const bool is_shedding = rates.kept_frames_per_second < rates.offered_frames_per_second;
  const bool can_probe =
      now >= probe_start_time_ &&
      rates.kept_frames_per_second >= kMinProbeKeptFraction * rates.offered_frames_per_second;
  const bool can_raise = utilization < (can_probe ? kMaxProbeUtilization : kBusyLoopUtilization);
  if (is_shedding || !can_raise) {
    removal_time_ = now + kLimitRetention;
  }
  if (now >= removal_time_) {
    limit_.reset();
  } else if (can_raise) {
    // The next stream may be larger than one increase, so increases accumulate while streams are shed.
    const double base = is_shedding ? *limit_ : rates.kept_frames_per_second;
    const double fraction = (is_shedding ? kMinRaiseFraction : kAdmissionFraction) +
                            kRaiseGain * std::max(kBusyLoopUtilization - utilization, 0.0);
    limit_ = std::max(*limit_, base * (1 + fraction));
    has_raised_limit_ = true;
    provisional_end_time_ = now + kProvisionalDuration;
  }
}

}  // namespace privacy_relay
