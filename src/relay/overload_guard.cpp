#include "relay/overload_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <utility>

namespace privacy_relay {
namespace {

constexpr double kNoLimit = std::numeric_limits<double>::infinity();

}  // namespace

OverloadGuard::OverloadGuard(RelayContext& context, StreamTable& streams, std::function<void()> on_overload)
    : context_(context),
      streams_(streams),
      on_overload_(std::move(on_overload)),
      applied_limit_(kNoLimit),
      rates_time_(context.runtime.now()),
      totals_(read_totals(rates_time_)),
      sample_expiry_(rates_time_ + CpuLimiter::kSamplePeriod),
      sample_timer_(context.runtime.create_timer([this] { take_sample(); })),
      utilization_gauge_(context.metrics.registry.add_gauge(
          "relay_loop_utilization", "The share of time in which the event loop had work.")),
      shed_gauge_(context.metrics.registry.add_gauge(
          "relay_shed_frames_per_second",
          "Declared rate of the streams that are black for lack of CPU time.")),
      overload_counter_(context.metrics.registry.add_counter(
          "relay_overloads_total",
          "Times that the relay lowered its frame rate limit for lack of CPU time.")) {
  sample_timer_->arm_at(sample_expiry_);
}

CpuLimiter::Sample OverloadGuard::read_totals(TimePoint now) const {
  const OutputStatistics& output = context_.metrics.output;
  return {now.time_since_epoch(), context_.runtime.get_idle_time(), output.get_dispatched_frame_count(),
          output.get_slow_frame_count()};
}

void OverloadGuard::take_sample() {
  const TimePoint now = context_.runtime.now();
  // An expiry that has passed runs in the next iteration. A PeriodicTimer would skip every other one.
  sample_expiry_ = std::max(sample_expiry_ + CpuLimiter::kSamplePeriod, now);
  sample_timer_->arm_at(sample_expiry_);

  const CpuLimiter::Sample previous = std::exchange(totals_, read_totals(now));
  const CpuLimiter::Sample sample{totals_.elapsed - previous.elapsed, totals_.idle - previous.idle,
                                  totals_.dispatched_frame_count - previous.dispatched_frame_count,
                                  totals_.slow_frame_count - previous.slow_frame_count};
  const bool was_saturated = limiter_.is_saturated();
  limiter_.record_sample(now, sample, rates_);
  apply_limit(now);
  if (limiter_.is_saturated() && !was_saturated) {
    on_overload_();
  }
}

void OverloadGuard::record_frame(TimePoint now) {
  limiter_.record_frame(now, rates_);
  if (limiter_.get_limit().value_or(kNoLimit) != applied_limit_) {
    apply_limit(now);
  }
}

void OverloadGuard::apply_limit(TimePoint now) {
  const double previous_limit = std::exchange(applied_limit_, limiter_.get_limit().value_or(kNoLimit));
  // Streams also start, end and move while the limit is constant.
  if (applied_limit_ == previous_limit && now - rates_time_ < kSweepPeriod) {
    return;
  }
  rates_time_ = now;
  rates_ = streams_.shed_down_to(applied_limit_);
  utilization_gauge_.Set(limiter_.get_utilization());
  shed_gauge_.Set(rates_.offered_frames_per_second - rates_.kept_frames_per_second);
  if (applied_limit_ < previous_limit) {
    overload_counter_.Increment();
    spdlog::warn(
        "relay {} lacks CPU time: it processes {:.0f} of {:.0f} frames/s and sheds its newest streams",
        context_.options.endpoint.address(), rates_.kept_frames_per_second, rates_.offered_frames_per_second);
    on_overload_();
  }
}

void OverloadGuard::fill_load(wire::RelayLoad& load) const {
  load.set_is_saturated(limiter_.is_saturated());
  load.set_loop_utilization(limiter_.get_utilization());
  load.set_frames_per_second_limit(limiter_.get_limit().value_or(0));
  load.set_is_limit_provisional(limiter_.is_limit_provisional(context_.runtime.now()));
}

}  // namespace privacy_relay
