#include "relay/stream/load_shedder.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace privacy_relay::relay {
namespace {

// A second is longer than the bursts in which a busy hypervisor takes a core away, which shedding would not
// cure. A stall of any length is one sample.
constexpr int kIntervalSampleCount = 10;
// A backlog counts sooner once its missed frames equal those of this many samples.
constexpr double kMaxMissedSampleCount = 2.5;
constexpr double kSampleWeight = 0.25;
// Under congestion nearly all frames miss their deadline, however small the shortfall is.
constexpr double kMaxShortfall = 0.5;
// The relative error of the demand. It covers the difference between a relay's subset and the pool.
constexpr double kDemandError = 0.2;

double get_wait_pressure(Duration wait) {
  return to_seconds(wait) / to_seconds(kFrameDeadline);
}

}  // namespace

double LoadShedder::Sample::get_pressure() const {
  return utilization + get_wait_pressure(wait);
}

void LoadShedder::record_sample(const Sample& sample) {
  const double queue_growth =
      to_seconds(sample.wait - std::exchange(wait_, sample.wait)) / to_seconds(sample.elapsed);
  // Of the shedders that see the same pressure, those that keep less aim higher.
  const double target_pressure = 1 + (is_shared_ ? kDemandError * (1 - sample.kept_share) : 0);
  // The offered work is served or queued. A queue also grows in a stall, so it counts only in a shortage.
  const double load = is_shedding_ ? std::min(sample.get_pressure() / target_pressure, 1.0) *
                                         (1 + std::clamp(queue_growth, -kMaxShortfall, kMaxShortfall))
                                   : sample.utilization * sample.usable_fraction;
  // A step of kept_share may have shed only other relays' streams, so a full resource continues from the
  // share.
  const double share = load >= 1 ? std::max(sample.kept_share, get_share()) : sample.kept_share;
  demand_ = std::lerp(demand_, load * capacity_ / share, kSampleWeight);
  mean_capacity_ = std::lerp(mean_capacity_, capacity_, 1.0 / kIntervalSampleCount);
  evidence_sample_count_ = std::max(evidence_sample_count_ - 1, 0);
  if (const double shortfall = measure_shortfall(sample); shortfall > 0) {
    is_shedding_ = true;
    demand_ = std::max(demand_, capacity_ / (sample.kept_share * (1 - shortfall)));
  }
  unshed_sample_count_ = is_shedding_ && get_share() == 1 ? unshed_sample_count_ + 1 : 0;
  is_shedding_ = is_shedding_ && unshed_sample_count_ < kIntervalSampleCount;
}

double LoadShedder::measure_shortfall(const Sample& sample) {
  const FrameCounts& frames = sample.frames;
  const bool is_late = 2 * frames.late >= frames.total;
  // Late frames on an idle resource have another cause. But dropping expired frames gives an overloaded loop
  // moments of idle time, so only frames that are on time end a backlog.
  has_backlog_ = is_late && frames.total > 0 && sample.get_pressure() > kBusyUtilization;
  if (!has_backlog_) {
    backlog_ = is_late ? backlog_ : Backlog{};
    return 0;
  }
  ++backlog_.sample_count;
  backlog_.missed_sample_count += static_cast<double>(frames.missed) / static_cast<double>(frames.total);
  if (backlog_.sample_count < kIntervalSampleCount && backlog_.missed_sample_count < kMaxMissedSampleCount) {
    return 0;
  }
  const Backlog backlog = std::exchange(backlog_, {});
  return std::min(backlog.missed_sample_count / backlog.sample_count, kMaxShortfall);
}

void LoadShedder::record_capacity(double capacity, bool is_exact) {
  if (capacity <= 0) {
    return;  // Shedding saves no frame.
  }
  capacity_ = capacity;
  const double load = demand_ / capacity_;
  const bool has_loss = capacity_ < (1 - kDemandError / 2) * mean_capacity_;
  if (is_shedding_ || load <= 1 || !has_loss) {
    return;
  }
  evidence_sample_count_ = kIntervalSampleCount;
  if (load + get_wait_pressure(wait_) > 1 + (is_exact ? kDemandError / 4 : kDemandError)) {
    is_shedding_ = true;
    demand_ *= 1 + kDemandError;
  }
}

void LoadShedder::record_peer_share(double share) {
  if (!is_shedding_ && evidence_sample_count_ > 0 && share > 0) {
    is_shedding_ = true;
    demand_ = capacity_ / share;
  }
}

double LoadShedder::get_share() const {
  if (!is_shedding_) {
    return 1;
  }
  // The spare capacity clears the queue within two deadlines.
  const double spare_share = std::min(to_seconds(wait_) / to_seconds(2 * kFrameDeadline), kMaxShortfall);
  return std::min((1 - spare_share) * capacity_ / demand_, 1.0);
}

}  // namespace privacy_relay::relay
