#include "dispatch/worker_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/mix_bits.h"

namespace privacy_relay {
namespace {

// A mutual TLS handshake costs about 1 ms of the event loop.
constexpr std::size_t kConnectsPerMaintenance = 3;
constexpr Duration kMinConnectBackoff = 50ms;
constexpr std::uint32_t kMaxBackoffDoublings = 4;
constexpr Duration kSweepPeriod = 500ms;
constexpr Duration kRampDuration = 1s;

constexpr double kMinConcurrentLoads = 4;
constexpr double kConcurrentLoadsPerStream = 0.02;
constexpr double kMinLoadSeconds = 0.002;

// The best workers by hash, from which the spread over failure domains is chosen.
constexpr std::size_t kShortlistSize = 3 * kAffinitySetSize;

std::size_t count_in_domain(const WorkerPool::Ranking& ranking, std::uint64_t failure_domain_hash) {
  return std::count_if(ranking.begin(), ranking.end(), [&](const WorkerLink* link) {
    return link->get_source().failure_domain_hash == failure_domain_hash;
  });
}

}  // namespace

WorkerPool::WorkerPool(Runtime& runtime, std::vector<std::unique_ptr<Verifier>> verifiers,
                       WorkerLink::Delegate& delegate)
    : runtime_(runtime),
      verifiers_(std::move(verifiers)),
      delegate_(delegate),
      quorum_size_(verifiers_.at(0)->get_demand({}).result_count),
      next_sweep_time_(runtime.now()) {}

WorkerLink* WorkerPool::apply_status(const wire::WorkerHello& worker, const PoolVerdict& status) {
  WorkerLink* link = find_link(worker.incarnation());
  if (link == nullptr) {
    const auto verifier = std::find_if(verifiers_.begin(), verifiers_.end(), [&](const auto& candidate) {
      return to_integer(candidate->get_transform_version()) == worker.transform_version();
    });
    if (verifier == verifiers_.end()) {
      spdlog::warn("worker {} is not used: transform version {:#x} is not in `transforms`", worker.name(),
                   worker.transform_version());
      return nullptr;
    }
    auto& owner = links_[worker.incarnation()];
    owner = std::make_unique<WorkerLink>(runtime_, worker, **verifier, delegate_);
    link = owner.get();
  }
  if (status.is_healthy && !link->status.is_healthy) {
    link->ramp_end_time = runtime_.now() + kRampDuration;
    link->load = {};
    link->is_draining = false;
  }
  const int change = static_cast<int>(status.is_healthy) - static_cast<int>(link->status.is_healthy);
  size_.worker_count += change;
  size_.slot_count += change * static_cast<int>(link->get_slot_count());
  link->status = status;
  update_eligibility(*link);
  return link;
}

WorkerLink* WorkerPool::find_link(std::uint64_t worker_incarnation) const {
  const auto link = links_.find(worker_incarnation);
  return link == links_.end() ? nullptr : link->second.get();
}

void WorkerPool::update_eligibility(WorkerLink& link) {
  const bool is_eligible =
      link.status.is_healthy && link.connect_failure_count == 0 && !link.is_long_suspect && !link.is_draining;
  if (std::exchange(link.is_eligible, is_eligible) != is_eligible) {
    ++eligibility_version_;
  }
}

WorkerPool::Ranking WorkerPool::rank_workers(CreatorId creator) {
  if (std::exchange(candidates_version_, eligibility_version_) != eligibility_version_) {
    candidates_.clear();
    for (const auto& [incarnation, link] : links_) {
      if (link->is_eligible) {
        candidates_.push_back({link->get_name_hash(), link->get_source().failure_domain_hash, link.get()});
      }
    }
  }
  const std::uint64_t creator_hash = mix_bits(to_integer(creator));
  const auto get_score = [&](const Candidate& candidate) {
    return mix_bits(creator_hash ^ candidate.name_hash);
  };
  const auto is_better = [&](const Candidate& left, const Candidate& right) {
    return get_score(left) > get_score(right);
  };
  std::array<Candidate, kShortlistSize> shortlist{};
  auto* const shortlist_end = std::partial_sort_copy(candidates_.begin(), candidates_.end(),
                                                     shortlist.begin(), shortlist.end(), is_better);
  Ranking ranking;
  for (std::size_t domain_limit = 1; domain_limit <= kAffinitySetSize; ++domain_limit) {
    for (auto* entry = shortlist.begin(); entry != shortlist_end && ranking.size() < kAffinitySetSize;
         ++entry) {
      if (entry->link != nullptr && count_in_domain(ranking, entry->failure_domain_hash) < domain_limit) {
        ranking.push_back(std::exchange(entry->link, nullptr));
      }
    }
  }
  // Witness needs a second domain even if one domain holds nearly all workers.
  if (count_in_domain(ranking, shortlist[0].failure_domain_hash) == kAffinitySetSize) {
    const Candidate* best = nullptr;
    for (const Candidate& candidate : candidates_) {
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

void WorkerPool::request_connection(WorkerLink& link, bool is_urgent) {
  if (link.has_connection() || !link.status.is_member || runtime_.now() < link.next_connect_time) {
    return;
  }
  if (is_urgent) {
    link.connect();
  } else if (!std::exchange(link.is_connect_queued, true)) {
    connect_queue_.push_back(link.get_source().worker_incarnation);
  }
}

void WorkerPool::record_link_ready(WorkerLink& link) {
  link.connect_failure_count = 0;
  update_eligibility(link);
}

void WorkerPool::record_link_failure(WorkerLink& link) {
  const std::uint32_t doublings = std::min(link.connect_failure_count++, kMaxBackoffDoublings);
  link.next_connect_time = runtime_.now() + kMinConnectBackoff * (1U << doublings);
  update_eligibility(link);
}

void WorkerPool::record_face_load(Duration latency) {
  // A load that another relay has already paid for returns at once, so the cold estimate falls slowly.
  const double seconds = to_seconds(std::min(latency, kFrameDeadline));
  mean_load_seconds_ += (seconds - mean_load_seconds_) / 16;
  cold_load_seconds_ += (seconds - cold_load_seconds_) / (seconds > cold_load_seconds_ ? 8 : 64);
}

bool WorkerPool::try_acquire_load_token() {
  if (load_tokens_ < 1) {
    return false;
  }
  load_tokens_ -= 1;
  return true;
}

bool WorkerPool::have_most_workers_answered_since(TimePoint time) const {
  std::size_t answered_count = 0;
  std::size_t silent_count = 0;
  for (const auto& [incarnation, link] : links_) {
    if (link->has_answered_since(time)) {
      ++answered_count;
    } else if (link->is_silent_since(time) && link->status.is_healthy && !link->is_suspect) {
      ++silent_count;
    }
  }
  return answered_count > 0 && answered_count >= silent_count;
}

void WorkerPool::run_maintenance(Duration elapsed, std::size_t stream_count) {
  // By Little's law this rate keeps `concurrency` loads running, without depending on their responses.
  const double concurrency =
      std::max(kMinConcurrentLoads, kConcurrentLoadsPerStream * static_cast<double>(stream_count));
  const double refill = concurrency * to_seconds(elapsed) / std::max(mean_load_seconds_, kMinLoadSeconds);
  load_tokens_ = std::min(load_tokens_ + refill, 4 * concurrency);

  for (std::size_t count = 0; count < kConnectsPerMaintenance && !connect_queue_.empty(); ++count) {
    if (WorkerLink* link = find_link(connect_queue_.front())) {
      link->is_connect_queued = false;
      request_connection(*link, true);
    }
    connect_queue_.pop_front();
  }
  if (runtime_.now() >= next_sweep_time_) {
    next_sweep_time_ = runtime_.now() + kSweepPeriod;
    sweep_links();
  }
}

// Closes idle connections, retries failed ones, removes departed workers and updates the counts.
void WorkerPool::sweep_links() {
  connection_count_ = reachable_count_ = suspect_count_ = 0;
  for (auto entry = links_.begin(); entry != links_.end();) {
    WorkerLink& link = *entry->second;
    const bool is_idle = !link.has_face_users() && link.pending_count == 0;
    if (is_idle && !link.status.is_member) {
      entry = links_.erase(entry);
      continue;
    }
    ++entry;
    const bool is_unreachable = link.status.is_healthy && link.connect_failure_count > 0;
    if (is_unreachable) {
      request_connection(link, false);
    } else if (std::exchange(link.was_idle, is_idle) && is_idle) {
      link.disconnect();
    }
    connection_count_ += link.is_ready() ? 1 : 0;
    if (is_unreachable || (link.status.is_healthy && link.is_long_suspect)) {
      ++suspect_count_;
    } else if (link.status.is_healthy && link.is_ready()) {
      ++reachable_count_;
    }
  }
}

void WorkerPool::fill_worker_counts(wire::HealthReport& report) const {
  report.set_reachable_worker_count(reachable_count_);
  report.set_suspect_worker_count(suspect_count_);
}

}  // namespace privacy_relay
