#include "relay/stream/load_shedder.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "relay/stream/arrival_estimator.h"

namespace privacy_relay::relay {
namespace {

// A backlog counts before kIntervalSampleCount once its missed frames equal those of this many samples.
constexpr double kMaxMissedSampleCount = 2.5;
// Under congestion nearly all frames miss their deadline, however small the shortfall is.
constexpr double kMaxShortfall = 0.5;
constexpr double kSampleWeight = 0.3;

double get_wait_pressure(Duration wait) {
  return to_seconds(wait) / to_seconds(kFrameDeadline);
}

}  // namespace

double LoadShedder::Sample::get_pressure() const {
  return utilization + get_wait_pressure(wait);
}

double LoadShedder::get_pressure() const {
  return demand_ / capacity_ + get_wait_pressure(wait_);
}

void LoadShedder::record_sample(const Sample& sample) {
  is_coordinated_ = sample.is_coordinated;
  queue_count_ = sample.queue_count;
  const double queue_growth =
      to_seconds(sample.wait - std::exchange(wait_, sample.wait)) / to_seconds(sample.elapsed);
  // The offered work is served, queued or missed. A stall has the last two as well, so they count only in a
  // shortage. Frames that miss their deadline while the queue shrinks are from before the last cut.
  const double excess = queue_growth + (queue_growth >= 0 ? sample.frames.get_missed_share() : 0);
  const double load = is_shedding_ ? std::min(sample.get_pressure(), 1.0) *
                                         (1 + std::clamp(excess, -kMaxShortfall, kMaxShortfall))
                                   : sample.utilization * sample.usable_fraction;
  // A step of kept_share may have shed only other relays' streams, so a full resource continues from the
  // share.
  const double share = load >= 1 ? std::max(sample.kept_share, get_share()) : sample.kept_share;
  // The sample in which a loss began the shedding has mostly the utilization of the earlier capacity.
  const double previous_capacity = std::exchange(sampled_capacity_, capacity_);
  const double capacity = is_shedding_ ? std::max(previous_capacity, capacity_) : capacity_;
  // Streams at the cutoff would flicker if the demand followed the noise of a full resource.
  const bool is_steady = is_shedding_ && !has_backlog_ && sample.get_pressure() >= 1;
  demand_ = std::lerp(demand_, load * capacity / share, is_steady ? kSampleWeight / 2 : kSampleWeight);
  mean_capacity_ = std::lerp(mean_capacity_, capacity_, 1.0 / kIntervalSampleCount);
  if (const double shortfall = measure_shortfall(sample); shortfall > 0) {
    start_shedding(std::max(demand_, capacity_ / (sample.kept_share * (1 - shortfall))));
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
  const double missed_share = frames.get_missed_share();
  ++backlog_.sample_count;
  backlog_.missed_sample_count += missed_share;
  // Between stalls the queue shrinks, and in a shortage it does not.
  backlog_.congested_share_sum =
      sample.wait > kMinStall && missed_share > 0 ? backlog_.congested_share_sum + missed_share : 0;
  if (backlog_.sample_count < kIntervalSampleCount && backlog_.congested_share_sum < kMaxMissedSampleCount) {
    return 0;
  }
  const Backlog backlog = std::exchange(backlog_, {});
  return std::min(backlog.missed_sample_count / backlog.sample_count, kMaxShortfall);
}

// The backlog so far is that of the earlier share, so it must not cause a second cut.
void LoadShedder::start_shedding(double demand) {
  is_shedding_ = true;
  demand_ = demand;
  backlog_ = {};
  unshed_sample_count_ = 0;
}

void LoadShedder::record_capacity(double capacity, bool is_exact) {
  if (capacity <= 0) {
    return;  // Shedding saves no frame.
  }
  capacity_ = capacity;
  const bool has_loss = capacity_ < (1 - kDemandError / 2) * mean_capacity_;
  if (!is_shedding_ && has_loss && demand_ > capacity_ &&
      get_pressure() > 1 + (is_exact ? kDemandError / 4 : kDemandError)) {
    start_shedding(demand_ * (1 + kDemandError / 2));
  }
}

void LoadShedder::record_peer_share(double share, double mean_share) {
  if (!is_shedding_ && share > 0 && share < 1 && get_pressure() > mean_share) {
    start_shedding(capacity_ / share);
  }
}

double LoadShedder::get_share() const {
  if (!is_shedding_) {
    return 1;
  }
  const double fitting_share = capacity_ / demand_;
  // An excess keeps a queue, so that the resource is never idle. Without coordination, the shedders that keep
  // less have a larger one, so their shares converge.
  const double excess_share = kDemandError * (is_coordinated_ ? 0.25 : std::max(1 - fitting_share, 0.0));
  // The spare capacity clears the rest of a frame's waits within three deadlines.
  const double spare_share = queue_count_ * get_wait_pressure(wait_) / 3 - excess_share;
  return std::min((1 - std::min(spare_share, kMaxShortfall)) * fitting_share, 1.0);
}

}  // namespace privacy_relay::relay
