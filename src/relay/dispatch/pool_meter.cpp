#include "relay/dispatch/pool_meter.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>
#include <vector>

namespace privacy_relay::dispatch {
namespace {

constexpr Duration kMinInterval = 100ms;

// Of two middle values it takes the one that means less capacity, if `get_value` returns a time in a slot.
template <typename GetValue>
double compute_median(std::vector<WorkerMeter*>& workers, GetValue get_value) {
  const auto median = workers.begin() + std::ssize(workers) / 2;
  std::ranges::nth_element(workers, median, {}, get_value);
  return workers.empty() ? 0 : std::invoke(get_value, *median);
}

// The means are those at which all slots together have the sum of the workers' rates.
void fill_means(const std::vector<WorkerMeter*>& workers, double network_seconds, double variance,
                wire::PoolReport& report) {
  double slot_count = 0;
  double round_trip_rate = 0;
  double rate = 0;
  for (const WorkerMeter* worker : workers) {
    slot_count += worker->get_slot_count();
    round_trip_rate += worker->get_slot_count() / worker->get_service_seconds();
    rate += worker->get_slot_count() / worker->get_slot_seconds(network_seconds);
  }
  const double service_seconds = slot_count / round_trip_rate;
  report.set_service_seconds(report.result_count() * service_seconds);
  report.set_squared_service_seconds(report.result_count() * (service_seconds * service_seconds + variance));
  report.set_occupied_seconds(report.result_count() * slot_count / rate);
}

}  // namespace

Duration PoolMeter::record_result(WorkerMeter& worker, const ResultSample& sample) {
  const WorkerMeter::Occupancy occupancy = worker.measure_occupancy(sample);
  PoolLoad& load = domain_loads_[sample.failure_domain_hash];
  ++load.result_count;
  load.wait_seconds += sample.is_cold ? 0 : to_seconds(sample.get_wait());
  load.slot_seconds += worker.get_slot_count() * to_seconds(occupancy.elapsed);
  load.busy_slot_seconds += worker.get_slot_count() * to_seconds(occupancy.busy);
  return worker.record_result(sample);
}

PoolLoad PoolMeter::take_load(bool needs_two_domains) {
  if (needs_two_domains && domain_loads_.size() > 1) {
    domain_loads_.erase(std::ranges::min_element(
        domain_loads_, {}, [](const auto& entry) { return entry.second.get_utilization(); }));
  }
  PoolLoad total;
  for (const auto& [domain, load] : std::exchange(domain_loads_, {})) {
    total.result_count += load.result_count;
    total.wait_seconds += load.wait_seconds;
    total.slot_seconds += load.slot_seconds;
    total.busy_slot_seconds += load.busy_slot_seconds;
  }
  return total;
}

void PoolMeter::fill_report(TimePoint now, std::span<WorkerMeter* const> workers, wire::PoolReport& report) {
  if (now < report_time_ + kMinInterval) {
    return;
  }
  WorkerMeter::Sums total;
  std::vector<WorkerMeter*> measured_workers;
  for (WorkerMeter* worker : workers) {
    const WorkerMeter::Sums sums = worker->close_interval();
    total.result_count += sums.result_count;
    total.canary_count += sums.canary_count;
    total.service_seconds += sums.service_seconds;
    total.squared_service_seconds += sums.squared_service_seconds;
    if (worker->is_measured()) {
      measured_workers.push_back(worker);
    }
  }
  const double peer_seconds = compute_median(measured_workers, &WorkerMeter::get_service_seconds);
  const double network_seconds = -compute_median(
      measured_workers, [](const WorkerMeter* worker) { return -worker->get_network_seconds(); });
  for (WorkerMeter* worker : workers) {
    worker->apply_peer_bound(peer_seconds);
  }
  report.set_result_count(static_cast<std::uint32_t>(total.result_count));
  report.set_canary_count(static_cast<std::uint32_t>(total.canary_count));
  if (const double count = total.result_count; count > 0) {
    fill_means(measured_workers, network_seconds,
               total.squared_service_seconds / count - std::pow(total.service_seconds / count, 2), report);
  }
  report.set_interval_seconds(to_seconds(now - std::exchange(report_time_, now)));
  frame_time_ = demand_.frame_count > 0 ? now : frame_time_;
  const DemandSums demand = std::exchange(demand_, {});
  const double quorum_size = demand.quorum_size_sum / std::max<double>(demand.quorum_count, 1);
  if (demand.quorum_count > 0) {
    mean_dispatch_count_ = needs_own_canaries_ ? std::max(quorum_size, 2.0) + 1 : quorum_size;
  }
  report.set_quorum_size(count_dispatches(static_cast<std::uint32_t>(std::ceil(quorum_size))));
  report.set_needs_own_canaries(needs_own_canaries_);
}

bool PoolMeter::has_recent_frame(TimePoint now) const {
  constexpr Duration kMaxFrameAge = 5s;
  return now < frame_time_ + kMaxFrameAge;
}

}  // namespace privacy_relay::dispatch
