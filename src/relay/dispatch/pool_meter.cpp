#include "relay/dispatch/pool_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace privacy_relay::dispatch {
namespace {

constexpr Duration kMinInterval = 100ms;
// Selection keeps the workers about equally busy, so one may claim only this multiple of its peers' headroom.
constexpr double kMaxHeadroomRatio = 1.5;

struct WorkerInterval {
  WorkerMeter* meter;
  WorkerMeter::Sums sums;

  // The inverse of the share of busy slots that the worker has reported. Requires a result.
  [[nodiscard]] double get_headroom() const {
    return meter->get_slot_count() * sums.worker_share / sums.result_count;
  }
};

struct PeerMedians {
  double slot_seconds = 0;
  double headroom = 0;
};

// Of two middle values it takes the one that means less capacity.
PeerMedians compute_peer_medians(const std::vector<WorkerInterval>& workers) {
  std::vector<double> slot_seconds;
  std::vector<double> headrooms;
  for (const WorkerInterval& worker : workers) {
    slot_seconds.push_back(worker.meter->get_slot_seconds());
    if (worker.sums.result_count > 0) {
      headrooms.push_back(worker.get_headroom());
    }
  }
  const auto select_median = [](std::vector<double>& values, auto is_before) {
    const auto median = values.begin() + std::ssize(values) / 2;
    std::ranges::nth_element(values, median, is_before);
    return values.empty() ? 0 : *median;
  };
  return {select_median(slot_seconds, std::less()), select_median(headrooms, std::greater())};
}

// Returns the slot time at which all slots together have the sum of the workers' rates.
double compute_pool_slot_seconds(const std::vector<WorkerInterval>& workers) {
  double slot_count = 0;
  double rate = 0;
  for (const auto& [meter, sums] : workers) {
    slot_count += meter->get_slot_count();
    rate += meter->get_slot_count() / meter->get_slot_seconds();
  }
  return slot_count / rate;
}

void fill_sums(const std::vector<WorkerInterval>& workers, double max_headroom, wire::PoolReport& report) {
  WorkerMeter::Sums total;
  double slot_count = 0;
  double backlogged_slot_count = 0;
  double headroom_sum = 0;
  for (const WorkerInterval& worker : workers) {
    const WorkerMeter::Sums& sums = worker.sums;
    slot_count += worker.meter->get_slot_count();
    backlogged_slot_count +=
        2 * sums.backlogged_count > sums.result_count ? worker.meter->get_slot_count() : 0;
    headroom_sum +=
        sums.result_count > 0 ? sums.result_count * std::min(worker.get_headroom(), max_headroom) : 0;
    total.result_count += sums.result_count;
    total.canary_count += sums.canary_count;
    total.service_seconds += sums.service_seconds;
    total.squared_service_seconds += sums.squared_service_seconds;
    total.queue_wait_seconds += sums.queue_wait_seconds;
    total.occupied_seconds += sums.occupied_seconds;
  }
  if (const double count = total.result_count; count > 0) {
    const double variance =
        total.squared_service_seconds / count - std::pow(total.service_seconds / count, 2);
    const double slot_seconds = compute_pool_slot_seconds(workers);
    total.occupied_seconds *=
        count * slot_seconds / std::max(total.service_seconds, WorkerMeter::kMinSlotSeconds);
    total.service_seconds = count * slot_seconds;
    total.squared_service_seconds = count * (slot_seconds * slot_seconds + variance);
    total.backlogged_count = count * backlogged_slot_count / slot_count;
    total.worker_share = headroom_sum * static_cast<double>(workers.size()) / slot_count;
  }
  report.set_result_count(static_cast<std::uint32_t>(total.result_count));
  report.set_canary_count(static_cast<std::uint32_t>(total.canary_count));
  report.set_backlogged_count(static_cast<std::uint32_t>(total.backlogged_count));
  report.set_service_seconds(total.service_seconds);
  report.set_squared_service_seconds(total.squared_service_seconds);
  report.set_queue_wait_seconds(total.queue_wait_seconds);
  report.set_occupied_seconds(total.occupied_seconds);
  report.set_worker_share(total.worker_share);
}

}  // namespace

Duration PoolMeter::record_result(WorkerMeter& worker, const ResultSample& sample) {
  const double attempt_count =
      sample.header.busy_slot_count + static_cast<double>(sample.header.queued_count);
  const double utilization = std::min(attempt_count / worker.get_slot_count(), 1.0);
  PoolLoad& load = domain_loads_[sample.failure_domain_hash];
  ++load.result_count;
  load.queue_wait += sample.get_queue_wait();
  load.utilization += utilization;
  load.own_utilization += std::min(sample.own_attempt_count / worker.get_slot_count(), utilization);
  return worker.record_result(sample);
}

PoolLoad PoolMeter::take_load(bool needs_two_domains) {
  if (needs_two_domains && domain_loads_.size() > 1) {
    domain_loads_.erase(std::ranges::min_element(domain_loads_, {}, [](const auto& entry) {
      return entry.second.utilization / entry.second.result_count;
    }));
  }
  PoolLoad total;
  for (const auto& [domain, load] : std::exchange(domain_loads_, {})) {
    total.result_count += load.result_count;
    total.utilization += load.utilization;
    total.own_utilization += load.own_utilization;
    total.queue_wait += load.queue_wait;
  }
  return total;
}

void PoolMeter::fill_report(TimePoint now, std::span<WorkerMeter* const> workers, wire::PoolReport& report) {
  if (now < report_time_ + kMinInterval) {
    return;
  }
  std::vector<WorkerInterval> intervals;
  for (WorkerMeter* worker : workers) {
    const WorkerMeter::Sums sums = worker->close_interval();
    if (worker->is_measured()) {
      intervals.push_back({worker, sums});
    }
  }
  const PeerMedians peers = compute_peer_medians(intervals);
  for (WorkerMeter* worker : workers) {
    worker->apply_peer_bound(peers.slot_seconds);
  }
  fill_sums(intervals, kMaxHeadroomRatio * peers.headroom, report);
  report.set_interval_seconds(to_seconds(now - std::exchange(report_time_, now)));
  frame_time_ = demand_.frame_count > 0 ? now : frame_time_;
  report.set_quorum_size(compute_dispatches_per_frame(std::exchange(demand_, {})));
  report.set_needs_own_canaries(needs_own_canaries_);
}

bool PoolMeter::has_recent_frame(TimePoint now) const {
  constexpr Duration kMaxFrameAge = 5s;
  return now < frame_time_ + kMaxFrameAge;
}

std::uint32_t PoolMeter::compute_dispatches_per_frame(const DemandSums& sums) const {
  // The maximum would count a few frames with a larger quorum as all of them.
  const std::uint32_t quorum_size =
      sums.quorum_count == 0 ? 0 : (sums.quorum_size_sum - 1) / sums.quorum_count + 1;
  return count_dispatches(quorum_size);
}

}  // namespace privacy_relay::dispatch
