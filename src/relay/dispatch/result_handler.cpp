#include "relay/dispatch/result_handler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace privacy_relay::dispatch {

using State = SentAttempt::State;

std::optional<verify::VerifiedFrame> ResultHandler::handle_result(PendingFrame& frame, SentAttempt& attempt,
                                                                  WorkerLink& link,
                                                                  const ResultHeader& header,
                                                                  const Buffer& body,
                                                                  TimePoint arrival_time) {
  // A result counts once, and only from the connection that the attempt was sent on:
  // FrameScheduler::on_link_failed() has ended every attempt of an earlier connection.
  if (!attempt.is_unanswered() || !attempt.is_from(link)) {
    return std::nullopt;
  }
  if (header.status == ResultStatus::kOk || header.status == ResultStatus::kPatch) {
    frame.set_attempt_state(attempt, State::kVoted);
    return handle_output(frame, attempt, link, header, body, arrival_time);
  }
  const bool was_overdue = attempt.state == State::kOverdue;
  frame.set_attempt_state(attempt,
                          header.status == ResultStatus::kInvalidInput ? State::kWrong : State::kRefused);
  handle_refusal(frame, link, header.status);
  if (was_overdue && !frame.is_burst) {
    // The attempt never got a slot. Unblocking the link now would send frames into the same queue.
    link.suspend();
  }
  return std::nullopt;
}

std::optional<verify::VerifiedFrame> ResultHandler::handle_output(PendingFrame& frame, SentAttempt& attempt,
                                                                  WorkerLink& link,
                                                                  const ResultHeader& header,
                                                                  const Buffer& body,
                                                                  TimePoint arrival_time) {
  const Duration latency = std::max(arrival_time - attempt.send_time, Duration::zero());
  const Duration wait = std::min<Duration>(std::chrono::microseconds(header.wait_microseconds), latency);
  const Duration service = latency - wait;
  if (attempt.is_obsolete) {
    warn_if_too_slow(link, service);
    link.record_service_lower_bound(arrival_time, service);
    return std::nullopt;
  }
  verify::AttemptResult result = verify::assemble_result(header, body, frame.verification.payload);
  result.source = attempt.source;
  result.start_time = attempt.send_time + wait;
  verify::Verdict verdict = frame.verifier->verify_result(frame.verification, result);
  for (const std::uint64_t incarnation : verdict.wrong_worker_incarnations) {
    mark_wrong(frame, incarnation);
  }
  if (!attempt.is_wrong()) {
    // Admission charges an own canary to its frame, so it must not also reduce the capacity.
    const bool is_overhead = frame.is_canary && !frame.followed_attempt_id;
    link.record_service(arrival_time,
                        context_.pool.get_meter().record_result(
                            link.get_meter(), {header, latency, arrival_time, is_overhead, attempt.is_cold,
                                               attempt.source.failure_domain_hash}));
    link.get_health().record_correct_frame();
    if (frame.followed_attempt_id) {
      // It may take less time than a frame, so it must not shorten the hedge delay.
      return std::nullopt;
    }
    if (!attempt.is_cold && !frame.is_burst) {
      context_.pool_wait.record_wait(wait);
      context_.timing.record_latency(latency);
    } else if (!attempt.is_cold) {
      // Attempts that yield to an old burst report no wait until they run. The limit leaves time for a hedge.
      const Duration total_wait = result.start_time - (frame.deadline - kFrameDeadline);
      context_.pool_wait.record_wait(std::min<Duration>(total_wait, kFrameDeadline / 3));
    }
  }
  return std::move(verdict.frame);
}

// Canaries are small, so a worker that is too slow for a stream's frames can still be healthy.
void ResultHandler::warn_if_too_slow(const WorkerLink& link, Duration service) {
  constexpr Duration kMaxService = 115ms;
  constexpr Duration kWarningInterval = 60s;
  if (const TimePoint now = context_.runtime.now(); service > kMaxService && now >= next_warning_time_) {
    next_warning_time_ = now + kWarningInterval;
    spdlog::warn(
        "worker {} took {} ms for one dispatch, and frames are black if every worker takes over {} ms; with "
        "witness and no checker, a dispatch has twice the frame's tiles",
        link.get_name(), service / 1ms, kMaxService / 1ms);
  }
}

void ResultHandler::handle_refusal(PendingFrame& frame, WorkerLink& link, ResultStatus status) {
  if (status != ResultStatus::kCancelled) {
    context_.counters.refusals.Increment();
  }
  if (status == ResultStatus::kDraining) {
    link.suspend();
  } else if (status == ResultStatus::kFaceMissing && frame.stream != nullptr) {
    for (const AffinitySet::Member& member : frame.stream->workers.get_members()) {
      if (member.link == &link) {
        member.hold->mark_absent();
      }
    }
  }
}

void ResultHandler::mark_wrong(PendingFrame& frame, std::uint64_t worker_incarnation) {
  context_.counters.wrong_results.Increment();
  const bool is_input_suspect = frame.stream->is_input_suspect(context_.runtime.now());
  for (SentAttempt& attempt : frame.attempts) {
    if (attempt.source.worker_incarnation == worker_incarnation && attempt.has_vote()) {
      attempt.state = State::kWrong;
      attempt.has_suspended_link = !is_input_suspect;
    }
  }
  WorkerLink* link = context_.pool.find_link(worker_incarnation);
  if (link != nullptr && !is_input_suspect) {
    link->suspend();
  }
}

void ResultHandler::expire_attempts(PendingFrame& frame, TimePoint now) {
  const Duration overdue_delay = context_.timing.get_overdue_delay();
  for (SentAttempt& attempt : frame.attempts) {
    if (attempt.state == State::kPending && now >= attempt.overdue_time) {
      frame.set_attempt_state(attempt, State::kOverdue);
    }
    if (attempt.state == State::kOverdue && now >= attempt.overdue_time + overdue_delay) {
      WorkerLink& link = *attempt.link;
      frame.set_attempt_state(attempt, State::kTimedOut);
      context_.counters.timeouts.Increment();
      link.record_service_lower_bound(now, 2 * overdue_delay);
      link.suspend();
    }
  }
}

void ResultHandler::report_wrong_workers(const PendingFrame& frame) {
  for (const SentAttempt& attempt : frame.attempts) {
    WorkerLink* link =
        attempt.is_wrong() ? context_.pool.find_link(attempt.source.worker_incarnation) : nullptr;
    if (link != nullptr) {
      // The worker may have passed a canary since, and one error must not count twice.
      if (!attempt.has_suspended_link) {
        link->suspend();
      }
      link->get_health().record_wrong_frame(frame.stream->workers.get_creator(), context_.runtime.now());
      // Another worker has passed this canary, which rules out this relay and the creator's face as the
      // cause.
      if (frame.is_canary) {
        context_.exchange.publish_verdict(*link, true);
        context_.exchange.apply_verdicts(*link);
      }
    }
  }
}

}  // namespace privacy_relay::dispatch
