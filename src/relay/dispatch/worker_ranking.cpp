#include "relay/dispatch/worker_ranking.h"

#include <algorithm>
#include <vector>

#include "foundation/base/mix_bits.h"

namespace privacy_relay::dispatch {
namespace {

// The spread over failure domains is chosen from this many times as many of the best workers by hash.
constexpr std::size_t kShortlistFactor = 3;
// A worker with this multiple of every ranked worker's slots is added to a ranking.
constexpr double kLargeWorkerRatio = 2;

std::size_t count_in_domain(const WorkerRanking& ranking, std::uint64_t failure_domain_hash) {
  return std::count_if(ranking.begin(), ranking.end(), [&](const WorkerLink* link) {
    return link->get_source().failure_domain_hash == failure_domain_hash;
  });
}

WitnessPairFinder find_pair(const WorkerRanking& ranking) {
  WitnessPairFinder finder;
  for (WorkerLink* link : ranking) {
    finder.add_worker(*link);
  }
  return finder;
}

// Replaces the last workers of `ranking`.
void include_pair(WorkerRanking& ranking, const std::array<WorkerLink*, 2>& pair) {
  for (WorkerLink* link : pair) {
    if (std::ranges::count(ranking, link) == 0) {
      *std::find_if(ranking.rbegin(), ranking.rend(),
                    [&](const WorkerLink* other) { return std::ranges::count(pair, other) == 0; }) = link;
    }
  }
}

// Admission counts the slots of large workers, so every stream must be able to use one. It displaces no small
// worker, which may be the faster one.
void add_large_worker(WorkerRanking& ranking, std::span<const AffinityCandidate> candidates,
                      const auto& is_better) {
  double max_slot_count = 0;
  for (const WorkerLink* link : ranking) {
    max_slot_count = std::max(max_slot_count, link->get_slot_count());
  }
  const AffinityCandidate* best = nullptr;
  for (const AffinityCandidate& candidate : candidates) {
    if (candidate.slot_count >= kLargeWorkerRatio * max_slot_count &&
        (best == nullptr || is_better(candidate, *best))) {
      best = &candidate;
    }
  }
  if (best != nullptr) {
    ranking.insert(ranking.begin(), best->link);
  }
}

}  // namespace

void WitnessPairFinder::add_worker(WorkerLink& link) {
  if (has_pair()) {
    return;
  }
  const auto* const first = std::ranges::find_if(first_workers_, [&](const WorkerLink* other) {
    return &other->get_verifier() == &link.get_verifier();
  });
  if (first == first_workers_.end()) {
    first_workers_.push_back(&link);
  } else if ((*first)->get_source().failure_domain_hash != link.get_source().failure_domain_hash) {
    pair_ = {*first, &link};
  }
}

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
  // One domain may hold nearly all workers, and during an upgrade each domain may contribute another version.
  WitnessPairFinder finder = find_pair(ranking);
  const auto is_in_other_domain = [&](const AffinityCandidate& candidate) {
    return candidate.failure_domain_hash != shortlist[0].failure_domain_hash;
  };
  if (!finder.has_pair() && std::ranges::any_of(candidates, is_in_other_domain)) {
    std::vector<AffinityCandidate> others(candidates.begin(), candidates.end());
    std::ranges::sort(others, is_better);
    for (const AffinityCandidate& candidate : others) {
      finder.add_worker(*candidate.link);
    }
    if (finder.has_pair()) {
      include_pair(ranking, finder.get_pair());
    }
  }
  add_large_worker(ranking, candidates, is_better);
  return ranking;
}

}  // namespace privacy_relay::dispatch
