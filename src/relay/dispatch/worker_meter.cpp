#include "relay/dispatch/worker_meter.h"

#include <utility>

namespace privacy_relay::dispatch {
namespace {

// One result counts as at most this multiple of the worker's slot time, so that a stall of a host is not
// taken for a loss of capacity.
constexpr double kMaxMeanRatio = 3;
constexpr double kMinMeanSeconds = 0.001;
constexpr double kMinSampleCount = 8;
constexpr double kMeanSampleCount = 32;
constexpr int kNegligibleWaitDivisor = 10;
// Without it, the higher of two noisy means would understate every worker's rate.
constexpr double kNoiseMargin = 0.85;

}  // namespace

Duration WorkerMeter::record_result(const ResultSample& sample) {
  const ResultHeader& header = sample.header;
  const Duration wait = sample.get_wait();
  const double interval_seconds = sums_.service_seconds / std::max(sums_.result_count, kMaxMeanRatio);
  const double max_seconds =
      mean_.count == 0
          ? to_seconds(kFrameDeadline)
          : kMaxMeanRatio * std::max({mean_.seconds, service_seconds_, interval_seconds, kMinMeanSeconds});
  const double service_seconds = std::min(to_seconds(sample.latency - wait), max_seconds);
  mean_.add_sample(service_seconds, kMeanSampleCount);
  if (wait <= sample.latency / kNegligibleWaitDivisor) {
    unqueued_mean_.add_sample(service_seconds, kMinSampleCount);
  }
  ++sums_.result_count;
  sums_.canary_count += sample.is_canary ? 1 : 0;
  sums_.service_seconds += service_seconds;
  sums_.squared_service_seconds += service_seconds * service_seconds;
  sums_.occupied_seconds += header.slot_time > 0
                                ? std::min(to_seconds(header.slot_time * kSlotTimeUnit), service_seconds)
                                : service_seconds;
  // Single results vary, so their bound is lower than that of the mean.
  return std::clamp<Duration>(from_seconds(min_service_seconds_ / 2), sample.latency - wait, sample.latency);
}

WorkerMeter::Occupancy WorkerMeter::measure_occupancy(const ResultSample& sample) {
  const ResultHeader& header = sample.header;
  const auto unit_count =
      static_cast<std::uint16_t>(header.busy_time - std::exchange(busy_time_, header.busy_time));
  const std::optional<TimePoint> previous_time = std::exchange(result_time_, sample.arrival_time);
  if (!previous_time) {
    return {};
  }
  const Duration elapsed = std::max(sample.arrival_time - *previous_time, Duration::zero());
  // Without busy_time, the estimate lacks the result's own slot.
  const Duration busy = header.busy_time == 0
                            ? from_seconds(to_seconds(elapsed) * header.busy_slot_count / slot_count_)
                            : unit_count * kBusyTimeUnit + excess_busy_time_;
  excess_busy_time_ = std::clamp(busy - elapsed, Duration::zero(), kFrameDeadline);
  return {elapsed, std::min(busy, elapsed)};
}

WorkerMeter::Sums WorkerMeter::close_interval() {
  if (sums_.result_count > 0) {
    const double earlier_count = std::clamp(kMinSampleCount - sums_.result_count, 0.0, sample_count_);
    sample_count_ = earlier_count + sums_.result_count;
    service_seconds_ = (earlier_count * service_seconds_ + sums_.service_seconds) / sample_count_;
    occupied_seconds_ = (earlier_count * occupied_seconds_ + sums_.occupied_seconds) / sample_count_;
  }
  min_service_seconds_ = kMinSlotSeconds;
  return std::exchange(sums_, {});
}

double WorkerMeter::get_slot_seconds(double peer_network_seconds) const {
  return std::max(
      {occupied_seconds_, kNoiseMargin * (get_service_seconds() - peer_network_seconds), kMinSlotSeconds});
}

void WorkerMeter::apply_peer_bound(double peer_service_seconds) {
  const double seconds = unqueued_mean_.count > 0 ? std::min(unqueued_mean_.seconds, peer_service_seconds)
                                                  : peer_service_seconds;
  min_service_seconds_ = std::max(kNoiseMargin * seconds, kMinSlotSeconds);
}

}  // namespace privacy_relay::dispatch
