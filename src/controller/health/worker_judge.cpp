#include "controller/health/worker_judge.h"

#include <spdlog/spdlog.h>

namespace privacy_relay {
namespace {

constexpr auto kCauseNames = std::to_array<const char*>({"wrong_canary", "canary_timeouts", "wrong_frames"});
// A wrong frame triggers canaries only above this multiple of the pool's mean. With a rare error on every
// worker, more canaries would only produce more quarantines.
constexpr double kProbePoolFactor = 4;
// A probe request, a canary that times out, and its report.
constexpr Duration kProberAnswerTimeout = 400ms;

// A few relays with a slow network time out on hundreds of workers together, before the probers that the
// first timeout has alerted can report a pass.
bool is_awaiting_prober(TimePoint now, const WorkerMember& worker) {
  return worker.state == wire::WORKER_HEALTHY &&
         now - worker.verdict.get_first_timeout_time() < kProberAnswerTimeout &&
         std::any_of(worker.probers.begin(), worker.probers.end(), [&](const RelayMember* prober) {
           return !prober->is_outlier && !worker.verdict.has_timeout_from(prober->source);
         });
}

}  // namespace

WorkerJudge::WorkerJudge(Membership& membership, HealthBroadcaster& broadcaster, RelayAuditor& auditor,
                         const Overrides& overrides, const Metrics& metrics)
    : membership_(membership),
      broadcaster_(broadcaster),
      auditor_(auditor),
      overrides_(overrides),
      readmission_counter_(metrics.add_counter("readmissions_total", "Workers that left quarantine.")) {
  for (const char* name : kCauseNames) {
    quarantine_counters_.push_back(
        &metrics.add_counter("quarantines_total", "Pool-wide worker quarantines.", {{"cause", name}}));
  }
}

void WorkerJudge::apply_evidence(TimePoint now, RelayMember& relay, const wire::Evidence& evidence) {
  WorkerMember* worker = membership_.find_worker(evidence.worker_incarnation());
  if (worker == nullptr) {
    return;
  }
  const wire::EvidenceKind kind = evidence.kind();
  const bool is_healthy = worker->state == wire::WORKER_HEALTHY;
  if (is_healthy && kind != wire::FRAME_WRONG && kind != wire::FRAME_TIMEOUT) {
    relay.has_failed_healthy_worker = kind != wire::CANARY_PASSED;
  }
  if (kind == wire::CANARY_WRONG && auditor_.record_wrong_canary(now, relay, *worker)) {
    quarantine(now, *worker, Cause::kWrongCanary);
  }
  if (relay.is_outlier) {
    if (kind == wire::CANARY_PASSED) {
      auditor_.record_pass(relay);
    } else if (kind == wire::CANARY_WRONG && is_healthy) {
      // It may be true even if it quarantined no worker, so the other probers repeat the canary.
      broadcaster_.request_probes(*worker);
    }
    return;
  }
  switch (kind) {
    case wire::CANARY_PASSED:
      auditor_.record_pass(relay);
      worker->last_seen_at = now;
      worker->verdict.record_pass(now);
      refresh_state(*worker);
      return;
    case wire::CANARY_TIMEOUT:
      // A draining worker stops answering when it exits.
      if (!worker->is_draining &&
          worker->verdict.record_timeout(now, relay.source,
                                         worker->probers.size() < 2 || auditor_.has_one_source()) &&
          !is_awaiting_prober(now, *worker)) {
        quarantine(now, *worker, Cause::kCanaryTimeouts);
      }
      break;
    case wire::FRAME_WRONG:
      apply_wrong_frame(now, relay, *worker, CreatorId{evidence.creator_id()});
      return;
    default:
      break;
  }
  // Also after a wrong canary: the other probers corroborate it, or show that the relay is at fault.
  if (is_healthy) {
    broadcaster_.request_probes(*worker);
  }
}

void WorkerJudge::apply_delayed_evidence(const wire::Evidence& evidence) {
  WorkerMember* worker = membership_.find_worker(evidence.worker_incarnation());
  if (worker == nullptr || evidence.kind() != wire::CANARY_WRONG) {
    return;
  }
  if (worker->verdict.get_state() == wire::WORKER_HEALTHY) {
    worker->verdict.start_probation();
  }
  worker->verdict.reset_passes();
  refresh_state(*worker);
}

void WorkerJudge::refresh_state(WorkerMember& worker) {
  wire::WorkerState state = worker.verdict.get_state();
  if (overrides_.contains(wire::OVERRIDE_WORKER_QUARANTINE, worker.hello.name())) {
    state = wire::WORKER_QUARANTINED;
  } else if (worker.is_draining || overrides_.contains(wire::OVERRIDE_WORKER_DRAIN, worker.hello.name())) {
    state = wire::WORKER_DRAINING;
  }
  if (state == worker.state) {
    return;
  }
  if (worker.state == wire::WORKER_QUARANTINED && state == wire::WORKER_HEALTHY) {
    readmission_counter_.Increment();
    spdlog::info("readmitted worker {}", worker.hello.name());
  }
  worker.state = state;
  broadcaster_.publish_state(worker);
}

void WorkerJudge::apply_wrong_frame(TimePoint now, const RelayMember& relay, WorkerMember& worker,
                                    CreatorId creator) {
  if (worker.verdict.get_state() != wire::WORKER_HEALTHY) {
    return;
  }
  const double mean_of_others =
      std::max(pool_wrong_frames_.get_value(now) - worker.verdict.get_wrong_frame_score(now), 0.0) /
      static_cast<double>(std::max<std::size_t>(membership_.workers.size(), 2) - 1);
  pool_wrong_frames_.add(now, 1);
  if (worker.verdict.record_wrong_frame(now, relay.source, creator, mean_of_others,
                                        auditor_.has_one_source())) {
    quarantine(now, worker, Cause::kWrongFrames);
  } else if (worker.verdict.get_wrong_frame_score(now) > kProbePoolFactor * mean_of_others) {
    broadcaster_.request_probes(worker);
  }
}

void WorkerJudge::quarantine(TimePoint now, WorkerMember& worker, Cause cause) {
  if (worker.verdict.get_state() == wire::WORKER_QUARANTINED) {
    worker.verdict.reset_passes();
    return;
  }
  const char* cause_name = kCauseNames[to_integer(cause)];
  const Duration duration =
      history_.record_quarantine(now, worker.hello.name(), cause_name, membership_.workers.size());
  worker.verdict.quarantine(now, duration);
  quarantine_counters_[to_integer(cause)]->Increment();
  spdlog::warn("quarantined worker {} for at least {:.1f} s: {}", worker.hello.name(), to_seconds(duration),
               cause_name);
  refresh_state(worker);
}

}  // namespace privacy_relay
