#pragma once

#include <optional>

#include "controller/health/observation_clock.h"
#include "controller/health/worker_judge.h"
#include "controller/status.h"

namespace privacy_relay {

// Membership, liveness and capacity as this controller sees them. It needs no leader and no store.
class HealthMonitor {
 public:
  HealthMonitor(Runtime& runtime, const Overrides& overrides, const Metrics& metrics);

  // The caller first removes any record with the same address, or the same name or incarnation.
  RelayMember& add_relay(Peer& peer, const wire::RelayHello& hello);
  WorkerMember& add_worker(Peer& peer, const wire::WorkerHello& hello);
  void remove_relay(RelayMember& relay);
  void remove_worker(WorkerMember& worker);

  void handle_report(RelayMember& relay, const wire::HealthReport& report);
  void handle_heartbeat(WorkerMember& worker, const wire::WorkerHeartbeat& heartbeat);
  void apply_overrides();

  [[nodiscard]] Membership& get_membership() { return membership_; }
  [[nodiscard]] WorkerMember* find_worker_by_name(const std::string& name);
  [[nodiscard]] bool is_silent(const WorkerMember& worker) const;
  [[nodiscard]] std::vector<WorkerSummary> list_workers() const;
  // For how long reports have arrived without interruption. The view is incomplete while this is short.
  [[nodiscard]] Duration get_contact_duration() const;
  // True if relays are connected and none has reported recently.
  [[nodiscard]] bool is_isolated() const;
  // True if a relay has reported within the last second.
  [[nodiscard]] bool has_contact() const;

 private:
  void on_tick();
  void record_contact();
  void refresh_drain(RelayMember& relay);

  Runtime& runtime_;
  const Overrides& overrides_;
  ObservationClock clock_;
  Membership membership_;
  std::map<std::string, WorkerMember*> workers_by_name_;
  HealthBroadcaster broadcaster_;
  RelayAuditor auditor_;
  WorkerJudge judge_;
  std::optional<TimePoint> last_contact_real_time_;
  TimePoint contact_start_real_time_;
  prometheus::Counter& outlier_counter_;
  PeriodicTimer tick_timer_;
};

}  // namespace privacy_relay
