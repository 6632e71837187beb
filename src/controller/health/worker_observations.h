#pragma once

#include <algorithm>
#include <vector>

#include "protocol/verdict_table.h"

namespace privacy_relay {

// The states that the relays which use one worker have reported for it. Only a report changes the result, so
// a controller that hears from no relay keeps its last view.
class WorkerObservations {
 public:
  // `release_time` is the end of the quarantine that the relays' verdicts impose.
  void record_observation(std::uint64_t relay_incarnation, TimePoint time,
                          const wire::WorkerObservation& observation, TimePoint release_time) {
    std::erase_if(observations_, [&](const Observation& other) {
      return other.relay_incarnation == relay_incarnation || time - other.time > kMaxObservationAge;
    });
    observations_.push_back({relay_incarnation, time, observation.state()});
    if (time < release_time) {
      state_ = wire::WORKER_QUARANTINED;
      cause_ = wire::CAUSE_WRONG_CANARY;
      return;
    }
    state_ = has_state(wire::WORKER_HEALTHY)       ? wire::WORKER_HEALTHY
             : has_state(wire::WORKER_QUARANTINED) ? wire::WORKER_QUARANTINED
                                                   : wire::WORKER_PROBATION;
    if (observation.state() == wire::WORKER_QUARANTINED) {
      cause_ = observation.cause();
    }
  }

  [[nodiscard]] wire::WorkerState get_state() const { return state_; }
  [[nodiscard]] wire::QuarantineCause get_quarantine_cause() const { return cause_; }

 private:
  static constexpr Duration kMaxObservationAge = 3 * kHealthReportPeriod;

  struct Observation {
    std::uint64_t relay_incarnation;
    TimePoint time;
    wire::WorkerState state;
  };

  [[nodiscard]] bool has_state(wire::WorkerState state) const {
    return std::ranges::find(observations_, state, &Observation::state) != observations_.end();
  }

  std::vector<Observation> observations_;
  wire::WorkerState state_ = wire::WORKER_PROBATION;
  wire::QuarantineCause cause_ = wire::CAUSE_UNSPECIFIED;
};

}  // namespace privacy_relay
