#include "relay/dispatch/worker_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "relay/dispatch/domain_balance.h"

namespace privacy_relay::dispatch {
namespace {

using State = WorkerHealth::State;

// A mutual TLS handshake costs about 1 ms of the event loop.
constexpr std::size_t kConnectsPerMaintenance = 3;
constexpr Duration kEvictionDuration = 10s;
// SubsetSize remembers the lowest service time, which must not be that of a few lucky results.
constexpr double kMinServiceSampleCount = 256;

bool has_failed(const WorkerPool::Member& member) {
  return member.state == State::kUnavailable || member.state == State::kQuarantined;
}

// Extrapolates from the workers that the selection has offered to the whole directory.
class PoolSample {
 public:
  void add_worker(const wire::WorkerHello& hello, State state) {
    offered_.worker_count += 1;
    offered_.slot_count += hello.slot_count();
    tested_count_ += state == State::kNew ? 0 : 1;
    healthy_.worker_count += state == State::kHealthy ? 1 : 0;
    healthy_.slot_count += state == State::kHealthy ? hello.slot_count() : 0;
  }

  [[nodiscard]] PoolSize estimate_size(const WorkerDirectory& directory) const {
    const double fraction = healthy_.worker_count / std::max(tested_count_, 1.0);
    const auto scale = [&](std::uint64_t count) {
      return static_cast<std::uint32_t>(std::llround(fraction * static_cast<double>(count)));
    };
    return {healthy_.worker_count + scale(directory.get_candidates().size() - offered_.worker_count),
            healthy_.slot_count + scale(directory.get_slot_count() - offered_.slot_count),
            directory.get_candidates().size() == offered_.worker_count};
  }

 private:
  PoolSize offered_;
  PoolSize healthy_;
  double tested_count_ = 0;
};

}  // namespace

WorkerPool::WorkerPool(Runtime& runtime, const WorkerDirectory& directory,
                       std::vector<std::unique_ptr<verify::Verifier>> verifiers,
                       WorkerLink::Delegate& delegate, const Metrics& metrics)
    : directory_(directory),
      verifiers_(std::move(verifiers)),
      quorum_size_(verifiers_.at(0)->get_demand({}).result_count),
      series_(metrics),
      link_context_{
          runtime, delegate, averages_,
          metrics.add_counter("worker_suspensions_total",
                              "Times that a late or wrong frame blocked a worker until a canary passed.")},
      connection_gauge_(metrics.add_gauge("worker_connections", "Open connections to workers.")),
      healthy_gauge_(metrics.add_gauge("healthy_workers", "Healthy workers in this relay's subset.")) {}

WorkerLink* WorkerPool::find_link(std::uint64_t worker_incarnation) const {
  const auto member = members_.find(worker_incarnation);
  return member == members_.end() ? nullptr : member->second.link.get();
}

bool WorkerPool::can_verify_frame(ByteView input) const {
  return std::ranges::all_of(verifiers_,
                             [&](const auto& verifier) { return verifier->can_verify_frame(input); });
}

void WorkerPool::set_excluded_workers(std::set<std::string> worker_names) {
  excluded_names_ = std::move(worker_names);
  close_links([&](const Member& member) { return excluded_names_.contains(member.link->get_name()); });
  update_affinity_candidates();
  selected_directory_version_.reset();
}

void WorkerPool::run_maintenance(Duration elapsed) {
  const TimePoint now = link_context_.runtime.now();
  bool has_changed = selected_directory_version_ != directory_.get_version() || now >= next_retry_time_;
  std::uint32_t healthy_count = 0;
  SubsetSize::Load load{.service_seconds = averages_.service_sample_count >= kMinServiceSampleCount
                                               ? averages_.service_seconds
                                               : 0,
                        .workers_per_relay = directory_.get_workers_per_relay()};
  usable_count_ = 0;
  WitnessPairFinder usable_pairs;
  for (auto& [incarnation, member] : members_) {
    has_changed |= refresh_state(member, now);
    if (member.link->get_health().is_usable(now)) {
      ++usable_count_;
      usable_pairs.add_worker(*member.link);
    }
    healthy_count += member.state == State::kHealthy ? 1 : 0;
    load.frames_per_slot += member.link->take_frame_count() / member.link->get_slot_count();
  }
  has_usable_quorum_ = quorum_size_ > 1 ? usable_pairs.has_pair() : usable_count_ > 0;
  outage_time_ = usable_count_ == 0 ? now : outage_time_;
  healthy_gauge_.Set(healthy_count);
  if (subset_size_.record_load(elapsed, load) || has_changed) {
    select_members(now);
  }
  close_links([](const Member& member) { return !member.is_selected && !member.link->has_creators(); });
  maintain_connections(now);
  series_.remove_unused_series(now, [this](const std::string& name, std::uint64_t incarnation) {
    return directory_.is_candidate(incarnation) ||
           std::ranges::any_of(members_,
                               [&](const auto& entry) { return entry.second.link->get_name() == name; }) ||
           std::ranges::any_of(closed_links_, [&](const auto& link) { return link->get_name() == name; });
  });
}

void WorkerPool::fill_report(wire::PoolReport& report) {
  std::vector<WorkerMeter*> workers;
  for (const auto& [incarnation, member] : members_) {
    if (member.link->is_healthy()) {
      workers.push_back(&member.link->get_meter());
    } else {
      member.link->get_meter() = WorkerMeter(member.link->get_slot_count());
    }
  }
  meter_.fill_report(link_context_.runtime.now(), workers, report);
  dispatches_per_frame_ = std::max(report.quorum_size(), quorum_size_);
  std::uint32_t predicted_size = 0;
  for (const auto& verifier : verifiers_) {
    predicted_size = std::max(predicted_size, verifier->predict_raised_quorum_size());
  }
  // Only results end a prediction, so that of an idle relay would refuse streams for ever.
  const bool has_prediction = predicted_size > 0 && meter_.has_recent_frame();
  report.set_predicted_quorum_size(has_prediction ? meter_.count_dispatches(predicted_size) : 0);
  report.set_face_load_seconds(to_seconds(get_cold_load_latency()));
  report.set_unpaired_fraction(quorum_size_ > 1 ? compute_unpaired_fraction() : 0);
}

double WorkerPool::compute_usable_fraction() const {
  const TimePoint now = link_context_.runtime.now();
  double healthy_slot_count = 0;
  double usable_slot_count = 0;
  for (const auto& [incarnation, member] : members_) {
    const double slot_count = member.state == State::kHealthy ? member.link->get_slot_count() : 0;
    healthy_slot_count += slot_count;
    usable_slot_count += member.link->accepts_frames(now) ? slot_count : 0;
  }
  return usable_slot_count / std::max(healthy_slot_count, 1.0);
}

double WorkerPool::compute_capacity() const {
  if (is_in_outage(link_context_.runtime.now())) {
    return 0;
  }
  return (quorum_size_ > 1 ? 1 - compute_unpaired_fraction() : 1) * pool_size_.slot_count /
         std::max<double>(meter_.get_mean_dispatch_count(), quorum_size_);
}

double WorkerPool::get_worker_seconds_per_frame() const {
  return dispatches_per_frame_ * std::min(averages_.service_seconds, to_seconds(kFrameDeadline)) *
         pool_size_.worker_count / std::max(pool_size_.slot_count, 1U);
}

// The members of each domain stand for that domain's share of the directory.
double WorkerPool::compute_unpaired_fraction() const {
  DomainBalance balance;
  for (const auto& [incarnation, member] : members_) {
    const std::uint64_t domain = member.link->get_source().failure_domain_hash;
    const auto sampled_count = sampled_counts_.find(domain);
    if (member.is_selected && member.state == State::kHealthy && sampled_count != sampled_counts_.end()) {
      const WorkerMeter& meter = member.link->get_meter();
      const double slot_seconds =
          meter.is_measured() ? meter.get_service_seconds() : averages_.service_seconds;
      balance.add_rate({to_integer(member.link->get_verifier().get_transform_version()), domain},
                       meter.get_slot_count() / std::max(slot_seconds, WorkerMeter::kMinSlotSeconds) *
                           directory_.get_domain_share(domain) / sampled_count->second);
    }
  }
  double known_fraction = 0;
  for (const auto& [domain, count] : sampled_counts_) {
    known_fraction += directory_.get_domain_share(domain);
  }
  return balance.compute_unpaired_fraction(known_fraction);
}

// Returns true if the member's state has changed.
bool WorkerPool::refresh_state(Member& member, TimePoint now) {
  WorkerLink& link = *member.link;
  link.check_handshake(now);
  const State state = link.get_health().get_state();
  if (std::exchange(member.state, state) == state) {
    return false;
  }
  if (state == State::kHealthy) {
    link.start_ramp(now);
  } else if (state == State::kQuarantined) {
    member.quarantine_counter->Increment();
    spdlog::info("quarantined worker {}: {}", link.get_name(),
                 wire::QuarantineCause_Name(link.get_health().get_quarantine_cause()));
  }
  return true;
}

void WorkerPool::select_members(TimePoint now) {
  selected_directory_version_ = directory_.get_version();
  absl::erase_if(retry_times_, [&](const auto& entry) { return entry.second <= now; });
  for (auto& [incarnation, member] : members_) {
    member.is_selected = false;
  }
  PoolSample sample;
  sampled_counts_.clear();
  std::size_t selected_count = 0;
  std::vector<std::uint64_t> failed_workers;  // Most preferred first.
  select_subset(directory_, subset_size_, [&](const WorkerDirectory::Candidate& candidate) {
    const wire::WorkerHello& hello = candidate.worker->hello;
    Member* member = find_or_add_member(hello);
    const State state = member == nullptr ? State::kUnavailable : member->state;
    // A worker that is new only to this subset stays extrapolated, so that a change of members sheds no
    // stream.
    if (state != State::kNew || now - candidate.worker->first_listing_time < WorkerHealth::kPassValidity) {
      sample.add_worker(hello, state);
      ++sampled_counts_[candidate.worker->domain_hash];
    }
    if (member == nullptr) {
      return false;
    }
    ++selected_count;
    member->is_selected = true;
    member->is_verdict_recipient = candidate.rank < directory_.get_recipient_count();
    if (has_failed(*member)) {
      failed_workers.push_back(hello.incarnation());
    }
    return !has_failed(*member);
  });
  pool_size_ = sample.estimate_size(directory_);

  const std::size_t limit = subset_size_.get_connection_limit();
  for (; selected_count > limit && !failed_workers.empty(); --selected_count, failed_workers.pop_back()) {
    members_.at(failed_workers.back()).is_selected = false;
    retry_times_[failed_workers.back()] = now + kEvictionDuration;
  }
  next_retry_time_ = TimePoint::max();
  for (const auto& [incarnation, retry_time] : retry_times_) {
    next_retry_time_ = std::min(next_retry_time_, retry_time);
  }
  const bool is_over_limit = members_.size() > limit;
  close_links([&](const Member& member) {
    return !member.is_selected && (is_over_limit || has_failed(member) ||
                                   !directory_.is_candidate(member.link->get_source().worker_incarnation));
  });
  update_affinity_candidates();
}

// Returns null if this relay may not use the worker.
WorkerPool::Member* WorkerPool::find_or_add_member(const wire::WorkerHello& hello) {
  if (const auto member = members_.find(hello.incarnation()); member != members_.end()) {
    member->second.link->get_meter().set_slot_count(std::max(1U, hello.slot_count()));
    return &member->second;
  }
  if (excluded_names_.contains(hello.name()) || retry_times_.contains(hello.incarnation())) {
    return nullptr;
  }
  const auto verifier = std::ranges::find_if(verifiers_, [&](const auto& candidate) {
    return to_integer(candidate->get_transform_version()) == hello.transform_version();
  });
  if (verifier == verifiers_.end()) {
    spdlog::warn("worker {} is not used: transform version {:#x} is not in `transforms`", hello.name(),
                 hello.transform_version());
    retry_times_[hello.incarnation()] = TimePoint::max();
    return nullptr;
  }
  const WorkerSeries::Entry& series = series_.add_worker(link_context_.runtime.now(), hello);
  return &(members_[hello.incarnation()] = {
               std::make_unique<WorkerLink>(link_context_, hello, **verifier, *series.frame_counter),
               series.quarantine_counter});
}

void WorkerPool::close_links(const std::function<bool(const Member&)>& should_close) {
  for (auto entry = members_.begin(); entry != members_.end();) {
    if (should_close(entry->second)) {
      entry->second.link->close();
      entry->second.link->take_frame_count();
      closed_links_.push_back(std::move(entry->second.link));
      entry = members_.erase(entry);
    } else {
      ++entry;
    }
  }
}

// New members are included. Otherwise, after the loss of a whole subset, every creator would load its face on
// the first replacement that passes a canary.
void WorkerPool::update_affinity_candidates() {
  ++eligibility_version_;
  affinity_candidates_.clear();
  for (const auto& [incarnation, member] : members_) {
    if (member.is_selected && !has_failed(member)) {
      affinity_candidates_.push_back({member.link->get_name_hash(),
                                      member.link->get_source().failure_domain_hash,
                                      member.link->get_slot_count(), member.link.get()});
    }
  }
}

void WorkerPool::maintain_connections(TimePoint now) {
  std::size_t connection_count = 0;
  std::erase_if(closed_links_, [&](const std::unique_ptr<WorkerLink>& link) {
    if (link->get_pending_count() == 0) {
      link->disconnect();
    }
    connection_count += link->has_connection() ? 1 : 0;
    return link->get_pending_count() == 0 && !link->has_creators();
  });
  connection_count +=
      std::ranges::count_if(members_, [](const auto& entry) { return entry.second.link->has_connection(); });
  const std::size_t limit =
      std::min(connection_count + kConnectsPerMaintenance, subset_size_.get_connection_limit());
  for (const auto& [incarnation, member] : members_) {
    connection_count += connection_count < limit && member.link->connect_if_due(now) ? 1 : 0;
  }
  connection_gauge_.Set(static_cast<double>(connection_count));
}

}  // namespace privacy_relay::dispatch
