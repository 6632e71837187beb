#include "relay/dispatch/pool_meter.h"

#include <algorithm>
#include <functional>
#include <iterator>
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
void fill_means(const std::vector<WorkerMeter*>& workers, double network_seconds, wire::PoolReport& report) {
  double slot_count = 0;
  double round_trip_rate = 0;
  double rate = 0;
  double variance = 0;
  for (const WorkerMeter* worker : workers) {
    slot_count += worker->get_slot_count();
    round_trip_rate += worker->get_slot_count() / worker->get_service_seconds();
    rate += worker->get_slot_count() / worker->get_slot_seconds(network_seconds);
    variance += worker->get_variance() / static_cast<double>(workers.size());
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
  ++counts_.result_count;
  counts_.canary_count += sample.is_canary ? 1 : 0;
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
  PoolLoad total{.dispatch_count = std::max(get_mean_dispatch_count(), 1.0)};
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
  std::vector<WorkerMeter*> measured_workers;
  std::ranges::copy_if(workers, std::back_inserter(measured_workers), &WorkerMeter::is_measured);
  const double peer_seconds = compute_median(measured_workers, &WorkerMeter::get_reported_service_seconds);
  const double network_seconds = -compute_median(
      measured_workers, [](const WorkerMeter* worker) { return -worker->get_network_seconds(); });
  for (WorkerMeter* worker : workers) {
    worker->apply_peer_bound(peer_seconds);
  }
  const Counts counts = std::exchange(counts_, {});
  report.set_result_count(measured_workers.empty() ? 0 : counts.result_count);
  report.set_canary_count(counts.canary_count);
  if (report.result_count() > 0) {
    fill_means(measured_workers, network_seconds, report);
  }
  report.set_interval_seconds(to_seconds(now - std::exchange(report_time_, now)));
  has_recent_frame_ = counts.max_quorum_size > 0;
  report.set_quorum_size(count_dispatches(counts.max_quorum_size));
  report.set_needs_own_canaries(needs_own_canaries_);
}

}  // namespace privacy_relay::dispatch
