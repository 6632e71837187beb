#include "controller/admission/pool_capacity.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <utility>
#include <vector>

namespace privacy_relay::controller {
namespace {

// The means lose their weight with this time constant, so that a stall of the hosts hardly changes them.
constexpr Duration kAveragingDuration = 5s;
// Slower pools would otherwise admit nothing.
constexpr double kMinUtilization = 0.26;

// Of two middle values it takes the higher, so that one of two relays lowers nothing.
template <typename Projection>
double select_median(std::vector<const wire::PoolReport*>& reports, Projection get_value) {
  const auto median = reports.begin() + std::ssize(reports) / 2;
  std::ranges::nth_element(reports, median, {}, get_value);
  return std::invoke(get_value, *median);
}

// Requires a result.
double get_slot_seconds(const wire::PoolReport& report) {
  return (report.occupied_seconds() > 0 ? report.occupied_seconds() : report.service_seconds()) /
         report.result_count();
}

}  // namespace

bool PoolCapacity::has_report(const RelayMember& relay) const {
  return relay.get_worker_pool() == pool_name_ && relay.is_live && !relay.load.is_ejected() &&
         relay.load.pool().interval_seconds() > 0;
}

void PoolCapacity::update(TimePoint now, const Membership& membership) {
  // Each update visits every relay, and relays report less often than this.
  if (now < update_time_ + kFrameDeadline / 4) {
    return;
  }
  const double elapsed_seconds = to_seconds(std::min(now - std::exchange(update_time_, now), kFrameDeadline));
  update_size(now, membership);
  update_means(elapsed_seconds, membership);
}

void PoolCapacity::update_means(double elapsed_seconds, const Membership& membership) {
  std::vector<const wire::PoolReport*> reports;
  double result_rate = 0;
  double canary_rate = 0;
  double frame_rate = 0;
  double frame_result_rate = 0;
  double busy_slot_count = 0;
  for (const auto& [address, relay] : membership.relays) {
    const wire::PoolReport& report = relay.load.pool();
    if (!has_report(relay) || report.result_count() == 0) {
      continue;
    }
    reports.push_back(&report);
    const double rate = report.result_count() / report.interval_seconds();
    result_rate += rate;
    canary_rate += report.canary_count() / report.interval_seconds();
    busy_slot_count += rate * get_slot_seconds(report);
    if (report.quorum_size() > 0) {
      frame_result_rate += rate;
      frame_rate += rate / report.quorum_size();
    }
  }
  quorum_size_ = frame_rate > 0 ? frame_result_rate / frame_rate : 0;
  if (busy_slot_count <= 0 || worker_count_ == 0) {
    return;
  }
  const double new_count = result_rate * elapsed_seconds;
  sample_count_ = sample_count_ * (1 - elapsed_seconds / to_seconds(kAveragingDuration)) + new_count;
  const auto update_mean = [gain = new_count / sample_count_](double& mean, double value) {
    mean = std::lerp(mean, value, gain);
  };
  update_mean(canaries_per_second_, canary_rate);
  update_mean(means_.slot_seconds, busy_slot_count / result_rate);
  // Medians, so that one distant or stalling relay does not lower the limit of all.
  update_mean(means_.network_seconds, -select_median(reports, [](const wire::PoolReport* report) {
                return get_slot_seconds(*report) - report->service_seconds() / report->result_count();
              }));
  update_mean(means_.variance, -select_median(reports, [](const wire::PoolReport* report) {
                return std::pow(report->service_seconds() / report->result_count(), 2) -
                       report->squared_service_seconds() / report->result_count();
              }));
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

double PoolCapacity::get_total() const {
  return (1 - unpaired_fraction_) * std::max(slot_count_ * get_slot_capacity() - canaries_per_second_, 0.0);
}

// A queue changes in steps of one slot time over the slot count, and relays see it one round trip late. The
// spare capacity must clear that much work within the time that the deadline leaves after a slow attempt.
double PoolCapacity::get_usable_total() const {
  const auto [slot_seconds, network_seconds, variance] = means_;
  if (!is_measured()) {
    return 0;
  }
  // A longer tail is that of stalled hosts or a few slow workers, which hedges avoid.
  const double slack_seconds = to_seconds(kFrameDeadline) - network_seconds - slot_seconds -
                               std::min(3 * std::sqrt(std::max(variance, 0.0)), slot_seconds);
  const double step_seconds = slot_seconds * worker_count_ / std::max(slot_count_, 1.0);
  // A relay's view of the queues is useless only once it is about two slot times old.
  const double delay_seconds = network_seconds * std::min(network_seconds / (2 * slot_seconds), 1.0);
  const double utilization = slack_seconds > 0 ? 1 - (step_seconds + delay_seconds) / slack_seconds : 0;
  return get_total() * std::clamp(utilization, kMinUtilization, kMaxUtilization);
}

// The error is three standard errors of slot times whose deviation is a third of their mean. The distance
// from kMaxUtilization to overload covers a small one.
double PoolCapacity::get_confidence() const {
  const double error = 1 / std::sqrt(std::max(sample_count_, 1.0));
  return std::min(1 / (kMaxUtilization * (1 + error)), 1.0);
}

double PoolCapacity::get_face_loads_per_second() const {
  return face_load_seconds_ > 0 ? slot_count_ / face_load_seconds_ : std::numeric_limits<double>::infinity();
}

void PoolCapacities::update(TimePoint now, const Membership& membership) {
  if (!membership.relays.empty()) {
    connected_pool_names_.clear();
  }
  for (const auto& [address, relay] : membership.relays) {
    if (connected_pool_names_.insert(relay.get_worker_pool()).second) {
      get_capacity(relay.get_worker_pool()).update(now, membership);
    }
  }
}

double PoolCapacities::compute_sum(double (PoolCapacity::*get_value)() const) const {
  double sum = 0;
  for (const std::string& name : connected_pool_names_) {
    sum += std::invoke(get_value, capacities_.at(name));
  }
  return sum;
}

}  // namespace privacy_relay::controller
