#include "dispatch/frame_scheduler.h"

#include <algorithm>

namespace privacy_relay {
namespace {

using State = SentAttempt::State;

// One scan of the frames in flight replaces several timer operations for each frame.
constexpr Duration kTickPeriod = 2ms;
constexpr std::size_t kScanPrefetchDistance = 8;
// Attempts of one frame, apart from refused ones.
constexpr std::uint32_t kMaxExecutedCount = 4;
// Wrong results beyond which the input, not a worker, is suspected.
constexpr std::uint32_t kMaxWrongCount = 2;
// Unfinished frames that a stream may have beyond its normal number before further ones are a burst.
constexpr double kBurstThreshold = 2;

bool is_wrong(const SentAttempt& attempt) {
  return attempt.state == State::kWrong;
}

bool is_executed(const SentAttempt& attempt) {
  return attempt.state != State::kRefused && !attempt.is_obsolete;
}

bool is_awaited(const SentAttempt& attempt) {
  return attempt.is_unanswered() && !attempt.is_obsolete;
}

std::uint32_t count_remaining_attempts(const PendingFrame& frame) {
  if (frame.attempts.size() == PendingFrame::kMaxAttemptCount ||
      frame.count_attempts(is_wrong) > kMaxWrongCount) {
    return 0;
  }
  return kMaxExecutedCount - frame.count_attempts(is_executed);
}

prometheus::Counter& add_attempt_counter(const Metrics& metrics, const std::string& kind) {
  return metrics.add_counter("attempts_total", "Frames sent to workers.", {{"kind", kind}});
}

prometheus::Counter& add_failure_counter(const Metrics& metrics, const std::string& cause) {
  return metrics.add_counter("attempt_failures_total", "Attempts without a usable result.",
                             {{"cause", cause}});
}

}  // namespace

FrameScheduler::Counters::Counters(const Metrics& metrics)
    : first_attempts(add_attempt_counter(metrics, "first")),
      hedges(add_attempt_counter(metrics, "hedge")),
      retries(add_attempt_counter(metrics, "retry")),
      wrong_results(add_failure_counter(metrics, "wrong")),
      refusals(add_failure_counter(metrics, "refused")),
      timeouts(add_failure_counter(metrics, "timeout")),
      lost_attempts(add_failure_counter(metrics, "disconnected")),
      budget_denials(metrics.add_counter("retry_budget_denials_total",
                                         "Times that a hedge or retry was deferred for lack of budget.")) {}

FrameScheduler::FrameScheduler(Runtime& runtime, WorkerPool& pool, HealthView& health, CanaryProber& prober,
                               const Metrics& metrics)
    : runtime_(runtime),
      pool_(pool),
      health_(health),
      prober_(prober),
      counters_(metrics),
      tick_timer_(runtime.create_timer([this] { on_tick(); })),
      stall_detector_(pool, kTickPeriod) {}

void FrameScheduler::submit_frame(StreamContext& stream, SequenceNumber sequence, Buffer input,
                                  TimePoint deadline) {
  const TimePoint now = runtime_.now();
  if (free_frames_.empty()) {
    const auto index = static_cast<std::uint32_t>(frames_.size());
    free_frames_.push_back(&frames_.emplace_back());
    free_frames_.back()->index = index;
  }
  if (active_frames_.empty()) {
    schedule_tick(now);
  }
  PendingFrame& frame = *active_frames_.emplace_back(free_frames_.back());
  free_frames_.pop_back();
  if (!free_frames_.empty()) {
    prefetch_object(*free_frames_.back());
  }
  frame.stream = &stream;
  frame.sequence = sequence;
  frame.input = std::move(input);
  frame.deadline = deadline;
  frame.is_excess = stream.unfinished_count++ >=
                    kBurstThreshold + stream.frames_per_second * to_seconds(timing_.get_overdue_delay());
  stream.unfinished_excess_count += frame.is_excess ? 1 : 0;
  // A later frame cannot be emitted before the excess frames, so it must not overtake them at a worker.
  frame.is_burst = stream.unfinished_excess_count > 0;
  frame.update_working_set();
  advance_frame(frame, now);
}

void FrameScheduler::cancel_frames(const StreamContext& stream) {
  for (PendingFrame* frame : active_frames_) {
    if (frame->stream == &stream) {
      frame->finish();
    }
  }
}

void FrameScheduler::run_maintenance(Duration elapsed, std::size_t stream_count) {
  budget_.set_stream_count(stream_count);
  budget_.record_elapsed_time(elapsed);
}

void FrameScheduler::schedule_tick(TimePoint now) {
  tick_timer_->arm_at(now + kTickPeriod);
  stall_detector_.record_timer_start(now);
}

void FrameScheduler::on_tick() {
  const TimePoint now = runtime_.now();
  const Stall stall = stall_detector_.measure_stall(now);
  const Duration pool_wait = pool_wait_.get_wait();
  // Shorter waits are ordinary, and the hedge delay already includes them.
  const bool has_pool_backlog = pool_wait > timing_.get_median_latency() / 2;
  std::size_t kept_count = 0;
  // A sink may submit a frame, which invalidates iterators.
  for (std::size_t index = 0; index < active_frames_.size(); ++index) {  // NOLINT(modernize-loop-convert)
    if (index + kScanPrefetchDistance < active_frames_.size()) {
      __builtin_prefetch(active_frames_[index + kScanPrefetchDistance]);
      __builtin_prefetch(&active_frames_[index + kScanPrefetchDistance]->attempts);
    }
    PendingFrame& frame = *active_frames_[index];
    if (stall.duration > Duration::zero()) {
      for (SentAttempt& attempt : frame.attempts) {
        if (attempt.is_held_by_link()) {
          attempt.overdue_time += stall.get_timeout_extension(*attempt.link);
        }
        attempt.hedge_time += std::min(stall.duration, timing_.get_median_latency());
      }
    }
    if (now >= frame.next_check_time) {
      if (has_pool_backlog) {
        frame.allow_wait(pool_wait);
      }
      expire_attempts(frame, now);
      advance_frame(frame, now);
    }
    if (frame.stream != nullptr || frame.count_attempts(std::mem_fn(&SentAttempt::is_held_by_link)) > 0) {
      active_frames_[kept_count++] = &frame;
      continue;
    }
    frame.prepare_reuse();
    free_frames_.push_back(&frame);
  }
  active_frames_.resize(kept_count);
  if (kept_count > 0) {
    schedule_tick(now);
  }
}

// Also applies to cancelled attempts; otherwise successful hedges would hide a slow worker.
void FrameScheduler::expire_attempts(PendingFrame& frame, TimePoint now) {
  for (SentAttempt& attempt : frame.attempts) {
    if (attempt.state == State::kPending && now >= attempt.overdue_time) {
      frame.set_attempt_state(attempt, State::kOverdue);
    }
    if (attempt.state == State::kOverdue && now >= attempt.overdue_time + timing_.get_overdue_delay()) {
      WorkerLink& link = *attempt.link;
      frame.set_attempt_state(attempt, State::kTimedOut);
      counters_.timeouts.Increment();
      link.load.record_service_lower_bound(now, 2 * timing_.get_overdue_delay(), pool_.get_averages());
      if (!link.is_suspect) {
        health_.add_evidence(attempt.source.worker_incarnation, wire::FRAME_TIMEOUT);
        prober_.suspect_worker(link);
      }
    }
  }
}

void FrameScheduler::advance_frame(PendingFrame& frame, TimePoint now) {
  frame.next_check_time = now;
  if (frame.stream == nullptr) {
    return;
  }
  if (now + kTickPeriod > frame.deadline) {
    fail_frame(frame, now);
    return;
  }
  const auto is_on_time = [&](const SentAttempt& attempt) {
    return is_awaited(attempt) && now < attempt.hedge_time;
  };
  const auto is_output_on_time = [&](const SentAttempt& attempt) {
    return is_on_time(attempt) && !attempt.is_hash_only;
  };
  while (true) {
    const Demand demand =
        frame.verifier == nullptr ? Demand{} : frame.verifier->get_demand(frame.verification);
    if (frame.count_attempts(is_on_time) >= demand.result_count &&
        (!demand.needs_output || frame.count_attempts(is_output_on_time) > 0)) {
      break;
    }
    if (count_remaining_attempts(frame) == 0) {
      if (frame.count_attempts(is_awaited) == 0) {
        fail_frame(frame, now);
      }
      return;
    }
    if (!try_start_attempt(frame, now)) {
      return;
    }
  }
  frame.next_check_time = frame.deadline - kTickPeriod;
  for (const SentAttempt& attempt : frame.attempts) {
    if (attempt.is_held_by_link()) {
      frame.next_check_time = std::min({frame.next_check_time, attempt.hedge_time, attempt.overdue_time});
    }
  }
}

bool FrameScheduler::try_start_attempt(PendingFrame& frame, TimePoint now) {
  StreamContext& stream = *frame.stream;
  if (!stream.workers.get_face() || health_.get_update_age(now) > HealthView::kMaxUpdateAge ||
      (frame.deadline - now < timing_.get_median_latency() && frame.deadline - now < kFrameDeadline / 2)) {
    return false;
  }
  if (should_keep_previous_face(frame, now)) {
    return false;
  }
  const bool is_first_attempt = frame.attempts.size() < pool_.get_quorum_size();
  if (!is_first_attempt && !budget_.has_token(frame.is_burst || stream.is_input_suspect)) {
    counters_.budget_denials.Increment();
    return false;
  }
  const WorkerChoice selection = select_and_prepare(frame, now);
  if (selection.member == nullptr) {
    return false;
  }
  if (is_first_attempt) {
    budget_.record_first_attempt();
    counters_.first_attempts.Increment();
  } else {
    budget_.consume_token();
    (frame.attempts.back().is_unanswered() ? counters_.hedges : counters_.retries).Increment();
  }
  send_attempt(frame, selection, is_first_attempt, now);
  return true;
}

// An attempt with a changed face makes the earlier ones obsolete. A late one is more likely to finish than a
// replacement that has less than the normal time.
bool FrameScheduler::should_keep_previous_face(const PendingFrame& frame, TimePoint now) const {
  return frame.verifier != nullptr && frame.verification.face != frame.stream->workers.get_face() &&
         frame.deadline - now < timing_.get_overdue_delay() + pool_.get_cold_load_latency() &&
         frame.count_attempts(is_awaited) >= frame.verifier->get_demand(frame.verification).result_count;
}

// A Verification names one face version and one transform version. It is replaced, and its attempts
// become obsolete, if the face has changed or only workers of another version remain.
WorkerChoice FrameScheduler::select_and_prepare(PendingFrame& frame, TimePoint now) {
  AffinitySet& workers = frame.stream->workers;
  const bool is_current = frame.verifier != nullptr && frame.verification.face == workers.get_face();
  WorkerChoice selection = select_worker(frame, is_current ? frame.verifier : nullptr, pool_, now);
  if (selection.member == nullptr) {
    workers.refresh(now);
    selection = select_worker(frame, nullptr, pool_, now);
  }
  if (selection.member != nullptr &&
      (!is_current || &selection.member->link->get_verifier() != frame.verifier)) {
    frame.cancel_attempts();
    frame.verifier = &selection.member->link->get_verifier();
    frame.verification = frame.verifier->prepare_frame(frame.stream->id, frame.sequence, frame.input,
                                                       workers.get_face(), runtime_.generate_random());
  }
  return selection;
}

void FrameScheduler::send_attempt(PendingFrame& frame, const WorkerChoice& selection, bool is_first_attempt,
                                  TimePoint now) {
  WorkerLink& link = *selection.member->link;
  const Face& face = *frame.verification.face;
  const Duration remaining = frame.deadline - now;
  const Duration late_delay = timing_.get_overdue_delay() + selection.expected_delay;
  const Duration latest_hedge_delay =
      timing_.get_latest_hedge_delay(remaining, is_first_attempt, count_remaining_attempts(frame));
  // A burst attempt yields to every other, so its delay says nothing about the worker before the deadline.
  const SentAttempt attempt{
      .link = &link,
      .source = link.get_source(),
      .send_time = now,
      .hedge_time = now + std::min(late_delay, latest_hedge_delay),
      .overdue_time = now + (frame.is_burst ? std::max(late_delay, remaining) : late_delay),
      .allowed_wait = std::clamp(latest_hedge_delay - timing_.get_overdue_delay(), Duration::zero(),
                                 selection.expected_delay),
      .is_hash_only = is_first_attempt && frame.count_attempts(is_awaited) > 0,
      .is_cold = selection.member->hold->get_state(face) != FaceHold::State::kLoaded};
  link.load_face(*selection.member->hold, face);
  link.send_attempt(frame.get_attempt_id(frame.attempts.size()), frame.verification, remaining,
                    (attempt.is_hash_only ? kDispatchHashOnly : 0) | (frame.is_burst ? kDispatchBurst : 0));
  link.set_delivery_deadline(health_.get_delivery_deadline());
  frame.add_attempt(attempt);
}

void FrameScheduler::on_result(WorkerLink& link, const ResultHeader& header, const Buffer& output,
                               TimePoint now) {
  const std::size_t frame_index = (header.attempt_id & UINT32_MAX) / PendingFrame::kMaxAttemptCount;
  const std::size_t attempt_index = header.attempt_id % PendingFrame::kMaxAttemptCount;
  if (frame_index >= frames_.size()) {
    return;
  }
  PendingFrame& frame = frames_[frame_index];
  prefetch_object(frame);
  frame.working_set.prefetch();
  if (attempt_index >= frame.attempts.size() || frame.get_attempt_id(attempt_index) != header.attempt_id) {
    return;
  }
  // A result counts once, and only from the connection that the attempt was sent on: on_link_failed()
  // has ended every attempt of an earlier connection.
  SentAttempt& attempt = frame.attempts[attempt_index];
  if (!attempt.is_unanswered() || attempt.source.worker_incarnation != link.get_source().worker_incarnation) {
    return;
  }
  const bool was_overdue = attempt.state == State::kOverdue;
  if (header.status == ResultStatus::kOk) {
    frame.set_attempt_state(attempt, State::kVoted);
    handle_output(frame, attempt, link, header, output, now);
  } else {
    frame.set_attempt_state(attempt,
                            header.status == ResultStatus::kInvalidInput ? State::kWrong : State::kRefused);
    handle_refusal(frame, link, header.status);
    if (was_overdue && !frame.is_burst) {
      // The attempt never got a slot. Unblocking the link now would send frames into the same queue.
      prober_.suspect_worker(link);
    }
  }
  advance_frame(frame, now);
}

void FrameScheduler::handle_output(PendingFrame& frame, SentAttempt& attempt, WorkerLink& link,
                                   const ResultHeader& header, const Buffer& output, TimePoint now) {
  const Duration latency = now - attempt.send_time;
  const Duration service =
      latency - std::min<Duration>(std::chrono::microseconds(header.wait_microseconds), latency);
  if (attempt.is_obsolete) {
    link.load.record_service_lower_bound(now, service, pool_.get_averages());
    return;
  }
  Judgment judgment = frame.verifier->verify_result(frame.verification, header.binding, output,
                                                    attempt.is_hash_only, attempt.source);
  for (const std::uint64_t incarnation : judgment.wrong_worker_incarnations) {
    mark_wrong(frame, incarnation);
  }
  if (!is_wrong(attempt)) {
    link.load.record_service(now, service, pool_.get_averages());
    results_.record_result(service, latency - service);
    if (!attempt.is_cold && !frame.is_burst) {
      pool_wait_.record_wait(latency - service);
      timing_.record_latency(latency);
    }
  }
  if (judgment.frame && now <= frame.deadline) {
    complete_frame(frame, std::move(*judgment.frame), link);
  }
}

void FrameScheduler::handle_refusal(PendingFrame& frame, WorkerLink& link, ResultStatus status) {
  if (status != ResultStatus::kCancelled) {
    counters_.refusals.Increment();
  }
  if (status == ResultStatus::kDraining) {
    link.is_draining = true;
    pool_.update_eligibility(link);
  } else if (status == ResultStatus::kFaceMissing && frame.stream != nullptr) {
    for (const AffinitySet::Member& member : frame.stream->workers.get_members()) {
      if (member.link == &link) {
        member.hold->state = FaceHold::State::kAbsent;
      }
    }
  }
}

void FrameScheduler::mark_wrong(PendingFrame& frame, std::uint64_t worker_incarnation) {
  counters_.wrong_results.Increment();
  for (SentAttempt& attempt : frame.attempts) {
    if (attempt.source.worker_incarnation == worker_incarnation && attempt.state == State::kVoted &&
        !attempt.is_obsolete) {
      attempt.state = State::kWrong;
    }
  }
  WorkerLink* link = pool_.find_link(worker_incarnation);
  if (link != nullptr && !frame.stream->is_input_suspect) {
    prober_.suspect_worker(*link);
  }
}

void FrameScheduler::on_link_failed(const WorkerLink& link) {
  const TimePoint now = runtime_.now();
  for (PendingFrame* frame : active_frames_) {
    for (SentAttempt& attempt : frame->attempts) {
      if (attempt.is_unanswered() &&
          attempt.source.worker_incarnation == link.get_source().worker_incarnation) {
        frame->set_attempt_state(attempt, State::kRefused);
        counters_.lost_attempts.Increment();
        // The retry waits for the next tick, by which time other failed links are known too.
        frame->next_check_time = now;
      }
    }
  }
}

void FrameScheduler::complete_frame(PendingFrame& frame, VerifiedFrame verified, const WorkerLink& link) {
  StreamContext& stream = *frame.stream;
  // Only now is it known that the input can be processed, so that a wrong result accuses its worker.
  for (const SentAttempt& attempt : frame.attempts) {
    WorkerLink* wrong_link = is_wrong(attempt) ? pool_.find_link(attempt.source.worker_incarnation) : nullptr;
    if (wrong_link != nullptr) {
      health_.add_evidence(attempt.source.worker_incarnation, wire::FRAME_WRONG,
                           stream.workers.get_creator());
      prober_.suspect_worker(*wrong_link);
    }
  }
  stream.is_input_suspect = false;
  frame.finish();
  stream.sink.on_frame_verified(std::move(verified), link.get_name());
}

void FrameScheduler::fail_frame(PendingFrame& frame, TimePoint now) {
  StreamContext& stream = *frame.stream;
  const std::uint32_t wrong_count = frame.count_attempts(is_wrong);
  BlackReason reason = BlackReason::kDeadline;
  if (wrong_count > 0) {
    reason = BlackReason::kUnverified;
  } else if (health_.get_update_age(now) > HealthView::kMaxUpdateAge) {
    reason = BlackReason::kStaleHealth;
  } else if (!stream.workers.get_face()) {
    reason = BlackReason::kNoFace;
  } else if (frame.attempts.empty() && select_worker(frame, nullptr, pool_, now).member == nullptr) {
    reason = BlackReason::kNoWorker;
  }
  stream.is_input_suspect |= wrong_count > kMaxWrongCount;
  frame.finish();
  stream.sink.on_frame_failed(frame.sequence, reason);
}

}  // namespace privacy_relay
