#include "controller/membership/health_monitor.h"

#include <spdlog/spdlog.h>

#include "protocol/pool_parameters.h"

namespace privacy_relay::controller {
namespace {

// Covers the period of load reports and a stall of the relay's host of 0.7 s.
constexpr Duration kSilenceTimeout = 1s;
// Ends connections to hosts that were lost without a reset.
constexpr Duration kDisconnectTimeout = 45s;
// A longer gap between all reports means that this controller was paused or partitioned.
constexpr Duration kMaxContactGap = 600ms;
// After an interruption, the view is complete once no further relay has connected for this long.
constexpr Duration kMaxDiscoveryGap = 2s;
constexpr std::size_t kMaxQuarantineRecordCount = 100'000;

const char* get_cause_name(wire::QuarantineCause cause) {
  return cause == wire::CAUSE_CANARY_TIMEOUTS ? "canary_timeouts"
         : cause == wire::CAUSE_WRONG_FRAMES  ? "wrong_frames"
                                              : "wrong_canary";
}

prometheus::Counter& get_quarantine_counter(const Metrics& metrics, wire::QuarantineCause cause) {
  return metrics.add_counter("quarantines_total", "Worker quarantines that the relays have reported.",
                             {{"cause", get_cause_name(cause)}});
}

}  // namespace

HealthMonitor::HealthMonitor(Runtime& runtime, const Overrides& overrides, const Metrics& metrics)
    : runtime_(runtime),
      overrides_(overrides),
      metrics_(metrics),
      readmission_counter_(metrics.add_counter("readmissions_total", "Workers that left quarantine.")),
      tick_timer_(runtime, kSilenceTimeout / 4, [this] { on_tick(); }),
      worker_timer_(runtime, kDisconnectTimeout / 9, [this] { disconnect_lost_workers(); }) {
  for (const auto cause : {wire::CAUSE_WRONG_CANARY, wire::CAUSE_CANARY_TIMEOUTS, wire::CAUSE_WRONG_FRAMES}) {
    get_quarantine_counter(metrics, cause);
  }
}

const RelayMember& HealthMonitor::add_relay(Peer& peer, const wire::RelayHello& hello) {
  record_contact();
  // Hundreds of relays take several seconds to reconnect. Each relay extends that period only once.
  if (get_contact_duration() < kMaxDiscoveryGap &&
      discovered_relays_.insert(hello.endpoint().address()).second) {
    contact_start_time_ = last_contact_time_;
  }
  RelayMember& relay = membership_.relays[hello.endpoint().address()];
  relay.peer = &peer;
  relay.hello = hello;
  relay.connection_time = last_contact_time_;
  relay.last_report_time = last_contact_time_;
  publish_relay(relay, false);
  refresh_drain(relay);
  return relay;
}

const WorkerMember& HealthMonitor::add_worker(Peer& peer, const wire::WorkerHello& hello) {
  WorkerMember& worker = membership_.workers[hello.incarnation()];
  worker.peer = &peer;
  worker.hello = hello;
  worker.last_heartbeat_time = runtime_.now();
  workers_by_name_[hello.name()] = &worker;
  ++state_counts_.at(worker.state);
  refresh_forced_state(worker);
  publish_worker(worker, false);
  return worker;
}

void HealthMonitor::remove_relay(const RelayMember& relay) {
  if (relay.has_left && on_departure_) {
    on_departure_("relay", relay.hello.endpoint().node_name());
  }
  publish_relay(relay, true);
  replace_subset(membership_.relays.at(relay.get_address()), {});
  membership_.relays.erase(membership_.relays.find(relay.get_address()));
}

void HealthMonitor::remove_worker(const WorkerMember& worker) {
  if (worker.is_draining && on_departure_) {
    on_departure_("worker", worker.hello.name());
  }
  publish_worker(worker, true);
  --state_counts_.at(worker.state);
  workers_by_name_.erase(worker.hello.name());
  membership_.workers.erase(worker.hello.incarnation());
}

void HealthMonitor::handle_report(const RelayMember& sender, const wire::HealthReport& report,
                                  TimePoint arrival_time) {
  RelayMember& relay = record_report(sender);
  const TimePoint now = relay.last_report_time;
  verdicts_.apply_verdicts(report.verdicts(), arrival_time);
  replace_subset(relay, report.subset());
  wire::HealthUpdate update;
  visit_workers(report.subset(), [&](std::uint64_t incarnation) {
    verdicts_.append_verdicts(incarnation, now, *update.mutable_verdicts());
  });
  std::string encoded = directory_.read_entries(relay.directory_version);
  update.AppendToString(&encoded);
  relay.peer->send(MessageType::kHealthUpdate, Buffer::copy_from(to_bytes(encoded)));
}

void HealthMonitor::replace_subset(RelayMember& relay, const wire::SubsetState& subset) {
  // Nearly every report repeats the previous one, and the records of its workers are not in the CPU cache.
  if (subset.SerializeAsString() == relay.subset.SerializeAsString()) {
    return;
  }
  const wire::SubsetState previous = std::exchange(relay.subset, subset);
  tally_.replace_subset(previous, subset);
  for (const wire::SubsetState* affected : {&previous, &subset}) {
    visit_workers(*affected, [&](std::uint64_t incarnation) {
      if (const auto worker = membership_.workers.find(incarnation); worker != membership_.workers.end()) {
        refresh_state(worker->second);
      }
    });
  }
}

void HealthMonitor::refresh_state(WorkerMember& worker) {
  const SubsetTally::Counts counts = tally_.get_counts(worker.hello.incarnation());
  const wire::WorkerState state = counts.get_state();
  --state_counts_.at(worker.state);
  worker.state = worker.forced_state == wire::WORKER_UNSPECIFIED ? state : worker.forced_state;
  ++state_counts_.at(worker.state);
  if (state == wire::WORKER_HEALTHY && std::exchange(worker.has_open_quarantine, false)) {
    readmission_counter_.Increment();
    spdlog::info("readmitted worker {}", worker.hello.name());
  } else if (state == wire::WORKER_QUARANTINED && !std::exchange(worker.has_open_quarantine, true)) {
    if (quarantines_by_name_.size() >= kMaxQuarantineRecordCount) {
      quarantines_by_name_.clear();
    }
    QuarantineRecord& record = quarantines_by_name_[worker.hello.name()];
    record = {record.count + 1, counts.cause};
    get_quarantine_counter(metrics_, record.last_cause).Increment();
    spdlog::warn("quarantined worker {}: {}", worker.hello.name(), get_cause_name(record.last_cause));
  }
}

void HealthMonitor::handle_load(const RelayMember& sender, const wire::RelayLoad& load) {
  record_report(sender).load = load;
}

RelayMember& HealthMonitor::record_report(const RelayMember& sender) {
  record_contact();
  RelayMember& relay = membership_.relays.at(sender.get_address());
  relay.last_report_time = last_contact_time_;
  relay.is_live = true;
  return relay;
}

void HealthMonitor::handle_heartbeat(const WorkerMember& sender, const wire::WorkerHeartbeat& heartbeat) {
  WorkerMember& worker = membership_.workers.at(sender.hello.incarnation());
  worker.last_heartbeat_time = runtime_.now();
  if (heartbeat.slot_count() != 0 && heartbeat.slot_count() != worker.hello.slot_count()) {
    worker.hello.set_slot_count(heartbeat.slot_count());
    publish_worker(worker, false);
  }
  if (std::exchange(worker.is_draining, heartbeat.is_draining()) != heartbeat.is_draining()) {
    refresh_forced_state(worker);
    publish_worker(worker, false);
  }
}

void HealthMonitor::apply_overrides() {
  for (auto& [incarnation, worker] : membership_.workers) {
    refresh_forced_state(worker);
  }
  for (auto& [address, relay] : membership_.relays) {
    refresh_drain(relay);
  }
}

// Only for the status. Overrides reach the relays under their leases.
void HealthMonitor::refresh_forced_state(WorkerMember& worker) {
  worker.forced_state = wire::WORKER_UNSPECIFIED;
  if (overrides_.contains(wire::OVERRIDE_WORKER_QUARANTINE, worker.hello.name())) {
    worker.forced_state = wire::WORKER_QUARANTINED;
  } else if (worker.is_draining || overrides_.contains(wire::OVERRIDE_WORKER_DRAIN, worker.hello.name())) {
    worker.forced_state = wire::WORKER_DRAINING;
  }
  refresh_state(worker);
}

const WorkerMember* HealthMonitor::find_worker_by_name(const std::string& name) const {
  const auto entry = workers_by_name_.find(name);
  return entry == workers_by_name_.end() ? nullptr : entry->second;
}

bool HealthMonitor::is_silent(const WorkerMember& worker) const {
  const SubsetTally::Counts counts = tally_.get_counts(worker.hello.incarnation());
  return (counts.get_state() == wire::WORKER_QUARANTINED && counts.cause == wire::CAUSE_CANARY_TIMEOUTS) ||
         runtime_.now() - worker.last_heartbeat_time > 2 * kWorkerHeartbeatPeriod;
}

std::vector<WorkerSummary> HealthMonitor::list_workers() const {
  std::vector<WorkerSummary> summaries;
  for (const auto& [name, worker] : workers_by_name_) {
    summaries.push_back({.hello = worker->hello, .state = worker->state});
    if (const auto record = quarantines_by_name_.find(name); record != quarantines_by_name_.end()) {
      summaries.back().quarantine_count = record->second.count;
      summaries.back().quarantine_cause = get_cause_name(record->second.last_cause);
    }
  }
  return summaries;
}

Duration HealthMonitor::get_contact_duration() const {
  return has_contact() ? runtime_.now() - contact_start_time_ : Duration::zero();
}

bool HealthMonitor::has_complete_membership() const {
  return get_contact_duration() >= kMaxDiscoveryGap;
}

bool HealthMonitor::has_contact() const {
  return runtime_.now() <= last_contact_time_ + kSilenceTimeout;
}

void HealthMonitor::record_contact() {
  const TimePoint now = runtime_.now();
  if (!has_contact()) {
    contact_start_time_ = now;
    discovered_relays_.clear();
  }
  if (now > last_contact_time_ + kMaxContactGap) {
    resume_time_ = now;
  }
  last_contact_time_ = now;
}

// A node is silent only while relays report. When none does, this controller was paused or partitioned.
Duration HealthMonitor::measure_silence(TimePoint last_message_time) const {
  const TimePoint start_time = std::max(last_message_time, resume_time_);
  return std::max(last_contact_time_, start_time) - start_time;
}

void HealthMonitor::on_tick() {
  std::uint64_t lowest_version = UINT64_MAX;
  for (auto& [address, relay] : membership_.relays) {
    const Duration silence = measure_silence(relay.last_report_time);
    if (silence > kSilenceTimeout && std::exchange(relay.is_live, false)) {
      spdlog::warn("relay {} at {} is silent", relay.hello.endpoint().node_name(), address);
      replace_subset(relay, {});
    } else if (silence > kDisconnectTimeout) {
      relay.peer->close("no report within the disconnect timeout");
    }
    lowest_version = std::min(lowest_version, relay.directory_version);
  }
  directory_.forget_removals_until(lowest_version);
  verdicts_.remove_expired_verdicts(runtime_.now());
}

void HealthMonitor::disconnect_lost_workers() {
  for (const auto& [incarnation, worker] : membership_.workers) {
    if (measure_silence(worker.last_heartbeat_time) > kDisconnectTimeout) {
      worker.peer->close("no heartbeat within the disconnect timeout");
    }
  }
}

void HealthMonitor::publish_worker(const WorkerMember& worker, bool is_removed) {
  wire::DirectoryEntry entry;
  *entry.mutable_worker() = worker.hello;
  entry.set_is_removed(is_removed);
  entry.set_is_draining(worker.is_draining);
  directory_.record_entry(entry);
}

void HealthMonitor::publish_relay(const RelayMember& relay, bool is_removed) {
  wire::DirectoryEntry entry;
  entry.set_relay_address(relay.get_address());
  entry.set_relay_worker_pool(relay.get_worker_pool());
  entry.set_is_removed(is_removed);
  directory_.record_entry(entry);
}

void HealthMonitor::refresh_drain(RelayMember& relay) {
  const std::string& name = relay.hello.endpoint().node_name();
  const bool is_draining = overrides_.contains(wire::OVERRIDE_RELAY_DRAIN, name);
  if (!std::exchange(relay.is_drain_requested, is_draining) && is_draining) {
    spdlog::warn("draining relay {}: drained by an administrator", name);
  }
}

}  // namespace privacy_relay::controller
