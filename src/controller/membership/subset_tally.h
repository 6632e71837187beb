#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "protocol/health.pb.h"

namespace privacy_relay::controller {

// Calls `visit` with the incarnation of each worker of `subset`.
template <typename Visitor>
void visit_workers(const wire::SubsetState& subset, const Visitor& visit) {
  std::ranges::for_each(subset.healthy_workers(), visit);
  std::ranges::for_each(subset.probation_workers(), visit);
  std::ranges::for_each(subset.quarantined_workers(), visit, &wire::QuarantinedWorker::incarnation);
}

// Counts the relays that use each worker, and those that have quarantined it.
class SubsetTally {
 public:
  struct Counts {
    int healthy_count = 0;
    int quarantined_count = 0;
    wire::QuarantineCause cause = wire::CAUSE_UNSPECIFIED;  // As last reported.

    [[nodiscard]] wire::WorkerState get_state() const {
      return healthy_count > 0       ? wire::WORKER_HEALTHY
             : quarantined_count > 0 ? wire::WORKER_QUARANTINED
                                     : wire::WORKER_PROBATION;
    }
  };

  void replace_subset(const wire::SubsetState& previous, const wire::SubsetState& current) {
    add_subset(previous, -1);
    add_subset(current, 1);
    visit_workers(previous, [&](std::uint64_t incarnation) {
      if (get_counts(incarnation).get_state() == wire::WORKER_PROBATION) {
        counts_.erase(incarnation);
      }
    });
  }

  [[nodiscard]] Counts get_counts(std::uint64_t worker_incarnation) const {
    const auto counts = counts_.find(worker_incarnation);
    return counts == counts_.end() ? Counts{} : counts->second;
  }

 private:
  void add_subset(const wire::SubsetState& subset, int weight) {
    for (const std::uint64_t incarnation : subset.healthy_workers()) {
      counts_[incarnation].healthy_count += weight;
    }
    for (const wire::QuarantinedWorker& worker : subset.quarantined_workers()) {
      Counts& counts = counts_[worker.incarnation()];
      counts.quarantined_count += weight;
      counts.cause = worker.cause();
    }
  }

  absl::flat_hash_map<std::uint64_t, Counts> counts_;
};

}  // namespace privacy_relay::controller
