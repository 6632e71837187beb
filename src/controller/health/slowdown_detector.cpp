#include "controller/health/slowdown_detector.h"

#include <algorithm>
#include <utility>

namespace privacy_relay {
namespace {

// A smaller slowdown leaves a fully admitted pool below the shedding threshold.
constexpr double kStartRatio = 1.18;
constexpr double kEndRatio = 1.1;
// Longer than the report that covers one stall of the hosts.
constexpr Duration kConfirmationDuration = 200ms;
// A longer round trip that began during an overload looks like a slowdown for as long as it lasts.
constexpr Duration kMaxDuration = 60s;
// Without frames, for example after every stream has been shed, nothing shows the end of a slowdown.
constexpr Duration kMaxObservationAge = 1s;
constexpr Duration kNetworkTimeConstant = 3s;
constexpr Duration kSlotTimeConstant = 300ms;

}  // namespace

void SlowdownDetector::record_observation(TimePoint now, const Observation& observation) {
  const Duration elapsed = now - std::exchange(observation_time_, now);
  if (elapsed > kConfirmationDuration) {
    slow_since_.reset();
  }
  const auto get_gain = [&](Duration time_constant) {
    return std::min(to_seconds(elapsed) / to_seconds(time_constant), 1.0);
  };
  const double claimed = observation.claimed_slot_seconds;
  const double observed = observation.latency_seconds - network_seconds_;
  if (now < expiry_) {
    slot_seconds_ += (observed - slot_seconds_) * get_gain(kSlotTimeConstant);
    if (slot_seconds_ < kEndRatio * claimed) {
      expiry_ = now;
    }
    return;
  }
  const bool has_queues = observation.wait_seconds > claimed;
  if (!has_queues) {
    network_seconds_ +=
        (observation.latency_seconds - claimed - network_seconds_) * get_gain(kNetworkTimeConstant);
  }
  // With queues every slot is busy, so the throughput gives the slot time. Face loads raise that figure too,
  // and the network raises the latency. Only slow workers raise both.
  const double confirmed = std::min(observed, observation.slot_count / observation.results_per_second);
  if (!has_queues || confirmed < kStartRatio * claimed) {
    slow_since_.reset();
    return;
  }
  slow_since_ = slow_since_.value_or(now);
  if (now - *slow_since_ >= kConfirmationDuration) {
    slow_since_.reset();
    slot_seconds_ = confirmed;
    expiry_ = now + kMaxDuration;
  }
}

std::optional<double> SlowdownDetector::get_slot_seconds(TimePoint now) const {
  const bool is_current = now < expiry_ && now - observation_time_ <= kMaxObservationAge;
  return is_current ? std::optional(slot_seconds_) : std::nullopt;
}

}  // namespace privacy_relay
