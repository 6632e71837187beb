#pragma once

#include "controller/leases/relay_list.h"
#include "controller/leases/roster.h"
#include "protocol/lease_rules.h"

namespace privacy_relay::registry {

// The time beyond which no lease or delegation of this process lasts. It lies `duration` after the last proof
// that no successor has taken over: the store still had this process's record, or half of the admitted relays
// accepted its grant. A successor can rule out both, and so needs no answer from this process
// (journal/lease-horizon.md, tests/model/horizon.pml).
class LeaseHorizon {
 public:
  explicit LeaseHorizon(Duration duration) : duration_(duration) {}

  // `time` is when the successful transaction or the accepted grants were sent.
  void add_proof(TimePoint time) { proof_time_ = std::max(proof_time_, time); }

  void add_relay_proof(const RelayList& relays, const Roster& roster) {
    std::vector<TimePoint> times;
    for (const auto& [identity, relay] : relays.get_relays()) {
      if (roster.is_admitted(identity)) {
        times.push_back(relay.accepted_grant_time);
      }
    }
    if (const std::uint32_t quorum = get_quorum(roster.get_stored_roster()); times.size() >= quorum) {
      add_proof(select_quorum_value(std::move(times), quorum));
    }
  }

  [[nodiscard]] static std::uint32_t get_quorum(const wire::StoredRoster& roster) {
    return std::max((roster.admitted_relays_size() + 1) / 2, 1);
  }

  [[nodiscard]] TimePoint get_proof_time() const { return proof_time_; }
  [[nodiscard]] TimePoint get_time() const { return proof_time_ + duration_; }
  [[nodiscard]] Duration get_duration() const { return duration_; }

 private:
  Duration duration_;
  TimePoint proof_time_ = TimePoint::min();
};

}  // namespace privacy_relay::registry
