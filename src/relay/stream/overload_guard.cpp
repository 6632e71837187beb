#include "relay/stream/overload_guard.h"

#include <spdlog/spdlog.h>

#include <limits>
#include <utility>

namespace privacy_relay::relay {
namespace {

constexpr double kNoLimit = std::numeric_limits<double>::infinity();
// Covers a change of leader.
constexpr Duration kCutoffLifetime = 4s;

}  // namespace

OverloadGuard::OverloadGuard(RelayContext& context, StreamTable& streams)
    : context_(context),
      streams_(streams),
      totals_(read_totals(context.runtime.now())),
      utilization_gauge_(context.metrics.registry.add_gauge(
          "relay_loop_utilization", "The share of time in which the event loop had work.")),
      shed_gauge_(context.metrics.registry.add_gauge(
          "relay_shed_frames_per_second",
          "Declared rate of the streams that are black for lack of CPU time or workers.")),
      overload_counter_(context.metrics.registry.add_counter(
          "relay_overloads_total", "Times that the relay lowered its frame rate limit.")) {}

OverloadGuard::Totals OverloadGuard::read_totals(TimePoint now) const {
  const OutputStatistics& output = context_.metrics.output;
  return {now, context_.runtime.get_idle_time(), output.get_attempted_frame_count(),
          output.get_late_frame_count()};
}

void OverloadGuard::sweep(TimePoint now) {
  if (now >= cutoff_expiry_time_ && std::exchange(cluster_cutoff_, {}) != StreamId{} &&
      rates_.shed_count > 0) {
    // From a limit below one stream's rate, the first stream would take seconds to return.
    limiter_.apply_limit(
        std::max(rates_.kept_frames_per_second,
                 (rates_.offered_frames_per_second - rates_.kept_frames_per_second) / rates_.shed_count));
  }
  const double previous_limit = limiter_.get_limit().value_or(kNoLimit);
  const Totals previous = std::exchange(totals_, read_totals(now));
  const Duration elapsed = now - previous.time;
  const double loop_utilization = 1 - to_seconds(totals_.idle - previous.idle) / to_seconds(elapsed);
  const dispatch::PoolLoad pool = context_.dispatcher.take_pool_load();
  const double result_count = std::max(pool.result_count, 1.0);
  const double pool_utilization = pool.utilization / result_count;
  limiter_.record_sample(
      {.elapsed = elapsed,
       .utilization = std::max(loop_utilization, pool_utilization),
       .queue_wait = from_seconds(to_seconds(pool.queue_wait) / result_count),
       .frame_count = totals_.frame_count - previous.frame_count,
       .late_frame_count = totals_.late_frame_count - previous.late_frame_count,
       .foreign_utilization = std::max(loop_utilization, pool_utilization) -
                              std::max(loop_utilization, pool.own_utilization / result_count)},
      rates_);
  shed_streams();
  utilization_gauge_.Set(
      std::lerp(utilization_gauge_.Value(), loop_utilization, LoadLimiter::kUtilizationGain));
  if (limiter_.get_limit().value_or(kNoLimit) < previous_limit) {
    overload_counter_.Increment();
    spdlog::warn("relay {} lacks {}: it processes {:.0f} of {:.0f} frames/s and sheds its newest streams",
                 context_.options.endpoint.address(),
                 loop_utilization > pool_utilization ? "CPU time" : "workers", rates_.kept_frames_per_second,
                 rates_.offered_frames_per_second);
  }
}

void OverloadGuard::set_cluster_cutoff(StreamId first_shed_id) {
  cutoff_expiry_time_ = context_.runtime.now() + kCutoffLifetime;
  if (std::exchange(cluster_cutoff_, first_shed_id) != first_shed_id) {
    shed_streams();
  }
}

void OverloadGuard::shed_streams() {
  rates_ = streams_.shed_down_to(limiter_.get_limit().value_or(kNoLimit), cluster_cutoff_);
  shed_gauge_.Set(limiter_.get_limit() ? rates_.offered_frames_per_second - rates_.kept_frames_per_second
                                       : 0);
}

void OverloadGuard::fill_load(wire::RelayLoad& load) const {
  load.set_is_saturated(limiter_.has_backlog());
  load.set_utilization(limiter_.get_utilization());
  load.set_frames_per_second_limit(limiter_.get_limit().value_or(0));
  load.set_first_shed_stream_id(to_integer(rates_.first_shed_id));
  load.set_shed_stream_count(rates_.shed_count);
}

}  // namespace privacy_relay::relay
