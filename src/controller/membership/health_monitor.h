#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <set>

#include "controller/membership/directory_log.h"
#include "controller/membership/membership.h"
#include "controller/membership/subset_tally.h"
#include "controller/overrides.h"
#include "controller/status.h"
#include "protocol/verdict_table.h"

namespace privacy_relay::controller {

// Lists the nodes for the relays, passes their verdicts on, and sums up what they report. It decides nothing
// that a running stream depends on, and needs no leader and no store.
class HealthMonitor {
 public:
  HealthMonitor(Runtime& runtime, const Overrides& overrides, const Metrics& metrics);

  // The caller first removes any record with the same address, or the same name or incarnation.
  const RelayMember& add_relay(Peer& peer, const wire::RelayHello& hello);
  const WorkerMember& add_worker(Peer& peer, const wire::WorkerHello& hello);
  void remove_relay(const RelayMember& relay);
  void remove_worker(const WorkerMember& worker);

  void handle_report(const RelayMember& sender, const wire::HealthReport& report, TimePoint arrival_time);
  void handle_load(const RelayMember& sender, const wire::RelayLoad& load);
  void handle_heartbeat(const WorkerMember& sender, const wire::WorkerHeartbeat& heartbeat);
  void handle_leave(const RelayMember& sender) {
    membership_.relays.at(sender.get_address()).has_left = true;
  }
  void apply_overrides();
  void set_departure_observer(DepartureObserver observer) { on_departure_ = std::move(observer); }

  [[nodiscard]] const Membership& get_membership() const { return membership_; }
  [[nodiscard]] const WorkerMember* find_worker_by_name(const std::string& name) const;
  // True if the worker's process appears to be gone, although its connection is open.
  [[nodiscard]] bool is_silent(const WorkerMember& worker) const;
  [[nodiscard]] std::size_t count_workers(wire::WorkerState state) const { return state_counts_.at(state); }
  // Changes when a node connects or disconnects.
  [[nodiscard]] std::uint64_t get_membership_version() const { return directory_.get_version(); }
  [[nodiscard]] std::vector<WorkerSummary> list_workers() const;
  // For how long reports have arrived without interruption, since the last of the relays that reconnected
  // after one. The view is incomplete while this is short.
  [[nodiscard]] Duration get_contact_duration() const;
  [[nodiscard]] bool has_complete_membership() const;
  // True if relays are connected and none has reported recently.
  [[nodiscard]] bool is_isolated() const { return !membership_.relays.empty() && !has_contact(); }
  // True if a relay has reported within the last second.
  [[nodiscard]] bool has_contact() const;

 private:
  struct QuarantineRecord {
    std::uint32_t count = 0;
    wire::QuarantineCause last_cause = wire::CAUSE_UNSPECIFIED;
  };

  void on_tick();
  RelayMember& record_report(const RelayMember& sender);
  void record_contact();
  [[nodiscard]] Duration measure_silence(TimePoint last_message_time) const;
  void replace_subset(RelayMember& relay, const wire::SubsetState& subset);
  void refresh_state(WorkerMember& worker);
  void disconnect_lost_workers();
  void refresh_forced_state(WorkerMember& worker);
  void publish_worker(const WorkerMember& worker, bool is_removed);
  void publish_relay(const RelayMember& relay, bool is_removed);
  void refresh_drain(RelayMember& relay);

  Runtime& runtime_;
  const Overrides& overrides_;
  Metrics metrics_;
  DepartureObserver on_departure_;
  Membership membership_;
  std::map<std::string, const WorkerMember*> workers_by_name_;
  absl::flat_hash_map<std::string, QuarantineRecord> quarantines_by_name_;
  SubsetTally tally_;
  std::array<std::size_t, wire::WorkerState_ARRAYSIZE> state_counts_{};
  DirectoryLog directory_;
  VerdictTable verdicts_;
  TimePoint last_contact_time_ = TimePoint::min();
  TimePoint contact_start_time_;
  std::set<std::string> discovered_relays_;  // The addresses that have postponed contact_start_time_.
  TimePoint resume_time_;                    // The end of the last gap in which no relay reported.
  prometheus::Counter& readmission_counter_;
  PeriodicTimer tick_timer_;
  PeriodicTimer worker_timer_;
};

}  // namespace privacy_relay::controller
