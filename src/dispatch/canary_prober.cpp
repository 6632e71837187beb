#include "dispatch/canary_prober.h"

#include <algorithm>
#include <cmath>

#include "protocol/pool_parameters.h"

namespace privacy_relay {
namespace {

constexpr Duration kAwaitingPassesPeriod = 100ms;
constexpr Duration kRefusalRetryDelay = 30ms;
constexpr std::uint32_t kImmediateRetryCount = 3;
constexpr std::uint32_t kMaxBackoffSteps = 8;

// An overloaded worker refuses a canary that it cannot finish within the budget. The gap between the
// budget and the timeout covers its service time variance, so overload does not look like a fault.
constexpr Duration kCanaryBudget = 100ms;
constexpr Duration kCanaryTimeout = kFrameDeadline;
constexpr Duration kSetupTimeout = 1s;

constexpr Duration kLongSuspectDelay = 400ms;
constexpr Duration kSuspicionHalfLife = 2s;
constexpr double kMaxRequiredPassCount = 6;
constexpr Duration kProbeRetention = 10s;

prometheus::Counter& add_outcome_counter(const Metrics& metrics, const std::string& outcome) {
  return metrics.add_counter("canaries_total", "Canaries by outcome.", {{"outcome", outcome}});
}

}  // namespace

CanaryProber::CanaryProber(Runtime& runtime, WorkerPool& pool, HealthView& health,
                           const StallDetector& stall_detector, const Metrics& metrics)
    : runtime_(runtime),
      pool_(pool),
      health_(health),
      stall_detector_(stall_detector),
      passed_counter_(add_outcome_counter(metrics, "passed")),
      wrong_counter_(add_outcome_counter(metrics, "wrong")),
      timeout_counter_(add_outcome_counter(metrics, "timeout")),
      refused_counter_(add_outcome_counter(metrics, "refused")),
      late_counter_(add_outcome_counter(metrics, "late")) {}

CanaryProber::~CanaryProber() {
  for (const auto& [incarnation, probe] : probes_) {
    probe.link->release_face(probe.face->creator);
  }
}

// The face hold keeps the link alive for as long as the probe exists.
CanaryProber::Probe& CanaryProber::get_probe(WorkerLink& link) {
  const auto [entry, is_new] = probes_.try_emplace(link.get_source().worker_incarnation);
  Probe& probe = entry->second;
  if (is_new) {
    Verifier& verifier = link.get_verifier();
    FacePointer& face = faces_[verifier.get_transform_version()];
    if (!face) {
      face = std::make_shared<Face>(Face{CreatorId{runtime_.generate_random() | kCanaryIdBit}, FaceVersion{1},
                                         verifier.create_canary_reference(runtime_.generate_random())});
    }
    probe.link = &link;
    probe.face = face;
    probe.hold = &link.acquire_face(face->creator);
    probe.next_start_time = probe.suspicion_time = runtime_.now();
  }
  return probe;
}

void CanaryProber::on_status_changed(WorkerLink& link) {
  if (link.status.is_probe_assigned || link.is_suspect) {
    Probe& probe = get_probe(link);
    probe.next_start_time = std::min(probe.next_start_time, runtime_.now());
  }
}

void CanaryProber::request_probe(WorkerLink& link) {
  Probe& probe = get_probe(link);
  probe.next_start_time = runtime_.now();
  advance_probe(probe, probe.next_start_time);
}

void CanaryProber::block_link(Probe& probe, TimePoint now) {
  if (!std::exchange(probe.link->is_suspect, true)) {
    probe.block_time = now;
    probe.suspicion_score *=
        std::exp2(-to_seconds(now - probe.suspicion_time) / to_seconds(kSuspicionHalfLife));
    probe.suspicion_score += 1;
    probe.suspicion_time = now;
  }
  probe.required_pass_count =
      static_cast<std::uint32_t>(std::lround(std::min(probe.suspicion_score, kMaxRequiredPassCount)));
}

void CanaryProber::suspect_worker(WorkerLink& link) {
  if (link.is_suspect) {
    return;
  }
  Probe& probe = get_probe(link);
  block_link(probe, runtime_.now());
  if (probe.canary) {
    // It was sent before the evidence, so its pass says nothing about the worker's present state.
    ++probe.required_pass_count;
  }
  request_probe(link);
}

void CanaryProber::run_maintenance(const Stall& stall) {
  const TimePoint now = runtime_.now();
  for (auto entry = probes_.begin(); entry != probes_.end();) {
    Probe& probe = entry->second;
    WorkerLink& link = *probe.link;
    const bool is_needed = link.status.is_probe_assigned || link.is_suspect || probe.timeout_time ||
                           now - probe.suspicion_time < kProbeRetention;
    if (!link.status.is_member || !is_needed) {
      link.is_suspect = link.is_long_suspect = false;
      link.release_face(probe.face->creator);
      entry = probes_.erase(entry);
      continue;
    }
    if (probe.timeout_time) {
      // A handshake needs this relay's CPU time, whatever other workers have answered.
      *probe.timeout_time += probe.canary ? stall.get_timeout_extension(link) : stall.duration;
    }
    if (link.is_suspect && !link.is_long_suspect && now - probe.block_time > kLongSuspectDelay) {
      link.is_long_suspect = true;
      pool_.update_eligibility(link);
    }
    if (probe.timeout_time && now >= *probe.timeout_time) {
      // A busy worker postpones face loads, so a load that is still queued is not evidence against it.
      // The assigned relays loaded their canary face before the worker got any traffic.
      if (!probe.canary && link.is_ready() && !link.status.is_probe_assigned) {
        probe.timeout_time.reset();
      } else {
        finish_canary(probe, wire::CANARY_TIMEOUT);
      }
    }
    advance_probe(probe, now);
    ++entry;
  }
}

void CanaryProber::advance_probe(Probe& probe, TimePoint now) {
  WorkerLink& link = *probe.link;
  const bool should_probe = link.status.is_probe_assigned || (link.is_suspect && link.status.is_healthy);
  if (probe.canary || now < probe.next_start_time) {
    return;
  }
  if (!should_probe) {
    probe.timeout_time.reset();
    return;
  }
  // The wait for this relay's own pacing of connections is not evidence against the worker.
  if (!probe.timeout_time || (link.is_connect_queued && link.connect_failure_count == 0)) {
    probe.timeout_time = now + kSetupTimeout;
  }
  if (!link.is_ready()) {
    pool_.request_connection(link, false);
    return;
  }
  if (link.is_congested()) {
    return;
  }
  link.load_face(*probe.hold, *probe.face);
  if (probe.hold->get_state(*probe.face) != FaceHold::State::kLoaded) {
    return;
  }
  probe.attempt_id = kCanaryIdBit | ++canary_count_;
  probe.canary = link.get_verifier().prepare_canary(StreamId{to_integer(probe.face->creator)},
                                                    SequenceNumber{canary_count_}, probe.face,
                                                    runtime_.generate_random());
  probe.send_time = now;
  probe.timeout_time = now + kCanaryTimeout;
  link.send_attempt(probe.attempt_id, *probe.canary, kCanaryBudget, 0);
}

void CanaryProber::on_result(WorkerLink& link, const ResultHeader& header, const Buffer& output) {
  const auto entry = probes_.find(link.get_source().worker_incarnation);
  if (entry == probes_.end() || !entry->second.canary || entry->second.attempt_id != header.attempt_id) {
    return;
  }
  Probe& probe = entry->second;
  const TimePoint now = runtime_.now();
  if (header.status == ResultStatus::kOk &&
      link.get_verifier().is_canary_correct(*probe.canary, header.binding, output)) {
    const Duration latency = now - probe.send_time;
    const Duration wait = std::min<Duration>(std::chrono::microseconds(header.wait_microseconds), latency);
    link.load.record_service(now, latency - wait, pool_.get_averages());
    pool_.get_meter().record_result(header, latency, true);
    const bool is_slot_reassigned = header.queued_count + header.queued_burst_count > 0;
    // The leader would take this relay's own delay for a slow pool, and shed streams on every relay.
    const bool is_relay_delayed = stall_detector_.has_stalled_since(probe.send_time, now);
    if (is_relay_delayed && latency > kCanaryTimeout) {
      // The stall may hide a slow worker, whose pass would cancel the other relays' timeouts.
      late_counter_.Increment();
      probe.canary.reset();
      probe.timeout_time.reset();
    } else {
      finish_canary(probe, wire::CANARY_PASSED, is_relay_delayed ? Duration::zero() : latency - wait,
                    header.busy_slot_count + (is_slot_reassigned ? 1 : 0));
    }
  } else if (header.status == ResultStatus::kOk || header.status == ResultStatus::kInvalidInput) {
    finish_canary(probe, wire::CANARY_WRONG);
  } else {
    refused_counter_.Increment();
    if (header.status == ResultStatus::kFaceMissing) {
      probe.hold->state = FaceHold::State::kAbsent;
    }
    probe.canary.reset();
    probe.timeout_time.reset();
    probe.next_start_time = now + (link.is_suspect ? kRefusalRetryDelay : kAwaitingPassesPeriod);
  }
  advance_probe(probe, now);
}

void CanaryProber::finish_canary(Probe& probe, wire::EvidenceKind outcome, Duration service,
                                 std::uint32_t busy_slot_count) {
  WorkerLink& link = *probe.link;
  const TimePoint now = runtime_.now();
  probe.canary.reset();
  probe.timeout_time.reset();
  wire::Evidence& evidence = health_.add_evidence(link.get_source().worker_incarnation, outcome);
  evidence.set_service_microseconds(to_wire_microseconds(service));
  evidence.set_busy_slot_count(busy_slot_count);

  if (outcome != wire::CANARY_PASSED) {
    (outcome == wire::CANARY_WRONG ? wrong_counter_ : timeout_counter_).Increment();
    block_link(probe, now);
    // A quarantine needs consecutive timeouts, so the first ones are repeated at once.
    const bool is_immediate = ++probe.failure_count < kImmediateRetryCount && outcome == wire::CANARY_TIMEOUT;
    const std::uint32_t steps =
        link.status.is_probe_assigned ? 1 : std::min(probe.failure_count, kMaxBackoffSteps);
    probe.next_start_time = now + (is_immediate ? 0 : steps) * kAwaitingPassesPeriod;
    return;
  }
  passed_counter_.Increment();
  probe.failure_count = 0;
  if (link.is_suspect && --probe.required_pass_count == 0) {
    if (link.is_long_suspect) {
      link.load = {};  // Its samples describe the fault that has ended.
    }
    link.is_suspect = link.is_long_suspect = false;
    pool_.update_eligibility(link);
  }
  if (link.is_suspect && link.status.is_healthy) {
    probe.next_start_time = now;
  } else {
    // The jitter keeps the assigned relays from probing in phase.
    const Duration period = link.status.is_awaiting_passes ? kAwaitingPassesPeriod : kHealthyCanaryPeriod;
    const auto percent = static_cast<Duration::rep>(80 + runtime_.generate_random() % 40);
    probe.next_start_time = probe.send_time + period * percent / 100;
  }
}

}  // namespace privacy_relay
