// The relays and workers that are connected to this controller.
#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "controller/health/worker_verdict.h"
#include "controller/peer.h"
#include "protocol/admission.pb.h"

namespace privacy_relay {

// Time points in these records are on the ObservationClock unless a comment says otherwise.
struct RelayMember {
  Peer* peer = nullptr;
  wire::RelayHello hello;
  wire::RelayLoad load;
  std::uint64_t address_hash = 0;
  EvidenceSource source{};

  // Written by HealthMonitor.
  TimePoint last_report_at;
  TimePoint last_report_real_time;
  TimePoint silence_end_real_time = TimePoint::min();
  TimePoint backlog_end_real_time;  // Reports before this time may have been queued during an outage.
  bool is_live = true;
  bool is_drain_requested = false;

  // Written by RelayAuditor.
  absl::btree_set<std::uint64_t> accused_workers;   // Uncorroborated wrong canaries since the last pass.
  absl::btree_set<std::uint64_t> deferred_workers;  // The subset whose evidence has not been applied.
  bool blocks_most_workers = false;
  bool has_failed_healthy_worker = false;  // The outcome of its last canary to a healthy worker.
  std::optional<TimePoint> outlier_change_since;
  bool is_outlier = false;

  // Written by HealthBroadcaster.
  std::uint64_t report_id = 0;
  std::uint64_t update_version = 0;
  absl::btree_set<std::uint64_t> reassigned_workers;
  std::vector<std::uint64_t> probe_requests;

  [[nodiscard]] const std::string& get_address() const { return hello.endpoint().address(); }
  [[nodiscard]] bool can_take_streams() const { return is_live && load.is_ready() && !is_drain_requested; }
};

struct WorkerMember {
  Peer* peer = nullptr;
  wire::WorkerHello hello;
  std::uint64_t name_hash = 0;

  // Written by HealthMonitor and WorkerJudge.
  WorkerVerdict verdict;
  TimePoint last_seen_at;  // The last heartbeat or passed canary.
  bool is_draining = false;
  wire::WorkerState state = wire::WORKER_PROBATION;  // The verdict, combined with drains and overrides.

  // Written by RelayAuditor.
  std::string last_accuser_address;
  TimePoint last_accused_at;

  // Written by HealthBroadcaster.
  std::vector<RelayMember*> probers;
  std::optional<TimePoint> last_probe_request_real_time;
  // A serialized HealthUpdate that holds only this worker's entry, indexed by is_probe_assigned.
  std::array<std::string, 2> encoded_entries;

  [[nodiscard]] bool is_probed_by(const RelayMember& relay) const {
    return std::find(probers.begin(), probers.end(), &relay) != probers.end();
  }
};

// Pointers to a record stay valid until it is erased.
struct Membership {
  std::map<std::string, RelayMember> relays;      // By address.
  std::map<std::uint64_t, WorkerMember> workers;  // By incarnation.

  [[nodiscard]] WorkerMember* find_worker(std::uint64_t incarnation) {
    const auto entry = workers.find(incarnation);
    return entry == workers.end() ? nullptr : &entry->second;
  }
  [[nodiscard]] RelayMember* find_relay(const std::string& address) {
    const auto entry = relays.find(address);
    return entry == relays.end() ? nullptr : &entry->second;
  }
};

}  // namespace privacy_relay
