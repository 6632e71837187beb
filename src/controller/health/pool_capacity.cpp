#include "controller/health/pool_capacity.h"

#include <cmath>
#include <limits>
#include <utility>

namespace privacy_relay {
namespace {

constexpr double kMinSampleCount = 0.5;
// A worker this much slower than the median lowers only its own capacity, not the pool's mean.
constexpr double kMaxMedianRatio = 3;
// The distance from the admission limit to overload covers this relative error of the capacity.
constexpr double kToleratedError = 0.08;
constexpr Duration kMaxResultSummaryAge = 250ms;

}  // namespace

void PoolCapacity::record_evidence(const wire::Evidence& evidence) {
  if (evidence.kind() == wire::CANARY_PASSED && evidence.service_microseconds() > 0) {
    usable_fraction_.record_canary(std::chrono::microseconds(evidence.service_microseconds()));
  }
}

void PoolCapacity::recompute(TimePoint now, Membership& membership) {
  update_pool_mean(now, membership);
  total_ = 0;
  own_worker_count_ = 0;
  double slot_count = 0;
  double face_load_seconds = 0;
  for (auto& [incarnation, worker] : membership.workers) {
    worker.capacity = 0;
    if (worker.state == wire::WORKER_HEALTHY && pool_mean_seconds_ > 0) {
      const double claimed_seconds = worker.service_time.get_pooled_mean_seconds(now, pool_mean_seconds_);
      worker.capacity =
          worker.hello.slot_count() / worker.service_time.get_checked_seconds(now, claimed_seconds);
      slot_count += worker.hello.slot_count();
      face_load_seconds += worker.service_time.get_face_load_seconds();
    }
    total_ += worker.capacity;
    own_worker_count_ += worker.capacity > 0 ? 1 : 0;
  }
  update_pool_wide_count(membership);
  if (own_worker_count_ == 0) {
    return;
  }
  // The relays' throughput also comes from workers that this controller does not count.
  detect_slowdown(now, membership, slot_count * std::max(pool_wide_worker_count_ / own_worker_count_, 1.0));
  if (const std::optional<double> slot_seconds = slowdown_detector_.get_slot_seconds(now)) {
    total_ = std::min(total_, slot_count / *slot_seconds);
  }
  mean_worker_capacity_ = total_ / own_worker_count_;
  face_loads_per_second_ = face_load_seconds > 0 ? slot_count * own_worker_count_ / face_load_seconds
                                                 : std::numeric_limits<double>::infinity();
  usable_fraction_.update(now, {slot_count / total_, slot_count / own_worker_count_});
}

void PoolCapacity::detect_slowdown(TimePoint now, const Membership& membership, double slot_count) {
  SlowdownDetector::Observation observation{.claimed_slot_seconds = pool_mean_seconds_,
                                            .slot_count = slot_count};
  double timed_rate = 0;
  for (const auto& [address, relay] : membership.relays) {
    const wire::ResultSummary& results = relay.results;
    const double rate = results.results_per_second();
    if (now - relay.results_at > kMaxResultSummaryAge || rate <= 0 ||
        !std::isfinite(rate * results.service_seconds() * results.wait_seconds())) {
      continue;
    }
    observation.results_per_second += rate;
    if (!results.is_relay_delayed()) {
      timed_rate += rate;
      observation.latency_seconds += rate * results.service_seconds();
      observation.wait_seconds += rate * results.wait_seconds();
    }
  }
  if (timed_rate > observation.results_per_second / 2) {
    observation.latency_seconds /= timed_rate;
    observation.wait_seconds /= timed_rate;
    slowdown_detector_.record_observation(now, observation);
  }
}

void PoolCapacity::update_pool_wide_count(const Membership& membership) {
  std::vector<std::uint32_t> counts;
  for (const auto& [address, relay] : membership.relays) {
    if (relay.is_live && relay.healthy_worker_count) {
      counts.push_back(*relay.healthy_worker_count);
    }
  }
  if (!counts.empty()) {
    const auto median = counts.begin() + std::ssize(counts) / 2;
    std::nth_element(counts.begin(), median, counts.end());
    pool_wide_worker_count_ = *median;
  }
}

void PoolCapacity::update_pool_mean(TimePoint now, const Membership& membership) {
  std::vector<std::pair<double, double>> means_and_counts;
  for (const auto& [incarnation, worker] : membership.workers) {
    const double sample_count = worker.service_time.get_sample_count(now);
    if (worker.state == wire::WORKER_HEALTHY && sample_count >= kMinSampleCount) {
      means_and_counts.emplace_back(worker.service_time.get_mean_seconds(now), sample_count);
    }
  }
  if (means_and_counts.empty()) {
    return;
  }
  const auto median = means_and_counts.begin() + std::ssize(means_and_counts) / 2;
  std::nth_element(means_and_counts.begin(), median, means_and_counts.end());
  double total_seconds = 0;
  double total_count = 0;
  for (const auto& [mean_seconds, sample_count] : means_and_counts) {
    if (mean_seconds <= kMaxMedianRatio * median->first) {
      total_seconds += mean_seconds * sample_count;
      total_count += sample_count;
    }
  }
  pool_mean_seconds_ = total_seconds / total_count;
  pool_sample_count_ = total_count;
}

// The error is three standard errors of slot times whose deviation is a third of their mean.
double PoolCapacity::get_confidence() const {
  const double error = 1 / std::sqrt(std::max(pool_sample_count_, 1.0));
  return std::min((1 + kToleratedError) / (1 + error), 1.0);
}

}  // namespace privacy_relay
