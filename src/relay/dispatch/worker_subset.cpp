#include "relay/dispatch/worker_subset.h"

#include <algorithm>
#include <cmath>

namespace privacy_relay::dispatch {
namespace {

// Long enough that frames which a stall has only delayed add little to the load.
constexpr Duration kLoadTimeConstant = 2s;
constexpr Duration kPeakHalfLife = 60s;
// Members for each worker that the relay alone would keep busy.
constexpr double kMinMembersPerBusyWorker = 2;
constexpr double kMaxMembersPerBusyWorker = 4;
// More subsets for each worker add connections, canaries and face loads, but no capacity.
constexpr double kSubsetsPerWorker = 3;
constexpr std::size_t kMinConnectionLimit = 120;

}  // namespace

bool SubsetSize::record_load(Duration elapsed, const Load& load) {
  const double seconds = to_seconds(elapsed);
  const double time_constant = to_seconds(kLoadTimeConstant);
  const double decay = std::exp2(-seconds / to_seconds(kPeakHalfLife));
  // Congestion lengthens the round trip, and more connections would worsen it. So a rise counts only slowly.
  service_seconds_ =
      service_seconds_ > 0 ? std::min(load.service_seconds, service_seconds_ / decay) : load.service_seconds;
  busy_worker_count_ = (busy_worker_count_ * time_constant + load.frames_per_slot * service_seconds_) /
                       (time_constant + seconds);
  peak_busy_worker_count_ = std::max(busy_worker_count_, peak_busy_worker_count_ * decay);
  const double preferred_count = std::clamp(kSubsetsPerWorker * load.workers_per_relay,
                                            kMinMembersPerBusyWorker * peak_busy_worker_count_,
                                            kMaxMembersPerBusyWorker * peak_busy_worker_count_);
  const std::size_t count = std::max(kMinMemberCount, static_cast<std::size_t>(preferred_count));
  // Each change moves faces, so the subset shrinks only by a quarter or more, or to its minimum.
  if (count == member_count_ ||
      (count < member_count_ && 4 * count > 3 * member_count_ && count > kMinMemberCount)) {
    return false;
  }
  member_count_ = count;
  return true;
}

std::size_t SubsetSize::get_connection_limit() const {
  return std::max(kMinConnectionLimit, member_count_ * 4 / 3);
}

void select_subset(const WorkerDirectory& directory, const SubsetSize& size,
                   const std::function<bool(const WorkerDirectory::Candidate&)>& add_member) {
  const std::size_t member_count = size.get_member_count();
  std::size_t offered_count = 0;
  std::size_t working_count = 0;
  absl::flat_hash_map<std::uint64_t, double> domain_counts;
  std::vector<const WorkerDirectory::Candidate*> deferred_candidates;
  for (const WorkerDirectory::Candidate& candidate : directory.get_candidates()) {
    // A relay takes the workers that rank it first even without load, so that each worker gets canaries.
    if (working_count >= (candidate.rank == 0 ? size.get_connection_limit() : member_count)) {
      return;
    }
    // A domain gets its share of the subset and one more, and never all of it. Replacements have no such
    // limit, because the other domains may have failed.
    const std::uint64_t domain = candidate.worker->domain_hash;
    const auto subset_size = static_cast<double>(member_count);
    const double domain_limit =
        std::min(directory.get_domain_share(domain) * subset_size + 1, subset_size - 2);
    if (candidate.rank > 0 && offered_count < member_count && domain_counts[domain] >= domain_limit) {
      deferred_candidates.push_back(&candidate);
      continue;
    }
    ++domain_counts[domain];
    ++offered_count;
    working_count += add_member(candidate) ? 1 : 0;
  }
  for (const WorkerDirectory::Candidate* candidate : deferred_candidates) {
    if (working_count < member_count) {
      working_count += add_member(*candidate) ? 1 : 0;
    }
  }
}

}  // namespace privacy_relay::dispatch
