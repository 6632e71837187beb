#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <set>
#include <vector>

#include "relay/dispatch/face_load_pacer.h"
#include "relay/dispatch/pool_meter.h"
#include "relay/dispatch/worker_ranking.h"
#include "relay/dispatch/worker_series.h"
#include "relay/dispatch/worker_subset.h"

namespace privacy_relay::dispatch {

// A relay's links to its subset of the workers. No periodic work depends on the size of the directory.
class WorkerPool {
 public:
  struct Member {
    std::unique_ptr<WorkerLink> link;
    prometheus::Counter* quarantine_counter = nullptr;
    WorkerHealth::State state = WorkerHealth::State::kNew;  // At the last maintenance.
    bool is_selected = true;           // Otherwise it stays only while affinity sets hold faces on it.
    bool is_verdict_recipient = true;  // Whether this relay is one for the worker.
  };
  using Members = absl::btree_map<std::uint64_t, Member>;  // By worker incarnation.

  WorkerPool(Runtime& runtime, const WorkerDirectory& directory,
             std::vector<std::unique_ptr<verify::Verifier>> verifiers, WorkerLink::Delegate& delegate,
             const Metrics& metrics);

  [[nodiscard]] const Members& get_members() const { return members_; }
  // Returns null unless the worker is a member.
  [[nodiscard]] WorkerLink* find_link(std::uint64_t worker_incarnation) const;
  void set_excluded_workers(std::set<std::string> worker_names);
  void run_maintenance(Duration elapsed);
  // Sets every field except those of get_pool_size().
  void fill_report(wire::PoolReport& report);

  // Changes whenever get_affinity_candidates() does.
  [[nodiscard]] std::uint64_t get_eligibility_version() const { return eligibility_version_; }
  [[nodiscard]] std::span<const AffinityCandidate> get_affinity_candidates() const {
    return affinity_candidates_;
  }
  // The members that passed a recent canary, at the last maintenance.
  [[nodiscard]] std::uint32_t get_usable_count() const { return usable_count_; }
  // True if some of those can verify a frame together.
  [[nodiscard]] bool has_usable_quorum() const { return has_usable_quorum_; }
  // True while no member is usable, and until the others have had time to follow the first that returns.
  [[nodiscard]] bool is_in_outage(TimePoint now) const {
    return now < outage_time_ + 3 * WorkerHealth::kCanaryTimeout;  // A quarantine ends with three canaries.
  }
  // The healthy members, plus the workers outside the subset at the members' rate of health.
  [[nodiscard]] PoolSize get_pool_size() const { return pool_size_; }

  // See PoolLoad.
  [[nodiscard]] double compute_usable_fraction() const;
  // See Dispatcher::get_pool_capacity().
  [[nodiscard]] double compute_capacity() const;

  [[nodiscard]] FaceLoadPacer& get_face_load_pacer() { return face_load_pacer_; }
  [[nodiscard]] Duration get_cold_load_latency() const { return face_load_pacer_.get_cold_load_latency(); }
  [[nodiscard]] PoolMeter& get_meter() { return meter_; }
  [[nodiscard]] const PoolAverages& get_averages() const { return averages_; }
  // The time for which one frame would occupy all slots of a mean worker.
  [[nodiscard]] double get_worker_seconds_per_frame() const;
  // The number of agreeing results that a frame needs: 1 for checker, 2 for witness.
  [[nodiscard]] std::uint32_t get_quorum_size() const { return quorum_size_; }
  // True if the verifier of every configured transform can, because any of them may receive the frame.
  [[nodiscard]] bool can_verify_frame(ByteView input) const;

 private:
  [[nodiscard]] bool refresh_state(Member& member, TimePoint now);
  [[nodiscard]] double compute_unpaired_fraction() const;
  void select_members(TimePoint now);
  [[nodiscard]] Member* find_or_add_member(const wire::WorkerHello& hello);
  void close_links(const std::function<bool(const Member&)>& should_close);
  void update_affinity_candidates();
  void maintain_connections(TimePoint now);

  const WorkerDirectory& directory_;
  std::vector<std::unique_ptr<verify::Verifier>> verifiers_;
  std::uint32_t quorum_size_;
  std::uint32_t dispatches_per_frame_ = quorum_size_;  // At the last report.
  PoolAverages averages_;
  WorkerSeries series_;
  WorkerLink::Context link_context_;
  Members members_;
  std::vector<std::unique_ptr<WorkerLink>> closed_links_;  // Until no attempt or affinity set refers to them.
  std::set<std::string> excluded_names_;
  // Failed workers that lost their link to the connection limit, with the time at which each is tried again.
  absl::flat_hash_map<std::uint64_t, TimePoint> retry_times_;
  TimePoint next_retry_time_ = TimePoint::max();
  SubsetSize subset_size_;
  std::optional<std::uint64_t> selected_directory_version_;  // Empty if the selection is outdated.
  std::vector<AffinityCandidate> affinity_candidates_;
  std::uint64_t eligibility_version_ = 1;
  std::uint32_t usable_count_ = 0;
  bool has_usable_quorum_ = false;
  TimePoint outage_time_ = TimePoint::min();  // Of the last maintenance without a usable member.
  PoolSize pool_size_;
  absl::btree_map<std::uint64_t, double> sampled_counts_;  // The workers behind pool_size_, by domain hash.
  FaceLoadPacer face_load_pacer_;
  PoolMeter meter_{std::ranges::any_of(
      verifiers_, [](const auto& verifier) { return verifier->get_demand({}).needs_own_canary; })};
  prometheus::Gauge& connection_gauge_;
  prometheus::Gauge& healthy_gauge_;
};

}  // namespace privacy_relay::dispatch
