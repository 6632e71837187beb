#include "controller/admission/pool_capacity.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <utility>
#include <vector>

#include "protocol/pool_parameters.h"

namespace privacy_relay::controller {
namespace {

// A read visits every relay. The sums over many relays also change more smoothly.
constexpr Duration kReadIntervalPerRelay = 200us;
// The averages cover this time, or this many results if that is longer, up to the maximum.
constexpr Duration kAveragingDuration = 200ms;
constexpr double kMinSampleCount = 200;
constexpr Duration kMaxAveragingDuration = 2s;
// The newest reports replace that longer history if they exceed it by this many standard errors.
constexpr double kChangeThreshold = 4;
// The streams of a silent relay move, and its last report would count their results a second time.
constexpr Duration kMaxReportAge = 300ms;
// CoDel's interval: a backlog that clears sooner is a burst or a stall.
constexpr Duration kBacklogInterval = 1s;
// A bottleneck that only a backlog reveals is probed again at this rate.
constexpr double kBacklogDecayPerSecond = 0.03;
// That rate restores the load that caused the backlog within this time.
constexpr Duration kBacklogLimitLifetime = 10s;
// Little's law needs slot times that vary. With constant ones the reported occupancy is this much too low.
constexpr double kConstantTimeBias = 0.09;
constexpr double kMinUnbiasedVariation = 0.25;  // The deviation over the mean.
constexpr Duration kPeakSlotMemory = 1h;
// The utilization for which the thresholds of admission and shedding are chosen.
constexpr double kReferenceUtilization = 0.867;
constexpr double kMinUsableFraction = 0.3;

// Of two middle values it takes the higher, so that one of two relays lowers nothing.
template <typename Projection>
double select_median(std::vector<const wire::PoolReport*>& reports, Projection get_value) {
  const auto median = reports.begin() + std::ssize(reports) / 2;
  std::ranges::nth_element(reports, median, {}, get_value);
  return std::invoke(get_value, *median);
}

bool has_report(const RelayMember& relay) {
  return relay.is_live && !relay.load.is_ejected() && relay.load.pool().interval_seconds() > 0;
}

}  // namespace

void PoolCapacity::update(TimePoint now, const Membership& membership) {
  const double elapsed_seconds =
      to_seconds(std::min(now - std::exchange(update_time_, now), kAveragingDuration));
  if (now >= next_read_time_) {
    rates_ = sum_rates(now, membership);
    update_size(now, membership);
    next_read_time_ =
        now + std::min(kReadIntervalPerRelay * std::ssize(membership.relays), kAveragingDuration / 4);
  }
  const Rates& rates = rates_;
  peak_worker_count_ = std::max(worker_count_, peak_worker_count_ * (1 - elapsed_seconds));
  peak_slot_count_ =
      std::max(slot_count_, std::min(peak_slot_count_ * (1 - elapsed_seconds / to_seconds(kPeakSlotMemory)),
                                     membership.provisioned_slot_count));
  has_queue_ = rates.queue_wait_seconds > to_seconds(kQueueTarget) * rates.results ||
               2 * rates.backlogged_results > rates.results;
  update_backlog_limit(now, elapsed_seconds);
  const double new_count = rates.results * elapsed_seconds;
  if (new_count <= 0 || rates.service_seconds <= 0 || worker_count_ == 0) {
    return;
  }
  const double recent_count = rates.results * to_seconds(kAveragingDuration);
  const bool has_slowed = rates.service_seconds / rates.results - service_seconds_ >
                          kChangeThreshold *
                              std::max(get_service_deviation(), kMinUnbiasedVariation * service_seconds_) /
                              std::sqrt(recent_count);
  sample_count_ =
      std::min(sample_count_ * (1 - elapsed_seconds / to_seconds(kMaxAveragingDuration)) + new_count,
               has_slowed ? recent_count : std::max(recent_count, kMinSampleCount));
  const auto update_average = [gain = new_count / sample_count_](double& average, double value) {
    average += (value - average) * gain;
  };
  update_average(service_seconds_, rates.service_seconds / rates.results);
  update_average(squared_service_seconds_, rates.squared_service_seconds / rates.results);
  update_average(occupied_seconds_, rates.occupied_seconds / rates.results);
  update_average(share_per_worker_, rates.worker_share / peak_worker_count_);
  const double slow_gain = elapsed_seconds / to_seconds(kMaxAveragingDuration);
  earlier_slot_seconds_ = std::lerp(earlier_slot_seconds_, get_slot_seconds(), slow_gain);
  earlier_service_seconds_ = std::lerp(earlier_service_seconds_, service_seconds_, slow_gain);
  canaries_per_second_ +=
      (rates.canaries - canaries_per_second_) * elapsed_seconds / to_seconds(kAveragingDuration) / 2;
}

// While most workers' results wait for something other than a slot, such as their event loops, the throughput
// is the capacity. That does not hold for a throughput that shedding explains: it would shed ever more.
void PoolCapacity::update_backlog_limit(TimePoint now, double elapsed_seconds) {
  if (2 * rates_.backlogged_results <= rates_.results) {
    backlog_start_time_.reset();
    backlog_slot_seconds_ *= now < backlog_expiry_time_ ? 1 - kBacklogDecayPerSecond * elapsed_seconds : 0;
  } else if (now - backlog_start_time_.emplace(backlog_start_time_.value_or(now)) >= kBacklogInterval) {
    backlog_expiry_time_ = now + kBacklogLimitLifetime;
    if (!kept_load_ || rates_.results < (1 - kToleratedError) * *kept_load_) {
      backlog_slot_seconds_ = slot_count_ / rates_.results;
    }
  }
}

PoolCapacity::Rates PoolCapacity::sum_rates(TimePoint now, const Membership& membership) {
  Rates rates;
  for (const auto& [address, relay] : membership.relays) {
    if (!has_report(relay)) {
      continue;
    }
    const wire::PoolReport& report = relay.load.pool();
    const double frequency = now - relay.last_report_time > kMaxReportAge ? 0 : 1 / report.interval_seconds();
    rates.results += frequency * report.result_count();
    if (report.quorum_size() > 0) {
      rates.frame_results += frequency * report.result_count();
      rates.frames += frequency * report.result_count() / report.quorum_size();
    }
    rates.canaries += frequency * report.canary_count();
    rates.backlogged_results += frequency * report.backlogged_count();
    rates.service_seconds += frequency * report.service_seconds();
    rates.squared_service_seconds += frequency * report.squared_service_seconds();
    rates.queue_wait_seconds += frequency * report.queue_wait_seconds();
    rates.occupied_seconds += frequency * report.occupied_seconds();
    rates.worker_share += frequency * report.worker_share();
  }
  return rates;
}

// Only the relays with the most complete view count. One that can serve no frame may be cut off, and one that
// has just connected may be a new process.
void PoolCapacity::update_size(TimePoint now, const Membership& membership) {
  std::pair<bool, bool> best_rank{false, false};
  std::vector<const wire::PoolReport*> reports;
  for (const auto& [address, relay] : membership.relays) {
    const wire::PoolReport& report = relay.load.pool();
    const std::pair rank{report.slot_count() > 0 && report.unpaired_fraction() < 1,
                         now - relay.connection_time >= kDiscoveryDuration};
    if (!has_report(relay) || !relay.load.is_ready() || rank < best_rank) {
      continue;
    }
    if (std::exchange(best_rank, rank) < rank) {
      reports.clear();
    }
    reports.push_back(&report);
  }
  if (reports.empty()) {
    return;
  }
  is_discovering_ = !best_rank.second;
  worker_count_ = select_median(reports, &wire::PoolReport::worker_count);
  slot_count_ = select_median(reports, &wire::PoolReport::slot_count);
  face_load_seconds_ = select_median(reports, &wire::PoolReport::face_load_seconds);
  predicted_quorum_size_ = select_median(reports, &wire::PoolReport::predicted_quorum_size);
  unpaired_fraction_ =
      1 - select_median(reports, [](auto* report) { return 1 - report->unpaired_fraction(); });
}

// Two estimates, which are too high for different reasons. The round trip includes the network and the stalls
// of hosts. The other is Little's law: a result that shares its worker with n - 1 others stands for 1/n of a
// slot time in which the worker was not idle. It includes idle time and face loads. Only slow workers raise
// both.
double PoolCapacity::get_slot_seconds() const {
  const double variation = get_service_deviation() / service_seconds_;
  const double correction = 1 + kConstantTimeBias * std::max(1 - variation / kMinUnbiasedVariation, 0.0);
  return std::max(std::min(service_seconds_, correction / share_per_worker_), backlog_slot_seconds_);
}

double PoolCapacity::get_service_deviation() const {
  return std::sqrt(std::max(squared_service_seconds_ - service_seconds_ * service_seconds_, 0.0));
}

double PoolCapacity::compute_total(double slot_seconds) const {
  return is_measured()
             ? (1 - unpaired_fraction_) * std::max(slot_count_ / slot_seconds - canaries_per_second_, 0.0)
             : 0;
}

double PoolCapacity::get_total() const {
  return compute_total(get_slot_seconds());
}

double PoolCapacity::get_confirmed_total() const {
  return compute_total(get_confirmed_slot_seconds());
}

// The face loads after a loss of workers make the round trip the lower estimate. That step is no slowdown.
double PoolCapacity::get_sustained_total() const {
  const double slowdown_seconds = std::max(service_seconds_ - earlier_service_seconds_, 0.0);
  const double slot_seconds = std::max(earlier_slot_seconds_ + slowdown_seconds, backlog_slot_seconds_);
  return std::max(get_total(), compute_total(slot_seconds));
}

// The error is three standard errors of slot times whose deviation is a third of their mean.
double PoolCapacity::get_confidence() const {
  const double error = 1 / std::sqrt(std::max(sample_count_, 1.0));
  return std::min((1 + kToleratedError) / (1 + error), 1.0);
}

// A queue changes in steps of one slot time over the slot count, and relays see it one round trip late. The
// spare capacity must clear that much work within the time that the deadline leaves after a slow attempt.
double PoolCapacity::get_usable_fraction(bool includes_network_delay) const {
  if (!is_measured() || slot_count_ == 0) {
    return 1;
  }
  const double slot_seconds = std::min(get_slot_seconds(), service_seconds_);
  const double network_seconds = includes_network_delay ? service_seconds_ - slot_seconds : 0;
  // A longer tail is that of stalled hosts or a few slow workers, which hedges avoid.
  const double slack_seconds = to_seconds(kFrameDeadline) - network_seconds - slot_seconds -
                               std::min(3 * get_service_deviation(), slot_seconds);
  if (slack_seconds <= 0) {
    return kMinUsableFraction;
  }
  const double utilization =
      1 - (slot_seconds * worker_count_ / slot_count_ + network_seconds) / slack_seconds;
  return std::clamp(utilization / kReferenceUtilization, kMinUsableFraction, 1.0);
}

double PoolCapacity::get_face_loads_per_second() const {
  return face_load_seconds_ > 0 ? slot_count_ / face_load_seconds_ : std::numeric_limits<double>::infinity();
}

}  // namespace privacy_relay::controller
