#include "controller/admission/capacity_policy.h"

#include <limits>
#include <utility>

namespace privacy_relay::controller {
namespace {

// While shedding, the threshold moves only when the kept streams are this far from the target. It exceeds the
// noise of the capacity estimate, which prevents oscillation.
constexpr double kHysteresis = 0.04;
// Below this, the measurement may be wrong, and queues grow slowly enough to wait for their report.
constexpr double kCertainOverload = 1.15;
// An overload leaves queued frames, retries and face loads behind. To clear them before they cost the kept
// streams a frame, the pool runs briefly as far below its target as it was above its capacity.
constexpr Duration kRecoveryDuration = 250ms;
constexpr double kMinRecoveryUtilization = 0.5;

}  // namespace

void LoadShedder::update_threshold(TimePoint now, AdmittedStreams& table, double capacity, bool has_queue,
                                   bool has_lasting_faults) {
  const double total = table.get_total_load().frames_per_second;
  const double kept = table.get_kept_frames_per_second();
  // A quorum is counted, not estimated, and a frame with a wrong result has no time to wait in a queue.
  const bool has_quorum_overload = has_lasting_faults && kept > capacity;
  if (has_quorum_overload) {
    quorum_overload_time_ = now;
  }
  // Reports lag, so a queue just after that overload is not due to the streams that were kept.
  const bool has_new_queue = !std::exchange(had_queue_, has_queue) && has_queue &&
                             now > quorum_overload_time_ + 2 * kRecoveryDuration;
  if ((has_new_queue || has_quorum_overload) && capacity > 0) {
    queue_utilization_ = std::clamp(kept / capacity, kSheddingUtilization, 1.0);
  }
  const double target =
      ((has_queue ? kSheddingUtilization : queue_utilization_) - 2 * kHysteresis) * capacity;
  // A new leader's table sheds nothing yet, although the relays still apply its predecessor's threshold.
  const bool is_overloaded = std::exchange(has_decided_, true) && kept > capacity;
  const bool may_have_backlog = has_queue || kept > kCertainOverload * capacity;
  const bool may_shed_more = may_have_backlog || has_quorum_overload;
  if (!table.get_first_shed_id() && (total <= kSheddingUtilization * capacity || !may_shed_more)) {
    return;
  }
  if (total <= target + kHysteresis * capacity) {
    table.shed_down_to(std::numeric_limits<double>::infinity());
    recovery_.reset();
    return;
  }
  if (recovery_ && now >= recovery_->end_time) {
    recovery_.reset();
    table.shed_down_to(target);
  } else if (recovery_ || (is_overloaded && may_have_backlog)) {
    recovery_ = recovery_.value_or(Recovery{now + kRecoveryDuration, kept});
    const double excess = std::max(recovery_->frames_per_second - capacity, 0.0);
    table.shed_down_to(std::min(kept, std::max(target - excess, kMinRecoveryUtilization * capacity)));
  } else if (std::abs(kept - target) > kHysteresis * capacity && (kept < target || may_shed_more)) {
    table.shed_down_to(target);
  }
}

}  // namespace privacy_relay::controller
