#include "relay/dispatch/canary_prober.h"

#include <algorithm>

#include "protocol/pool_parameters.h"

namespace privacy_relay::dispatch {
namespace {

// An overloaded worker refuses a canary that it cannot finish within the budget. The gap between the
// budget and the timeout covers its service time variance, so overload does not look like a fault.
constexpr Duration kCanaryBudget = 100ms;

prometheus::Counter& add_outcome_counter(const Metrics& metrics, const std::string& outcome) {
  return metrics.add_counter("canaries_total", "Canaries by outcome.", {{"outcome", outcome}});
}

}  // namespace

CanaryProber::CanaryProber(Runtime& runtime, WorkerPool& pool, VerdictExchange& exchange,
                           const Metrics& metrics)
    : runtime_(runtime),
      pool_(pool),
      exchange_(exchange),
      passed_counter_(add_outcome_counter(metrics, "passed")),
      wrong_counter_(add_outcome_counter(metrics, "wrong")),
      timeout_counter_(add_outcome_counter(metrics, "timeout")),
      refused_counter_(add_outcome_counter(metrics, "refused")),
      self_test_failure_counter_(metrics.add_counter(
          "canary_self_test_failures_total", "Wrong canaries after which the relay failed its self-test.")) {}

void CanaryProber::run_maintenance() {
  std::erase_if(probes_,
                [&](const auto& entry) { return pool_.find_link(entry.first) != entry.second.link; });
  const TimePoint now = runtime_.now();
  for (const auto& [incarnation, member] : pool_.get_members()) {
    Probe& probe = get_probe(*member.link);
    if (probe.canary && now - probe.send_time >= WorkerHealth::kCanaryTimeout) {
      if (is_silence_evidence(probe)) {
        // The canary's result is later than its age, by an unknown time.
        delays_.add_sample(now, {now - probe.due_time, kFrameDeadline, incarnation, kFrameDeadline});
        // In a partition, the periodic canaries would keep idle workers usable for up to 600 ms more.
        if (last_result_time_ < probe.send_time) {
          request_all_canaries(probe.send_time);
        }
      }
      handle_timeout(*member.link, probe);
    }
    if (probe.deferred_failure_time && probe.source->has_known_answer()) {
      exchange_.publish_deferred_verdict(*member.link, *std::exchange(probe.deferred_failure_time, {}));
    }
    send_canary_if_due(*member.link, probe, maintenance_time_);
  }
  maintenance_time_ = now;
}

void CanaryProber::request_all_canaries(TimePoint failure_time) {
  for (const auto& [incarnation, member] : pool_.get_members()) {
    member.link->get_health().request_canary(failure_time);
  }
}

// A worker that has stopped answering gets more canaries, so only the first tells anything about this relay.
bool CanaryProber::is_silence_evidence(const Probe& probe) {
  const WorkerHealth& health = probe.link->get_health();
  return health.get_state() == WorkerHealth::State::kHealthy && health.get_timeout_count() == 0;
}

wire::CanaryDelay CanaryProber::measure_delay() {
  const TimePoint now = runtime_.now();
  std::vector<CanaryDelays::Sample> outstanding_samples;
  for (const auto& [incarnation, probe] : probes_) {
    if (probe.canary && is_silence_evidence(probe)) {
      outstanding_samples.push_back({now - probe.due_time, now - probe.send_time, incarnation});
    }
  }
  return delays_.compute_percentiles(now, std::move(outstanding_samples), pool_.has_usable_quorum());
}

CanaryProber::Probe& CanaryProber::get_probe(WorkerLink& link) {
  const auto [entry, is_new] = probes_.try_emplace(link.get_source().worker_incarnation);
  if (is_new) {
    verify::Verifier& verifier = link.get_verifier();
    CanarySource& source =
        sources_.try_emplace(verifier.get_transform_version(), runtime_, verifier).first->second;
    entry->second.link = &link;
    entry->second.source = &source;
    entry->second.hold = &link.acquire_face(source.get_face().creator);
    exchange_.apply_verdicts(link);
  }
  return entry->second;
}

void CanaryProber::send_canary_if_due(WorkerLink& link, Probe& probe, TimePoint last_check_time) {
  const TimePoint now = runtime_.now();
  if (probe.canary || now < link.get_health().get_next_canary_time() || !link.is_ready() ||
      link.is_congested()) {
    return;
  }
  probe.attempt_id = kCanaryIdBit | ++canary_count_;
  probe.canary = probe.source->create_canary(SequenceNumber{canary_count_}, runtime_.generate_random());
  probe.due_time = std::max(link.get_health().get_next_canary_time(), last_check_time);
  probe.send_time = now;
  probe.is_cold = probe.hold->get_state(probe.source->get_face()) != FaceHold::State::kLoaded;
  link.load_face(*probe.hold, probe.source->get_face());
  link.send_canary(probe.attempt_id, probe.canary->verification, kCanaryBudget);
}

void CanaryProber::on_result(WorkerLink& link, const ResultHeader& header, const Buffer& output,
                             TimePoint arrival_time) {
  const auto entry = probes_.find(link.get_source().worker_incarnation);
  if (link.is_closed() || entry == probes_.end()) {
    return;
  }
  if (!entry->second.canary || entry->second.attempt_id != header.attempt_id) {
    link.get_health().record_late_answer(arrival_time);
    return;
  }
  Probe& probe = entry->second;
  const Duration latency = std::max(arrival_time - probe.send_time, Duration::zero());
  const Duration wait = std::min<Duration>(header.wait_microseconds * 1us, latency);
  const TimePoint now = runtime_.now();
  last_result_time_ = now;
  bool is_sample = !probe.is_cold;
  if (header.status != ResultStatus::kOk && header.status != ResultStatus::kInvalidInput) {
    refused_counter_.Increment();
    if (header.status == ResultStatus::kFaceMissing) {
      probe.hold->mark_absent();
    }
    link.get_health().record_refusal(probe.send_time, now);
  } else if (header.status != ResultStatus::kOk ||
             !probe.source->check_answer(*probe.canary, header.binding, output)) {
    const bool has_passed_self_test = probe.source->run_self_test(*probe.canary, header.binding, output);
    is_sample = is_sample && has_passed_self_test && probe.source->has_known_answer();
    handle_wrong_answer(link, probe, has_passed_self_test);
  } else if (latency > WorkerHealth::kCanaryTimeout) {
    handle_timeout(link, probe);
    link.get_health().record_late_answer(now);
  } else {
    passed_counter_.Increment();
    link.record_service(
        arrival_time,
        pool_.get_meter().record_result(link.get_meter(), {header, latency, arrival_time, true, probe.is_cold,
                                                           link.get_source().failure_domain_hash}));
    link.get_health().record_pass(probe.due_time, probe.send_time,
                                  static_cast<double>(runtime_.generate_random() % 256) / 256);
  }
  if (is_sample) {
    delays_.add_sample(now, {now - probe.due_time - wait, latency - wait, entry->first});
  }
  probe.canary.reset();
  send_canary_if_due(link, probe, now);
}

void CanaryProber::on_link_failed(const WorkerLink& link) {
  if (const auto probe = probes_.find(link.get_source().worker_incarnation);
      probe != probes_.end() && probe->second.link == &link) {
    probe->second.canary.reset();
  }
}

// The cause of timeouts may be this relay's path, so they become a quarantine only if other workers answer in
// time or another relay has them too, and never on a gray relay. The worker gets no frames from this relay
// either way.
void CanaryProber::handle_timeout(WorkerLink& link, Probe& probe) {
  timeout_counter_.Increment();
  probe.canary.reset();
  WorkerHealth& health = link.get_health();
  // A timeout that is noticed much later fell into a stall of this relay, which the worker's host may have
  // shared.
  const bool is_noticed_in_time = runtime_.now() - probe.send_time < 2 * WorkerHealth::kCanaryTimeout;
  health.record_timeout(
      probe.send_time,
      is_noticed_in_time && probe.hold->get_state(probe.source->get_face()) == FaceHold::State::kLoaded);
  if (relay_health_ == RelayHealth::kGray) {
    return;
  }
  if (health.get_timeout_count() >= WorkerHealth::kFailureTimeoutCount) {
    exchange_.publish_verdict(link, false);
  }
  if (health.get_timeout_count() > WorkerHealth::kFailureTimeoutCount &&
      ((pool_.get_usable_count() > 0 && relay_health_ == RelayHealth::kHealthy) ||
       exchange_.is_failure_confirmed(link))) {
    health.quarantine(runtime_.now(), wire::CAUSE_CANARY_TIMEOUTS);
  }
}

// A faulty relay would find every answer wrong, so its binding verdicts would empty the pool.
void CanaryProber::handle_wrong_answer(WorkerLink& link, Probe& probe, bool has_passed_self_test) {
  wrong_counter_.Increment();
  self_test_failure_counter_.Increment(has_passed_self_test ? 0 : 1);
  if (has_passed_self_test && !probe.source->has_known_answer()) {
    probe.deferred_failure_time = runtime_.now();
    exchange_.publish_conditional_verdict(link);
  } else {
    probe.deferred_failure_time.reset();
    exchange_.publish_verdict(link, has_passed_self_test);
  }
  link.get_health().quarantine(runtime_.now() + kQuarantineDuration, wire::CAUSE_WRONG_CANARY);
}

}  // namespace privacy_relay::dispatch
