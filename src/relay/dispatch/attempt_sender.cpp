#include "relay/dispatch/attempt_sender.h"

#include <algorithm>

namespace privacy_relay::dispatch {

bool AttemptSender::try_start_attempt(PendingFrame& frame, TimePoint now) {
  const StreamContext& stream = *frame.stream;
  const Duration remaining = frame.deadline - now;
  if (!stream.workers.get_face() ||
      remaining < std::min(context_.timing.get_median_latency(), kFrameDeadline / 2) ||
      should_keep_previous_face(frame, now)) {
    return false;
  }
  AttemptCounters& counters = context_.counters;
  const bool is_first_attempt = frame.attempts.size() < frame.get_demand().quorum_size;
  if (!is_first_attempt && !budget_.has_token(frame.is_burst || stream.is_input_suspect(now))) {
    counters.budget_denials.Increment();
    return false;
  }
  const WorkerChoice selection = select_and_prepare(frame, now);
  if (selection.member == nullptr) {
    return false;
  }
  if (is_first_attempt) {
    budget_.record_first_attempt();
    counters.first_attempts.Increment();
  } else {
    budget_.consume_token();
    (frame.attempts.back().is_unanswered() ? counters.hedges : counters.retries).Increment();
  }
  send_attempt(frame, selection, is_first_attempt, now);
  return true;
}

void AttemptSender::prepare_canary(PendingFrame& canary, const PendingFrame& frame, TimePoint now) {
  canary.start_canary(*frame.stream, now);
  context_.counters.hold_canaries.Increment();
  canary.verifier = frame.verifier;
  canary.verification = frame.verifier->prepare_hold_canary(
      StreamId{to_integer(frame.stream->id) | kCanaryIdBit}, frame.sequence, frame.stream->workers.get_face(),
      context_.runtime.generate_random());
}

void AttemptSender::start_canary(PendingFrame& canary, const PendingFrame& frame, TimePoint now) {
  prepare_canary(canary, frame, now);
  for (const AffinitySet::Member& member : frame.stream->workers.get_members()) {
    const auto is_on_member = [&](const SentAttempt& attempt) {
      return attempt.is_executed() && attempt.is_from(*member.link);
    };
    if (member.link->accepts_frames(now) && frame.count_attempts(is_on_member) > 0) {
      send_attempt(canary, {&member}, true, now);
      return;
    }
  }
}

// A leak needs a fault on every worker of the frame, so any one of them can expose it.
void AttemptSender::start_own_canary_if_due(FrameTable& frames, PendingFrame& frame, TimePoint now) {
  using CanaryState = SentAttempt::CanaryState;
  const auto may_release_frame = [&](const SentAttempt& attempt) {
    const bool is_on_time = attempt.is_awaited() && now < attempt.hedge_time;
    return attempt.canary_state == CanaryState::kPending
               ? (is_on_time || attempt.has_vote()) &&
                     now < frame.canary_time + (attempt.hedge_time - attempt.send_time)
               : attempt.canary_state == CanaryState::kPassed && is_on_time;
  };
  const bool is_first = std::ranges::count(frame.attempts, CanaryState::kNone, &SentAttempt::canary_state) ==
                        std::ssize(frame.attempts);
  if (frame.count_attempts(may_release_frame) > 0 ||
      (!is_first && !budget_.has_token(frame.is_burst || frame.stream->is_input_suspect(now)))) {
    return;
  }
  const AffinitySet::Member* selected_member = nullptr;
  std::size_t selected_index = 0;
  std::pair min_cost(true, UINT32_MAX);
  for (const AffinitySet::Member& member : frame.stream->workers.get_members()) {
    for (std::size_t index = 0; index < frame.attempts.size(); ++index) {
      const SentAttempt& attempt = frame.attempts[index];
      const std::pair cost(!attempt.has_vote(), member.link->get_pending_count());
      if (attempt.is_from(*member.link) && attempt.canary_state == CanaryState::kNone && cost < min_cost &&
          (attempt.has_vote() || (attempt.is_awaited() && now < attempt.hedge_time)) &&
          member.link->accepts_frames(now)) {
        std::tie(selected_member, selected_index, min_cost) = std::tuple(&member, index, cost);
      }
    }
  }
  if (selected_member == nullptr) {
    return;
  }
  if (!is_first) {
    budget_.consume_token();
  }
  frame.attempts[selected_index].canary_state = CanaryState::kPending;
  frame.canary_time = now;
  PendingFrame& canary = frames.add_frame();
  prepare_canary(canary, frame, now);
  canary.followed_attempt_id = frame.get_attempt_id(selected_index);
  // With the same priority and a later deadline, it cannot overtake the frame in the worker's queue.
  canary.is_burst = frame.is_burst;
  send_attempt(canary, {selected_member}, true, now);
}

void AttemptSender::run_maintenance(Duration elapsed, std::size_t stream_count) {
  budget_.set_stream_count(stream_count);
  budget_.record_elapsed_time(elapsed);
}

// An attempt with a changed face makes the earlier ones obsolete. A late one is more likely to finish than a
// replacement that has less than the normal time.
bool AttemptSender::should_keep_previous_face(const PendingFrame& frame, TimePoint now) const {
  return frame.verifier != nullptr && frame.verification.face != frame.stream->workers.get_face() &&
         frame.deadline - now < context_.timing.get_overdue_delay() + context_.pool.get_cold_load_latency() &&
         frame.count_attempts(&SentAttempt::is_awaited) >= frame.get_demand().result_count;
}

// A Verification names one face version and one transform version. It is replaced, and its attempts
// become obsolete, if the face has changed or only workers of another version remain.
WorkerChoice AttemptSender::select_and_prepare(PendingFrame& frame, TimePoint now) {
  AffinitySet& workers = frame.stream->workers;
  const bool is_current = frame.verifier != nullptr && frame.verification.face == workers.get_face();
  if (frame.is_canary) {
    return is_current ? select_worker(frame, frame.verifier, context_.pool, now) : WorkerChoice{};
  }
  WorkerChoice selection = select_worker(frame, is_current ? frame.verifier : nullptr, context_.pool, now);
  if (selection.member == nullptr) {
    workers.refresh(now);
    selection = select_worker(frame, nullptr, context_.pool, now);
  }
  if (selection.member != nullptr &&
      (!is_current || &selection.member->link->get_verifier() != frame.verifier)) {
    frame.cancel_attempts();
    frame.verifier = &selection.member->link->get_verifier();
    frame.verification =
        frame.verifier->prepare_frame(frame.stream->id, frame.sequence, frame.input, workers.get_face(),
                                      context_.runtime.generate_random());
  }
  return selection;
}

void AttemptSender::send_attempt(PendingFrame& frame, const WorkerChoice& selection, bool is_first_attempt,
                                 TimePoint now) {
  const HedgeTiming& timing = context_.timing;
  WorkerLink& link = *selection.member->link;
  const Face& face = *frame.verification.face;
  const Duration remaining = frame.deadline - now;
  const Duration late_delay = timing.get_overdue_delay() + selection.expected_delay;
  const Duration latest_hedge_delay =
      timing.get_latest_hedge_delay(remaining, is_first_attempt, frame.count_remaining_attempts());
  // A burst attempt yields to every other, so its delay says nothing about the worker before the deadline.
  const SentAttempt attempt{
      .link = &link,
      .source = link.get_source(),
      .send_time = now,
      .hedge_time = now + std::min(late_delay, latest_hedge_delay),
      .overdue_time = now + (frame.is_burst ? std::max(late_delay, remaining) : late_delay),
      .allowed_wait = std::clamp(latest_hedge_delay - timing.get_overdue_delay(), Duration::zero(),
                                 selection.expected_delay),
      .is_cold = selection.member->hold->get_state(face) != FaceHold::State::kLoaded};
  link.load_face(*selection.member->hold, face);
  link.send_attempt(frame.get_attempt_id(frame.attempts.size()), frame.verification, remaining,
                    kDispatchAllowPatch | (frame.is_burst ? kDispatchBurst : 0));
  frame.add_attempt(attempt);
}

}  // namespace privacy_relay::dispatch
