#include "relay/dispatch/verdict_exchange.h"

#include <algorithm>

#include "foundation/base/hash_text.h"
#include "protocol/codec.h"
#include "relay/dispatch/canary_source.h"

namespace privacy_relay::dispatch {

VerdictExchange::VerdictExchange(Runtime& runtime, ControllerLinks& controller_links, RelayLinks& relay_links,
                                 const std::string& node_name, WorkerDirectory& directory, WorkerPool& pool)
    : runtime_(runtime),
      controller_links_(controller_links),
      relay_links_(relay_links),
      source_(hash_text(node_name)),
      directory_(directory),
      pool_(pool),
      is_report_unanswered_(controller_links.size()),
      report_timer_(runtime, kHealthReportPeriod / 2, [this] { send_reports(); }) {
  controller_links_.add_observer(*this);
  relay_links_.add_observer(*this);
}

void VerdictExchange::publish_verdict(WorkerLink& link, bool is_binding) {
  send_verdict(link, {source_, is_binding, runtime_.now()});
  if (is_binding && link.is_ready()) {
    link.cancel_attempt(kVerdictAttemptId);
  }
}

// The fingerprint is computed again, because this relay may have become faulty since it cached one.
void VerdictExchange::publish_conditional_verdict(const WorkerLink& link) {
  send_verdict(link, {source_, false, runtime_.now(), compute_canary_fingerprint(link.get_verifier())});
}

void VerdictExchange::publish_deferred_verdict(const WorkerLink& link, TimePoint failure_time) {
  if (runtime_.now() < failure_time + kQuarantineDuration) {
    send_verdict(link, {source_, true, failure_time});
  }
}

std::uint64_t VerdictExchange::get_canary_fingerprint(verify::Verifier& verifier) {
  const auto [entry, is_new] = canary_fingerprints_.try_emplace(verifier.get_transform_version());
  if (is_new) {
    entry->second = compute_canary_fingerprint(verifier);
  }
  return entry->second;
}

void VerdictExchange::send_verdict(const WorkerLink& link, const VerdictTable::Verdict& verdict) {
  const std::uint64_t incarnation = link.get_source().worker_incarnation;
  const TimePoint now = runtime_.now();
  const bool is_first_verdict = own_verdicts_.get_verdicts(incarnation).empty();
  own_verdicts_.add_verdict(incarnation, verdict);
  all_verdicts_.add_verdict(incarnation, verdict);
  // A repeated binding verdict must arrive before the other relays end the previous quarantine.
  if (is_first_verdict || verdict.is_binding || verdict.canary_fingerprint != 0) {
    wire::PeerReport report;
    own_verdicts_.append_verdicts(incarnation, now, *report.mutable_verdicts());
    for (const std::string& address : directory_.list_recipients(incarnation)) {
      relay_links_.send(address, MessageType::kPeerReport, report);
    }
  }
}

// A verdict that is not binding may be a fault of its relay, so it takes two of them to stop frames.
void VerdictExchange::apply_verdicts(WorkerLink& link) {
  const std::uint64_t incarnation = link.get_source().worker_incarnation;
  WorkerHealth& health = link.get_health();
  health.quarantine(all_verdicts_.get_release_time(incarnation), wire::CAUSE_WRONG_CANARY);
  const auto verdicts = all_verdicts_.get_verdicts(incarnation);
  for (const VerdictTable::Verdict& verdict : verdicts) {
    if (verdict.canary_fingerprint != 0 &&
        verdict.canary_fingerprint == get_canary_fingerprint(link.get_verifier())) {
      health.quarantine(verdict.time + kQuarantineDuration, wire::CAUSE_WRONG_CANARY);
    }
    health.request_canary(verdict.time);
    if (std::ranges::any_of(verdicts, [&](const VerdictTable::Verdict& other) {
          return other.source != verdict.source && other.time >= verdict.time;
        })) {
      health.require_pass(verdict.time);
    }
  }
}

bool VerdictExchange::is_failure_confirmed(const WorkerLink& link) const {
  return !directory_.has_other_relays() ||
         std::ranges::any_of(all_verdicts_.get_verdicts(link.get_source().worker_incarnation),
                             [&](const VerdictTable::Verdict& verdict) { return verdict.source != source_; });
}

void VerdictExchange::on_link_up(std::size_t controller_index) {
  directory_.record_connection(controller_index, runtime_.now());
  is_report_unanswered_[controller_index] = false;
  send_health_report();
  // If the controller's host has rebooted, the workers' connections to it are half-open.
  for (const auto& [incarnation, member] : pool_.get_members()) {
    if (member.link->is_ready()) {
      member.link->cancel_attempt(kHeartbeatRequestAttemptId);
    }
  }
}

void VerdictExchange::on_link_down(std::size_t controller_index) {
  directory_.record_disconnection(controller_index);
}

void VerdictExchange::on_link_message(std::size_t controller_index, const Message& message) {
  if (message.type != MessageType::kHealthUpdate) {
    return;
  }
  const auto update = parse_proto<wire::HealthUpdate>(message);
  if (!update) {
    // The update may have held directory entries, which only a new connection repeats.
    controller_links_.reset(controller_index);
    return;
  }
  is_report_unanswered_[controller_index] = false;
  receive_verdicts(update->verdicts(), message.arrival_time);
  directory_.apply_entries(controller_index, update->entries(), runtime_.now());
}

void VerdictExchange::on_relay_message(const std::string& sender_address, const Message& message) {
  if (message.type != MessageType::kPeerReport) {
    return;
  }
  if (const auto report = parse_proto<wire::PeerReport>(message)) {
    receive_verdicts(report->verdicts(), message.arrival_time);
    for (const std::uint64_t incarnation : report->subscribed_workers()) {
      subscriptions_[{sender_address, incarnation}] = message.arrival_time + WorkerHealth::kPassValidity;
    }
  }
}

void VerdictExchange::receive_verdicts(const VerdictTable::WireVerdicts& verdicts, TimePoint arrival_time) {
  all_verdicts_.apply_verdicts(verdicts, arrival_time);
  for (const wire::Verdict& verdict : verdicts) {
    if (WorkerLink* link = pool_.find_link(verdict.worker_incarnation())) {
      apply_verdicts(*link);
    }
  }
}

void VerdictExchange::send_reports() {
  const TimePoint now = runtime_.now();
  own_verdicts_.remove_expired_verdicts(now);
  all_verdicts_.remove_expired_verdicts(now);
  std::erase_if(subscriptions_, [&](const auto& subscription) { return subscription.second < now; });
  if (++tick_count_ % 2 == 0) {
    send_health_report();
  }
  send_peer_reports();
}

// With one unanswered report at most, a slow controller gets fewer reports instead of a backlog of old ones.
void VerdictExchange::send_health_report() {
  wire::HealthReport report;
  wire::SubsetState& subset = *report.mutable_subset();
  for (const auto& [incarnation, member] : pool_.get_members()) {
    const WorkerHealth& health = member.link->get_health();
    if (health.get_state() == WorkerHealth::State::kHealthy) {
      subset.add_healthy_workers(incarnation);
    } else if (health.get_state() == WorkerHealth::State::kQuarantined) {
      wire::QuarantinedWorker& worker = *subset.add_quarantined_workers();
      worker.set_incarnation(incarnation);
      worker.set_cause(health.get_quarantine_cause());
    } else {
      subset.add_probation_workers(incarnation);
    }
  }
  for (const std::uint64_t incarnation : own_verdicts_.list_workers()) {
    own_verdicts_.append_verdicts(incarnation, runtime_.now(), *report.mutable_verdicts());
  }
  for (std::size_t index = 0; index < controller_links_.size(); ++index) {
    if (controller_links_.is_up(index) && !is_report_unanswered_[index]) {
      is_report_unanswered_[index] = true;
      controller_links_.send(index, MessageType::kHealthReport, report);
    }
  }
}

void VerdictExchange::send_peer_reports() {
  const TimePoint now = runtime_.now();
  std::map<std::string, wire::PeerReport> reports;  // By address.
  for (const std::uint64_t incarnation : own_verdicts_.list_workers()) {
    for (const std::string& address : directory_.list_recipients(incarnation)) {
      own_verdicts_.append_verdicts(incarnation, now, *reports[address].mutable_verdicts());
    }
  }
  for (const auto& [incarnation, member] : pool_.get_members()) {
    if (!member.is_verdict_recipient) {
      for (const std::string& address : directory_.list_recipients(incarnation)) {
        reports[address].add_subscribed_workers(incarnation);
      }
    }
  }
  for (const auto& [subscription, expiry] : subscriptions_) {
    if (const auto& [address, incarnation] = subscription; !all_verdicts_.get_verdicts(incarnation).empty()) {
      all_verdicts_.append_verdicts(incarnation, now, *reports[address].mutable_verdicts());
    }
  }
  for (const auto& [address, report] : reports) {
    relay_links_.send(address, MessageType::kPeerReport, report);
  }
}

}  // namespace privacy_relay::dispatch
