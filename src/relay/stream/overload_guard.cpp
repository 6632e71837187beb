#include "relay/stream/overload_guard.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace privacy_relay::relay {
namespace {

// The time in which a shedder finds its share.
constexpr Duration kSettlingDuration = LoadShedder::kIntervalSampleCount * kSweepPeriod;

}  // namespace

OverloadGuard::OverloadGuard(RelayContext& context, StreamTable& streams)
    : context_(context),
      streams_(streams),
      sweep_time_(context.runtime.now()),
      idle_time_(context.runtime.get_idle_time()),
      utilization_gauge_(context.metrics.registry.add_gauge(
          "relay_loop_utilization", "The share of time in which the event loop had work.")),
      shed_gauge_(context.metrics.registry.add_gauge(
          "relay_shed_frames_per_second",
          "Declared rate of the streams that are black for lack of CPU time or workers.")),
      overload_counter_(context.metrics.registry.add_counter("relay_overloads_total",
                                                             "Times that the relay began to shed.")) {}

bool OverloadGuard::sweep(TimePoint now) {
  const Duration elapsed = now - std::exchange(sweep_time_, now);
  const Duration previous_idle_time = std::exchange(idle_time_, context_.runtime.get_idle_time());
  const dispatch::PoolLoad pool_load = context_.dispatcher.take_pool_load();
  const FrameCounts frames = context_.metrics.output.take_frame_counts();
  const double loop_utilization = 1 - to_seconds(idle_time_ - previous_idle_time) / to_seconds(elapsed);
  const Duration read_delay = context_.metrics.output.take_mean_read_delay();
  // A loop with idle time reads late only from the clients that it throttles.
  LoadShedder::Sample loop{elapsed, loop_utilization, loop_utilization > kBusyUtilization ? read_delay : 0ms,
                           loop_cutoff_.kept_share, frames};
  LoadShedder::Sample pool{elapsed, pool_load.get_utilization(), pool_load.get_mean_wait(),
                           pool_cutoff_.kept_share, frames};
  // If no relay sheds a stream, the utilization is that of the whole load, whatever this relay's cutoff is.
  if (rates_.shed_count == 0 && has_median(now) && mean_pool_share_ == 1) {
    pool.kept_share = 1;
  }
  pool.usable_fraction = pool_load.usable_fraction;
  pool.queue_count = pool_load.dispatch_count;
  pool.is_coordinated = is_following_median_;
  // Only the bottleneck is charged with the black frames.
  (loop.get_pressure() > pool.get_pressure() ? pool : loop).frames.missed = 0;
  loop_.record_sample(loop);
  if (pool_load.result_count > 0 || pool_.get_share() < 1) {
    pool_.record_sample(pool);
  }
  if (is_shedding()) {
    spdlog::debug(
        "{} of {} frames missed; workers: {:.2f} busy, {} ms of wait, share {:.2f}, kept {:.2f}; loop: "
        "{:.2f}, {} ms, "
        "{:.2f}",
        frames.missed, frames.total, pool.utilization, pool.wait / 1ms, pool_.get_share(),
        pool_cutoff_.kept_share, loop.utilization, loop.wait / 1ms, loop_.get_share());
  }
  limited_duration_ =
      std::min(loop_.get_share(), pool_.get_share()) < 1 ? limited_duration_ + elapsed : Duration{};
  utilization_gauge_.Set(loop_.get_utilization());
  shed_streams();
  return std::exchange(swept_pool_share_, proposed_pool_share_) != proposed_pool_share_;
}

void OverloadGuard::check_pool_capacity() {
  const double previous_share = pool_.get_share();
  pool_.record_capacity(context_.dispatcher.get_pool_capacity(),
                        context_.dispatcher.get_pool_size().is_exact);
  if (pool_.get_share() != previous_share) {
    shed_streams();
  }
}

void OverloadGuard::apply_announcement(const wire::LeaderAnnouncement& announcement) {
  if (const auto& stream_ids = announcement.load_percentiles(); !stream_ids.empty()) {
    cluster_percentiles_ = LoadPercentiles({stream_ids.begin(), stream_ids.end()});
  }
  announcement_time_ = context_.runtime.now();
  mean_pool_share_ = announcement.mean_pool_share();
  if (std::exchange(median_pool_share_, announcement.median_pool_share()) == 0) {
    shortage_start_time_ = announcement_time_;
  }
  // Until then, this relay's utilization still includes the load that the others have shed.
  const bool has_settled = announcement_time_ - shortage_start_time_ > kSettlingDuration / 2;
  pool_.record_peer_share(median_pool_share_, has_settled ? announcement.mean_pool_share() : 1);
  shed_streams();
}

bool OverloadGuard::has_median(TimePoint now) const {
  return median_pool_share_ > 0 && now < announcement_time_ + kSettlingDuration;
}

// A relay that disagrees by more than the error reaches other workers than the rest. `step` is one stream.
bool OverloadGuard::should_follow_median(double step) const {
  const double difference = pool_.get_share() - median_pool_share_;
  if (median_pool_share_ > 0 && !has_median(context_.runtime.now())) {
    // The leader is lost. Its last cutoff keeps the relays in agreement while it is right within a stream.
    return is_following_median_ && pool_.is_shedding() && !pool_.has_backlog() && difference > -step &&
           difference < 2 * step;
  }
  return pool_.is_shedding() && median_pool_share_ > 0 &&
         difference > -LoadShedder::kDemandError * median_pool_share_ &&
         difference < LoadShedder::kDemandError + step;
}

void OverloadGuard::shed_streams() {
  const bool was_shedding = std::exchange(was_shedding_, is_shedding());
  if (!is_shedding() && !was_shedding) {
    return;
  }
  const auto get_rate = [](const Stream& stream) {
    return stream.has_publisher() ? stream.get_assignment().frames_per_second() : 0;
  };
  const auto own_percentiles = LoadPercentiles::compute(streams_.get_streams(), get_rate);
  loop_cutoff_ = own_percentiles.find_cutoff(loop_.get_share(), loop_cutoff_);
  const LoadPercentiles& percentiles =
      cluster_percentiles_.get_stream_ids().empty() ? own_percentiles : cluster_percentiles_;
  pool_cutoff_ = percentiles.find_cutoff(pool_.get_share(), pool_cutoff_);
  proposed_pool_share_ = pool_.is_shedding() ? pool_cutoff_.kept_share : 0;
  is_following_median_ = should_follow_median(percentiles.compute_step());
  if (is_following_median_) {
    pool_cutoff_ = percentiles.find_cutoff(median_pool_share_);
  }
  rates_ = {};
  for (auto& [id, stream] : streams_.get_streams()) {
    const bool is_shed = id >= std::min(loop_cutoff_.first_shed_id, pool_cutoff_.first_shed_id);
    // Omitted payloads save CPU time, but delay a stream's return.
    stream.set_shed(is_shed, /*omits_payloads=*/id >= loop_cutoff_.first_shed_id);
    (is_shed ? rates_.shed_frames_per_second : rates_.kept_frames_per_second) += get_rate(stream);
    if (is_shed && stream.has_publisher() && ++rates_.shed_count == 1) {
      rates_.first_shed_id = id;
    }
  }
  shed_gauge_.Set(rates_.shed_frames_per_second);
  if (!was_shedding) {
    overload_counter_.Increment();
    spdlog::warn("relay {} lacks {}: it processes {:.0f} of {:.0f} frames/s and sheds its newest streams",
                 context_.options.endpoint.address(), loop_.is_shedding() ? "CPU time" : "workers",
                 rates_.kept_frames_per_second,
                 rates_.kept_frames_per_second + rates_.shed_frames_per_second);
  }
}

void OverloadGuard::fill_load(wire::RelayLoad& load) const {
  // The leader moves streams only once all relays have found their shares, because a move outlasts its cause.
  const bool is_lasting = limited_duration_ >= 2 * kSettlingDuration;
  load.set_is_saturated(!is_lasting && (is_shedding() || loop_.has_backlog() || pool_.has_backlog()));
  load.set_utilization(std::max(loop_.get_utilization(), pool_.get_utilization()));
  load.set_frames_per_second_limit(is_lasting ? std::max(rates_.kept_frames_per_second, 1.0) : 0);
  load.set_pool_share(proposed_pool_share_);
  load.set_first_shed_stream_id(to_integer(rates_.first_shed_id));
  load.set_shed_stream_count(rates_.shed_count);
}

}  // namespace privacy_relay::relay
