#include "relay/overload_guard.h"

#include <spdlog/spdlog.h>

#include <limits>
#include <utility>

namespace privacy_relay::relay {

OverloadGuard::OverloadGuard(RelayContext& context, StreamTable& streams)
    : context_(context),
      streams_(streams),
      totals_(read_totals(context.runtime.now())),
      utilization_gauge_(context.metrics.registry.add_gauge(
          "relay_loop_utilization", "The share of time in which the event loop had work.")),
      shed_gauge_(context.metrics.registry.add_gauge(
          "relay_shed_frames_per_second",
          "Declared rate of the streams that are black for lack of CPU time.")),
      overload_counter_(context.metrics.registry.add_counter(
          "relay_overloads_total",
          "Times that the relay lowered its frame rate limit for lack of CPU time.")) {}

CpuLimiter::Sample OverloadGuard::read_totals(TimePoint now) const {
  const OutputStatistics& output = context_.metrics.output;
  return {now.time_since_epoch(), context_.runtime.get_idle_time(), output.get_attempted_frame_count(),
          output.get_late_frame_count()};
}

void OverloadGuard::sweep(TimePoint now) {
  constexpr double kNoLimit = std::numeric_limits<double>::infinity();
  const double previous_limit = limiter_.get_limit().value_or(kNoLimit);
  const CpuLimiter::Sample previous = std::exchange(totals_, read_totals(now));
  limiter_.record_sample(
      {totals_.elapsed - previous.elapsed, totals_.idle - previous.idle,
       totals_.frame_count - previous.frame_count, totals_.late_frame_count - previous.late_frame_count},
      rates_);
  const double limit = limiter_.get_limit().value_or(kNoLimit);
  rates_ = streams_.shed_down_to(limit);
  utilization_gauge_.Set(limiter_.get_utilization());
  shed_gauge_.Set(rates_.offered_frames_per_second - rates_.kept_frames_per_second);
  if (limit < previous_limit) {
    overload_counter_.Increment();
    spdlog::warn(
        "relay {} lacks CPU time: it processes {:.0f} of {:.0f} frames/s and sheds its newest streams",
        context_.options.endpoint.address(), rates_.kept_frames_per_second, rates_.offered_frames_per_second);
  }
}

void OverloadGuard::fill_load(wire::RelayLoad& load) const {
  load.set_is_saturated(limiter_.has_backlog());
  load.set_loop_utilization(limiter_.get_utilization());
  load.set_frames_per_second_limit(limiter_.get_limit().value_or(0));
}

}  // namespace privacy_relay::relay
