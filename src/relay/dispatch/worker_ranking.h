#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <span>

#include "protocol/pool_parameters.h"
#include "relay/dispatch/worker_link.h"

namespace privacy_relay::dispatch {

// Copies of a link's properties, so that ranking reads contiguous memory.
struct AffinityCandidate {
  std::uint64_t name_hash;
  std::uint64_t failure_domain_hash;
  double slot_count;
  WorkerLink* link;
};

using WorkerRanking = absl::InlinedVector<WorkerLink*, kAffinitySetSize>;

// Finds the first two workers that can confirm each other's results: they have one transform version and
// different failure domains.
class WitnessPairFinder {
 public:
  void add_worker(WorkerLink& link);
  [[nodiscard]] bool has_pair() const { return pair_[0] != nullptr; }
  [[nodiscard]] const std::array<WorkerLink*, 2>& get_pair() const { return pair_; }

 private:
  absl::InlinedVector<WorkerLink*, 2> first_workers_;  // Of each transform version.
  std::array<WorkerLink*, 2> pair_{};
};

// Selects up to `count` workers for a creator by rendezvous hashing, weighted by slots and spread over
// failure domains. They include a pair that can confirm each other's results, if `candidates` does.
[[nodiscard]] WorkerRanking rank_workers(CreatorId creator, std::span<const AffinityCandidate> candidates,
                                         std::size_t count);

}  // namespace privacy_relay::dispatch
