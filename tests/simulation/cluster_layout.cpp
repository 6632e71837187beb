#include "simulation/cluster_layout.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "simulation/fault_schedule.h"

namespace privacy_relay::simulation {
namespace {

constexpr std::uint64_t kLayoutPurpose = 0x6c61796f7574;
constexpr double kStandardNormalP99 = 2.3263;
constexpr std::uint32_t kMaxSlotCount = 6;
// With `witness`, two failure domains must remain while one worker drains.
constexpr std::uint32_t kMinWorkerDomainCount = 3;

double get_worker_rate(const bench::Scenario& scenario, const WorkerProfile& worker) {
  const double median = to_seconds(scenario.worker.service_median);
  const double sigma = std::log(to_seconds(scenario.worker.service_p99) / median) / kStandardNormalP99;
  return worker.slot_count / (median * std::exp(sigma * sigma / 2) * worker.slowdown);
}

}  // namespace

ClusterLayout create_uniform_layout(const bench::Scenario& scenario) {
  ClusterLayout layout;
  for (std::uint32_t index = 0; index < scenario.worker_count; ++index) {
    layout.workers.push_back({.slot_count = scenario.worker.slot_count,
                              .slowdown = scenario.get_worker_slowdown(index),
                              .failure_domain = scenario.get_failure_domain(index)});
  }
  for (std::uint32_t index = 0; index < scenario.relay_count; ++index) {
    layout.relay_failure_domains.push_back(scenario.get_failure_domain(index));
  }
  return layout;
}

ClusterLayout draw_layout(const bench::Scenario& scenario) {
  bench::Random random{scenario.seed, kLayoutPurpose};
  const auto draw_probability = [&] {
    return random.generate_below(2) == 0 ? 0 : 0.2 + 0.6 * random.generate_fraction();
  };
  const double second_type_probability = draw_probability();
  const double worker_move_probability = draw_probability();
  const double relay_move_probability = draw_probability();
  const std::uint32_t slot_count = 1 + random.generate_below(kMaxSlotCount);
  const double slowdown =
      to_seconds(draw_log_uniform(random, 7ms, 30ms)) / to_seconds(scenario.worker.service_median);
  ClusterLayout layout = create_uniform_layout(scenario);
  for (WorkerProfile& worker : layout.workers) {
    if (random.generate_fraction() < second_type_probability) {
      worker.slot_count = slot_count;
      worker.slowdown *= slowdown;
    }
  }
  for (std::size_t index = kMinWorkerDomainCount; index < layout.workers.size(); ++index) {
    if (random.generate_fraction() < worker_move_probability) {
      layout.workers[index].failure_domain = 0;
    }
  }
  for (std::size_t index = 2; index < layout.relay_failure_domains.size(); ++index) {
    if (random.generate_fraction() < relay_move_probability) {
      layout.relay_failure_domains[index] = 0;
    }
  }
  return layout;
}

double get_pool_capacity(const bench::Scenario& scenario, const ClusterLayout& layout,
                         const std::function<bool(std::uint32_t)>& is_usable) {
  std::vector<double> domain_rates(scenario.failure_domain_count);
  for (std::uint32_t index = 0; index < layout.workers.size(); ++index) {
    const WorkerProfile& worker = layout.workers[index];
    domain_rates.at(worker.failure_domain) += is_usable(index) ? get_worker_rate(scenario, worker) : 0;
  }
  const double total_rate = std::reduce(domain_rates.begin(), domain_rates.end());
  // With `witness`, each frame needs workers in two failure domains.
  return scenario.verifier == VerifierKind::kWitness
             ? std::min(total_rate / 2, total_rate - std::ranges::max(domain_rates))
             : total_rate;
}

}  // namespace privacy_relay::simulation
