#include "dispatch/worker_ranking.h"

#include <algorithm>

#include "base/mix_bits.h"

namespace privacy_relay::dispatch {
namespace {

// The spread over failure domains is chosen from this many times as many of the best workers by hash.
constexpr std::size_t kShortlistFactor = 3;

std::size_t count_in_domain(const WorkerRanking& ranking, std::uint64_t failure_domain_hash) {
  return std::count_if(ranking.begin(), ranking.end(), [&](const WorkerLink* link) {
    return link->get_source().failure_domain_hash == failure_domain_hash;
  });
}

}  // namespace

WorkerRanking rank_workers(CreatorId creator, std::span<const AffinityCandidate> candidates,
                           std::size_t count) {
  const std::uint64_t creator_hash = mix_bits(to_integer(creator));
  const auto get_score = [&](const AffinityCandidate& candidate) {
    return mix_bits(creator_hash ^ candidate.name_hash);
  };
  const auto is_better = [&](const AffinityCandidate& left, const AffinityCandidate& right) {
    return get_score(left) > get_score(right);
  };
  absl::InlinedVector<AffinityCandidate, kShortlistFactor * kAffinitySetSize> shortlist(kShortlistFactor *
                                                                                        count);
  auto* const shortlist_end = std::partial_sort_copy(candidates.begin(), candidates.end(), shortlist.begin(),
                                                     shortlist.end(), is_better);
  WorkerRanking ranking;
  for (std::size_t domain_limit = 1; domain_limit <= count; ++domain_limit) {
    for (auto* entry = shortlist.begin(); entry != shortlist_end && ranking.size() < count; ++entry) {
      if (entry->link != nullptr && count_in_domain(ranking, entry->failure_domain_hash) < domain_limit) {
        ranking.push_back(std::exchange(entry->link, nullptr));
      }
    }
  }
  // Witness needs a second domain even if one domain holds nearly all workers.
  if (count_in_domain(ranking, shortlist[0].failure_domain_hash) == count) {
    const AffinityCandidate* best = nullptr;
    for (const AffinityCandidate& candidate : candidates) {
      if (candidate.failure_domain_hash != shortlist[0].failure_domain_hash &&
          (best == nullptr || is_better(candidate, *best))) {
        best = &candidate;
      }
    }
    if (best != nullptr) {
      ranking.back() = best->link;
    }
  }
  return ranking;
}

}  // namespace privacy_relay::dispatch
