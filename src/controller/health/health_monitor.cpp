#include "controller/health/health_monitor.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

namespace privacy_relay {
namespace {

constexpr Duration kTickPeriod = 50ms;
constexpr Duration kRelaySilenceTimeout = 750ms;
constexpr Duration kWorkerSilenceTimeout = 1s;
// Ends connections to hosts that were lost without a reset.
constexpr Duration kDisconnectTimeout = 30s;
constexpr Duration kContactTimeout = 1s;
// Relays stop counting a controller's verdicts after this long without an update from it.
constexpr Duration kHealthExpiry = 1500ms;
// The time allowed for reading the reports that were queued while a relay or this controller was stalled.
constexpr Duration kBacklogDuration = 400ms;
// TCP's retransmission backoff can delay a connection's backlog by seconds after a partition has ended.
constexpr Duration kMaxBacklogDelay = 10s;
// A backlog can arrive in several parts. This gap between reports, of 2.5 periods, starts another part.
constexpr Duration kMinBacklogGap = 250ms;
constexpr std::uint32_t kMinSuspectWorkerCount = 3;

std::uint64_t hash_text(const std::string& text) {
  return XXH3_64bits(text.data(), text.size());
}

}  // namespace

HealthMonitor::HealthMonitor(Runtime& runtime, const Overrides& overrides, const Metrics& metrics)
    : runtime_(runtime),
      overrides_(overrides),
      broadcaster_(runtime, membership_),
      auditor_(membership_, {.on_deferred_wrong_canary =
                                 [this](WorkerMember& worker) { judge_.fail_canary(clock_.now(), worker); },
                             .on_outlier_changed =
                                 [this](RelayMember& relay) {
                                   outlier_counter_.Increment(relay.is_outlier ? 1 : 0);
                                   broadcaster_.schedule_reassignment(relay);
                                   refresh_drain(relay);
                                 }}),
      judge_(membership_, broadcaster_, auditor_, overrides, metrics),
      outlier_counter_(metrics.add_counter("outlier_relay_drains_total",
                                           "Relays drained because they alone saw most workers fail.")),
      tick_timer_(runtime, kTickPeriod, [this] { on_tick(); }) {}

RelayMember& HealthMonitor::add_relay(Peer& peer, const wire::RelayHello& hello) {
  record_contact();
  RelayMember& relay = membership_.relays[hello.endpoint().address()];
  relay.peer = &peer;
  relay.hello = hello;
  relay.address_hash = hash_text(relay.get_address());
  relay.source = EvidenceSource{hash_text(hello.endpoint().node_name())};
  relay.last_report_at = clock_.now();
  relay.last_report_real_time = runtime_.now();
  // The hello itself may have been queued during an outage of this controller, with old reports behind it.
  const bool may_have_backlog = runtime_.now() < clock_.get_outage_end_time() + kMaxBacklogDelay;
  relay.silence_end_real_time = clock_.get_outage_end_time();
  relay.backlog_end_real_time = runtime_.now() + (may_have_backlog ? kBacklogDuration : 0ms);
  auditor_.evaluate_relays(clock_.now());
  broadcaster_.send_snapshot(relay);
  broadcaster_.schedule_reassignment(relay);
  refresh_drain(relay);
  return relay;
}

WorkerMember& HealthMonitor::add_worker(Peer& peer, const wire::WorkerHello& hello) {
  clock_.record_message(runtime_.now());
  WorkerMember& worker = membership_.workers[hello.incarnation()];
  worker.peer = &peer;
  worker.hello = hello;
  worker.name_hash = hash_text(hello.name());
  worker.last_seen_at = clock_.now();
  workers_by_name_[hello.name()] = &worker;
  broadcaster_.add_worker(worker);
  judge_.refresh_state(worker);
  return worker;
}

void HealthMonitor::remove_relay(RelayMember& relay) {
  auditor_.remove_relay(relay);
  broadcaster_.remove_relay(relay);
  membership_.relays.erase(membership_.relays.find(relay.get_address()));
}

void HealthMonitor::remove_worker(WorkerMember& worker) {
  broadcaster_.remove_worker(worker);
  workers_by_name_.erase(worker.hello.name());
  membership_.workers.erase(worker.hello.incarnation());
}

void HealthMonitor::handle_report(RelayMember& relay, const wire::HealthReport& report) {
  record_contact();
  const TimePoint real_time = runtime_.now();
  const Duration gap = real_time - relay.last_report_real_time;
  if (gap > kRelaySilenceTimeout) {
    relay.silence_end_real_time = real_time;
  }
  if (gap > kMinBacklogGap && real_time < relay.silence_end_real_time + kMaxBacklogDelay) {
    relay.backlog_end_real_time = real_time + kBacklogDuration;
  }
  relay.last_report_real_time = real_time;
  relay.last_report_at = clock_.now();
  if (!std::exchange(relay.is_live, true)) {
    broadcaster_.schedule_reassignment(relay);
  }
  const bool is_delayed = real_time < relay.backlog_end_real_time;
  relay.blocks_most_workers = !is_delayed && report.suspect_worker_count() >= kMinSuspectWorkerCount &&
                              report.suspect_worker_count() > report.reachable_worker_count();
  for (const wire::Evidence& evidence : report.evidence()) {
    if (!is_delayed) {
      judge_.apply_evidence(clock_.now(), relay, evidence);
    } else if (!relay.is_outlier) {
      judge_.apply_delayed_evidence(evidence);
    }
  }
  broadcaster_.acknowledge_report(relay, report.report_id());
}

void HealthMonitor::handle_heartbeat(WorkerMember& worker, const wire::WorkerHeartbeat& heartbeat) {
  clock_.record_message(runtime_.now());
  worker.last_seen_at = clock_.now();
  if (std::exchange(worker.is_draining, heartbeat.is_draining()) != heartbeat.is_draining()) {
    judge_.refresh_state(worker);
  }
}

void HealthMonitor::apply_overrides() {
  for (auto& [incarnation, worker] : membership_.workers) {
    judge_.refresh_state(worker);
  }
  for (auto& [address, relay] : membership_.relays) {
    refresh_drain(relay);
  }
}

WorkerMember* HealthMonitor::find_worker_by_name(const std::string& name) {
  const auto entry = workers_by_name_.find(name);
  return entry == workers_by_name_.end() ? nullptr : entry->second;
}

bool HealthMonitor::is_silent(const WorkerMember& worker) const {
  return clock_.now() - worker.last_seen_at > kWorkerSilenceTimeout;
}

std::vector<WorkerSummary> HealthMonitor::list_workers() const {
  std::vector<WorkerSummary> statuses;
  for (const auto& [name, worker] : workers_by_name_) {
    statuses.push_back({.hello = worker->hello, .state = worker->state});
    if (const QuarantineHistory::Record* record = judge_.get_history().find_record(name)) {
      statuses.back().quarantine_count = record->quarantine_count;
      statuses.back().quarantine_cause = record->last_cause;
    }
  }
  return statuses;
}

Duration HealthMonitor::get_contact_duration() const {
  return has_contact() ? runtime_.now() - contact_start_real_time_ : Duration::zero();
}

bool HealthMonitor::is_isolated() const {
  return !membership_.relays.empty() && !has_contact();
}

void HealthMonitor::on_tick() {
  const TimePoint now = clock_.now();
  for (auto& [address, relay] : membership_.relays) {
    if (relay.is_live && now - relay.last_report_at > kRelaySilenceTimeout) {
      spdlog::warn("relay {} at {} is silent", relay.hello.endpoint().node_name(), address);
      relay.is_live = false;
      broadcaster_.schedule_reassignment(relay);
    } else if (now - relay.last_report_at > kDisconnectTimeout) {
      relay.peer->close("no health report within the disconnect timeout");
    }
  }
  for (auto& [incarnation, worker] : membership_.workers) {
    if (worker.verdict.get_state() == wire::WORKER_HEALTHY && is_silent(worker)) {
      worker.verdict.start_probation();
      judge_.refresh_state(worker);
    } else if (now - worker.last_seen_at > kDisconnectTimeout) {
      worker.peer->close("no heartbeat within the disconnect timeout");
    }
  }
  auditor_.evaluate_relays(now);
}

void HealthMonitor::record_contact() {
  clock_.record_message(runtime_.now());
  if (!has_contact()) {
    // The other controllers may have readmitted a worker meanwhile, and a quarantine would override them.
    // Relays must get the withdrawal before the acknowledgment that makes this controller current again.
    // After a long gap, healthy workers must pass again too: one may have failed a canary of a relay whose
    // report has not arrived yet, and P3 counts from that failure.
    const bool is_health_expired =
        runtime_.now() - last_contact_real_time_.value_or(runtime_.now()) > kHealthExpiry;
    contact_start_real_time_ = runtime_.now();
    for (auto& [incarnation, worker] : membership_.workers) {
      const wire::WorkerState state = worker.verdict.get_state();
      if (state == wire::WORKER_QUARANTINED || (state == wire::WORKER_HEALTHY && is_health_expired)) {
        worker.verdict.start_probation();
        judge_.refresh_state(worker);
      }
    }
    broadcaster_.flush();
  }
  last_contact_real_time_ = runtime_.now();
}

void HealthMonitor::refresh_drain(RelayMember& relay) {
  const std::string& name = relay.hello.endpoint().node_name();
  const bool is_draining = relay.is_outlier || overrides_.contains(wire::OVERRIDE_RELAY_DRAIN, name);
  if (std::exchange(relay.is_drain_requested, is_draining) == is_draining) {
    return;
  }
  wire::DrainRequest request;
  request.set_is_draining(is_draining);
  if (is_draining) {
    request.set_reason(relay.is_outlier ? "most workers fail on this relay but not on the others"
                                        : "drained by an administrator");
    spdlog::warn("draining relay {}: {}", name, request.reason());
  }
  relay.peer->send_proto(MessageType::kDrainRequest, request);
}

bool HealthMonitor::has_contact() const {
  return last_contact_real_time_ && runtime_.now() - *last_contact_real_time_ <= kContactTimeout;
}

}  // namespace privacy_relay
