#include "relay/stream/load_limiter.h"

#include <algorithm>
#include <cmath>

#include "protocol/pool_parameters.h"

namespace privacy_relay::relay {
namespace {

// Longer than the bursts in which a busy hypervisor takes a core away, which shedding would not cure.
constexpr Duration kInterval = 1s;
// One sample counts for at most this much, so that a single stall of any length is no overload.
constexpr Duration kMaxSampleDuration = kInterval / 4;
constexpr double kMaxUtilization = 0.97;
constexpr double kMaxLateFraction = 0.25;
// Until the backlog has cleared every stream loses frames, while a shed one returns within a second.
constexpr double kDecreaseFactor = 0.5;
// For each sample. A loop that once carried its load above kBusyUtilization must get it back.
constexpr double kMinIncrease = 0.002;

}  // namespace

void LoadLimiter::apply_limit(double frames_per_second) {
  limit_ = std::max(std::min(limit_.value_or(frames_per_second), frames_per_second), 1.0);
  applied_limit_ = *limit_;
}

void LoadLimiter::record_sample(Sample sample, StreamRates rates) {
  utilization_ += (sample.utilization - utilization_) * kUtilizationGain;
  foreign_utilization_ += (sample.foreign_utilization - foreign_utilization_) * kUtilizationGain;
  const bool is_busy = sample.utilization > kBusyUtilization;
  const Duration sample_duration = std::min(sample.elapsed, kMaxSampleDuration);
  idle_duration_ = is_busy ? Duration{} : idle_duration_ + sample_duration;
  // Frames that stay late while nothing is busy have slow workers, which shedding does not cure.
  const bool is_late =
      sample.frame_count == 0
          ? is_busy
          : idle_duration_ < kInterval / 2 && static_cast<double>(sample.late_frame_count) >=
                                                  kMaxLateFraction * static_cast<double>(sample.frame_count);
  // Dropping expired frames gives an overloaded loop moments of idle time, so those alone reset nothing. With
  // frames on time as well, the backlog has cleared, and repeated stalls must not add up to an overload.
  if (is_busy) {
    backlog_duration_ =
        std::max(backlog_duration_ + (is_late ? sample_duration : -sample_duration), Duration{});
  } else if (!is_late) {
    backlog_duration_ = {};
  }
  has_backlog_ = is_late && is_busy;

  // As in CoDel, a loop that is known to be overloaded gets less time.
  if (backlog_duration_ >= (limit_ ? kInterval / 2 : kInterval) && rates.kept_frames_per_second > 0) {
    limit_ = kDecreaseFactor * rates.kept_frames_per_second;
    backlog_duration_ = {};
    applied_limit_ = 0;
  } else if (limit_ && is_busy && sample.queue_wait > kQueueTarget) {
    // The last increase has filled the pool. Taking it back before frames are late spares the kept streams.
    limit_ = std::min(
        *limit_, std::max(kBusyUtilization * std::max(rates.kept_frames_per_second, 1.0), applied_limit_));
  } else if (limit_ && !is_late && sample.utilization < kMaxUtilization) {
    // With few streams, the limit is far above the kept rate before the next stream fits.
    const double growth =
        rates.shed_count > 0 && rates.kept_frames_per_second > 0 ? *limit_ / rates.kept_frames_per_second : 1;
    const double utilization_at_limit = std::lerp(foreign_utilization_, utilization_, growth);
    *limit_ *= 1 + std::max(kBusyUtilization - utilization_at_limit, kMinIncrease);
    if (kDecreaseFactor * *limit_ > rates.offered_frames_per_second) {
      limit_.reset();
      applied_limit_ = 0;
    }
  }
}

}  // namespace privacy_relay::relay
