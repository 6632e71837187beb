#include "controller/health/slot_time_estimate.h"

#include <algorithm>

namespace privacy_relay {
namespace {

// The weight of the pool's mean, in samples.
constexpr double kPriorSampleCount = 20;
// One heartbeat counts as at most this multiple of the current mean, so that a short pause of the worker's
// host is not taken for a loss of capacity. A lasting slowdown still raises the mean within seconds.
constexpr double kMaxHeartbeatRatio = 2;
constexpr double kMinServiceSeconds = 1e-6;
// Canaries are few, so their mean is noisy. It replaces the heartbeats' only beyond this ratio.
constexpr double kMinSlowdownRatio = 1.4;
constexpr double kMinCanaryCount = 1.5;
constexpr Duration kMinRateInterval = 100ms;

}  // namespace

void SlotTimeEstimate::record_heartbeat(TimePoint now, const wire::WorkerHeartbeat& heartbeat) {
  if (heartbeat.completed_frame_count() > previous_.completed_frame_count() &&
      heartbeat.service_microseconds() >= previous_.service_microseconds()) {
    auto count = static_cast<double>(heartbeat.completed_frame_count() - previous_.completed_frame_count());
    const auto microseconds =
        static_cast<double>(heartbeat.service_microseconds() - previous_.service_microseconds());
    double mean_seconds = std::max(microseconds / 1e6 / count, kMinServiceSeconds);
    if (previous_.completed_frame_count() == 0) {
      // After a controller restart the first heartbeat covers the worker's whole lifetime.
      count = std::min(count, kPriorSampleCount);
    } else if (get_sample_count(now) >= kPriorSampleCount) {
      mean_seconds = std::min(mean_seconds, kMaxHeartbeatRatio * get_mean_seconds(now));
    }
    if (previous_.completed_frame_count() > 0 && now - previous_heartbeat_at_ >= kMinRateInterval) {
      frames_per_second_ = count / to_seconds(now - previous_heartbeat_at_);
      loading_slot_count_ = (static_cast<double>(heartbeat.face_load_microseconds()) -
                             static_cast<double>(previous_.face_load_microseconds())) /
                            1e6 / to_seconds(now - previous_heartbeat_at_);
    }
    previous_heartbeat_at_ = now;
    sample_count_.add(now, count);
    sample_seconds_.add(now, count * mean_seconds);
  }
  previous_ = heartbeat;
}

void SlotTimeEstimate::record_canary(TimePoint now, const wire::Evidence& evidence) {
  if (frames_per_second_ > 0 && evidence.service_microseconds() > 0) {
    canary_count_.add(now, 1);
    canary_seconds_.add(now, evidence.service_microseconds() / 1e6);
    busy_slots_.add(now, evidence.busy_slot_count() - loading_slot_count_);
    frame_rates_.add(now, frames_per_second_);
  }
}

void SlotTimeEstimate::discard_samples() {
  for (DecayingSum* sum : {&canary_count_, &canary_seconds_, &busy_slots_, &frame_rates_}) {
    sum->reset();
  }
  sample_count_.reset();
  sample_seconds_.reset();
}

double SlotTimeEstimate::get_mean_seconds(TimePoint now) const {
  return sample_seconds_.get_value(now) / sample_count_.get_value(now);
}

double SlotTimeEstimate::get_pooled_mean_seconds(TimePoint now, double pool_mean_seconds) const {
  return (sample_seconds_.get_value(now) + kPriorSampleCount * pool_mean_seconds) /
         (sample_count_.get_value(now) + kPriorSampleCount);
}

double SlotTimeEstimate::get_face_load_seconds() const {
  return static_cast<double>(previous_.face_load_microseconds()) / 1e6 /
         static_cast<double>(std::max<std::uint64_t>(previous_.face_load_count(), 1));
}

double SlotTimeEstimate::get_checked_seconds(TimePoint now, double claimed_seconds) const {
  const double canary_count = canary_count_.get_value(now);
  if (canary_count < kMinCanaryCount) {
    return claimed_seconds;
  }
  // Both are too high at times, for different reasons: the latency includes the network, and busy slots
  // over throughput (Little's law) includes face loads until they are reported. Only a slow worker raises
  // both.
  const double observed_seconds = std::min(canary_seconds_.get_value(now) / canary_count,
                                           busy_slots_.get_value(now) / frame_rates_.get_value(now));
  return observed_seconds > kMinSlowdownRatio * claimed_seconds ? observed_seconds : claimed_seconds;
}

}  // namespace privacy_relay
