#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "relay/dispatch/worker_health.h"

namespace privacy_relay::dispatch {

// A relay's copy of the controllers' lists of workers and relays, and its order of preference for the
// workers. Each worker ranks all relays by rendezvous hashing, and a relay prefers the workers that rank it
// first. So subsets of equal size contain each worker about equally often, and any relay can compute who uses
// a worker.
class WorkerDirectory {
 public:
  using ControllerSet = std::bitset<64>;  // By index. A configuration has at most 9 controllers.

  struct Worker {
    wire::WorkerHello hello;
    std::uint64_t name_hash = 0;
    std::uint64_t domain_hash = 0;
    TimePoint first_listing_time;
    bool is_draining = false;
    ControllerSet listing_controllers;
    // At least this many relays rank above this one; exactly so if is_rank_exact.
    std::uint32_t min_rank = 0;
    bool is_rank_exact = false;
  };

  struct Candidate {
    std::uint32_t rank;  // Of this relay, at most get_recipient_count().
    std::uint64_t score;
    const Worker* worker;
  };

  // Returns the state of a worker incarnation at this relay, and kNew for one outside its subset.
  using StateFunction = std::function<WorkerHealth::State(std::uint64_t)>;

  // It ignores the workers and relays of other pools than `worker_pool`, so no frame can reach those workers.
  WorkerDirectory(const std::string& own_address, std::size_t controller_count,
                  StateFunction get_worker_state, std::string worker_pool = {});

  void record_connection(std::size_t controller_index, TimePoint now);
  void record_disconnection(std::size_t controller_index);
  void apply_entries(std::size_t controller_index,
                     const google::protobuf::RepeatedPtrField<wire::DirectoryEntry>& entries, TimePoint now);

  // Changes whenever the result of another getter may have changed.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  // The workers that are not draining, most preferred first. Valid until the next apply_entries().
  [[nodiscard]] const std::vector<Candidate>& get_candidates() const { return candidates_; }
  [[nodiscard]] bool is_candidate(std::uint64_t worker_incarnation) const {
    const auto worker = workers_.find(worker_incarnation);
    return worker != workers_.end() && !worker->second.is_draining;
  }
  [[nodiscard]] std::uint64_t get_slot_count() const { return slot_count_; }
  [[nodiscard]] double get_workers_per_relay() const {
    return static_cast<double>(candidates_.size()) / static_cast<double>(relay_hashes_.size() + 1);
  }
  // The fraction of the candidates that are in this failure domain.
  [[nodiscard]] double get_domain_share(std::uint64_t domain_hash) const;

  // The number of relays, in a worker's ranking, to which every verdict on that worker is sent.
  [[nodiscard]] std::uint32_t get_recipient_count() const { return recipient_count_; }
  // The addresses of those relays, without this one.
  [[nodiscard]] std::vector<std::string> list_recipients(std::uint64_t worker_incarnation) const;
  [[nodiscard]] bool has_other_relays() const { return !relay_hashes_.empty(); }

 private:
  struct Relay {
    std::uint64_t address_hash = 0;
    ControllerSet listing_controllers;
    std::optional<TimePoint> removal_time;  // A removed relay is not ranked, but still gets verdicts.
  };

  [[nodiscard]] bool apply_entry(std::size_t controller_index, const wire::DirectoryEntry& entry,
                                 TimePoint now);
  [[nodiscard]] bool remove_unlisted_workers();
  void remove_unlisted_relays(TimePoint now);
  void update_relay_hashes();
  void rank_workers();

  std::uint64_t own_hash_;
  std::string worker_pool_;
  StateFunction get_worker_state_;
  std::vector<TimePoint> connection_times_;  // By controller index; TimePoint::max() while disconnected.
  std::map<std::uint64_t, Worker> workers_;  // By incarnation.
  std::map<std::string, Relay> relays_;      // By address, without this relay.
  std::set<std::uint64_t> unlisted_workers_;
  bool has_unlisted_relays_ = false;

  // Derived by rank_workers().
  std::uint64_t version_ = 0;
  std::vector<std::uint64_t> relay_hashes_;  // Sorted.
  std::vector<Candidate> candidates_;
  absl::flat_hash_map<std::uint64_t, std::size_t> domain_sizes_;
  std::uint64_t slot_count_ = 0;
  std::uint32_t recipient_count_ = 0;
};

}  // namespace privacy_relay::dispatch
