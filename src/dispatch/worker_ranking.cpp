#include "dispatch/worker_ranking.h"

#include <algorithm>
#include <cmath>
#include <vector>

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
  // A worker ranks first in proportion to its slots. For equal slot counts, this is the order of the scores.
  const auto get_weighted_score = [&](const AffinityCandidate& candidate) {
    return std::log(std::ldexp(static_cast<double>(get_score(candidate)), -64)) / candidate.slot_count;
  };
  const auto is_better = [&](const AffinityCandidate& left, const AffinityCandidate& right) {
    return left.slot_count == right.slot_count ? get_score(left) > get_score(right)
                                               : get_weighted_score(left) > get_weighted_score(right);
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
  return ranking;
}

}  // namespace privacy_relay::dispatch
