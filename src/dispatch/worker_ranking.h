#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "dispatch/worker_link.h"
#include "protocol/pool_parameters.h"

namespace privacy_relay::dispatch {

// Copies of a link's hashes, so that ranking reads contiguous memory.
struct AffinityCandidate {
  std::uint64_t name_hash;
  std::uint64_t failure_domain_hash;
  WorkerLink* link;
};

using WorkerRanking = absl::InlinedVector<WorkerLink*, kAffinitySetSize>;

// Selects up to `count` workers for a creator by rendezvous hashing, spread over failure domains.
[[nodiscard]] WorkerRanking rank_workers(CreatorId creator, std::span<const AffinityCandidate> candidates,
                                         std::size_t count);

}  // namespace privacy_relay::dispatch
