#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <memory>
#include <vector>

#include "dispatch/pool_meter.h"
#include "dispatch/worker_link.h"
#include "protocol/pool_parameters.h"

namespace privacy_relay {

// A relay's links to all known workers. It connects to a worker only while something uses it, paces
// handshakes and face loads, and ranks workers for each creator.
class WorkerPool {
 public:
  using Ranking = absl::InlinedVector<WorkerLink*, kAffinitySetSize>;

  WorkerPool(Runtime& runtime, std::vector<std::unique_ptr<Verifier>> verifiers,
             WorkerLink::Delegate& delegate);

  // Returns null if the worker's transform version has no verifier; such a worker is never used.
  WorkerLink* apply_status(const wire::WorkerHello& worker, const PoolVerdict& status);
  [[nodiscard]] WorkerLink* find_link(std::uint64_t worker_incarnation) const;

  // Must be called after a change to any link field that eligibility depends on.
  void update_eligibility(WorkerLink& link);
  // Changes whenever rank_workers() may return another result.
  [[nodiscard]] std::uint64_t get_eligibility_version() const { return eligibility_version_; }
  // Rendezvous hashing over the eligible workers, spread over failure domains. All relays with the same
  // view return the same workers, so a standby finds the creator's face already loaded.
  [[nodiscard]] Ranking rank_workers(CreatorId creator);

  // An urgent request is not paced, but still respects the backoff after a failure.
  void request_connection(WorkerLink& link, bool is_urgent);
  void record_link_ready(WorkerLink& link);
  void record_link_failure(WorkerLink& link);

  void record_face_load(Duration latency);
  // An upper estimate of the time that a cold face load adds to an attempt.
  [[nodiscard]] Duration get_cold_load_latency() const { return from_seconds(cold_load_seconds_); }
  // Returns false if background face loads have used up their share of the pool.
  [[nodiscard]] bool try_acquire_load_token();

  // Whether at least half of the trusted workers that had an attempt to answer at `time` have answered.
  [[nodiscard]] bool have_most_workers_answered_since(TimePoint time) const;

  void run_maintenance(Duration elapsed, std::size_t stream_count);
  void fill_worker_counts(wire::HealthReport& report) const;

  [[nodiscard]] PoolSize get_size() const { return size_; }
  [[nodiscard]] PoolMeter& get_meter() { return meter_; }
  [[nodiscard]] PoolAverages& get_averages() { return averages_; }
  [[nodiscard]] const PoolAverages& get_averages() const { return averages_; }
  // The number of agreeing results that a frame needs: 1 for checker, 2 for witness.
  [[nodiscard]] std::uint32_t get_quorum_size() const { return quorum_size_; }
  [[nodiscard]] std::uint32_t get_connection_count() const { return connection_count_; }

 private:
  struct Candidate {
    std::uint64_t name_hash;
    std::uint64_t failure_domain_hash;
    WorkerLink* link;
  };

  void sweep_links();

  Runtime& runtime_;
  std::vector<std::unique_ptr<Verifier>> verifiers_;
  WorkerLink::Delegate& delegate_;
  std::uint32_t quorum_size_;
  absl::btree_map<std::uint64_t, std::unique_ptr<WorkerLink>> links_;
  std::deque<std::uint64_t> connect_queue_;
  std::vector<Candidate> candidates_;
  std::uint64_t eligibility_version_ = 1;
  std::uint64_t candidates_version_ = 0;
  PoolAverages averages_;
  PoolSize size_;
  PoolMeter meter_;
  double mean_load_seconds_ = 0.02;
  double cold_load_seconds_ = 0.02;
  double load_tokens_ = 0;
  TimePoint next_sweep_time_;
  std::uint32_t connection_count_ = 0;
  std::uint32_t reachable_count_ = 0;
  std::uint32_t suspect_count_ = 0;
};

}  // namespace privacy_relay
