#include "relay/dispatch/worker_meter.h"

#include <cmath>
#include <utility>

namespace privacy_relay::dispatch {
namespace {

// One result counts as at most this multiple of the worker's slot time, so that a stall of a host is not
// taken for a loss of capacity.
constexpr double kMaxMeanRatio = 3;
// Without it, the higher of two noisy means would understate every worker's rate.
constexpr double kNoiseMargin = 0.85;

}  // namespace

Duration WorkerMeter::record_result(const ResultSample& sample) {
  const ResultHeader& header = sample.header;
  const Duration wait = sample.get_wait();
  const double max_seconds =
      is_measured() ? kMaxMeanRatio * get_service_seconds() : to_seconds(kFrameDeadline);
  const double service_seconds = std::min(to_seconds(sample.latency - wait), max_seconds);
  service_.add_sample(service_seconds);
  squared_deviation_.add_sample(std::pow(service_seconds - service_.value, 2));
  occupied_.add_sample(header.slot_time > 0
                           ? std::min(to_seconds(header.slot_time * kSlotTimeUnit), service_seconds)
                           : service_seconds);
  if (service_seconds >= kNoiseMargin * to_seconds(sample.latency)) {
    unqueued_service_.add_sample(service_seconds);
  }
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

double WorkerMeter::get_slot_seconds(double peer_network_seconds) const {
  return std::max(
      {occupied_.value, kNoiseMargin * (get_service_seconds() - peer_network_seconds), kMinSlotSeconds});
}

void WorkerMeter::apply_peer_bound(double peer_service_seconds) {
  const double seconds = unqueued_service_.count > 0 ? std::min(unqueued_service_.value, peer_service_seconds)
                                                     : peer_service_seconds;
  min_service_seconds_ = std::max(kNoiseMargin * seconds, kMinSlotSeconds);
}

}  // namespace privacy_relay::dispatch
