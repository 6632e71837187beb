#include "relay/dispatch/pending_frame.h"

#include <utility>

#include "content/frame/frame.h"

namespace privacy_relay::dispatch {

void PendingFrame::start(StreamContext& owner, SequenceNumber frame_sequence, Buffer frame_input,
                         TimePoint frame_deadline, double max_unfinished_count) {
  stream = &owner;
  sequence = frame_sequence;
  input = std::move(frame_input);
  deadline = frame_deadline;
  is_canary = false;
  is_excess = stream->unfinished_count++ >= max_unfinished_count;
  stream->unfinished_excess_count += is_excess ? 1 : 0;
  // A later frame cannot be emitted before the excess frames, so it must not overtake them at a worker.
  is_burst = stream->unfinished_excess_count > 0;
  burst_position = stream->burst_length = is_burst ? stream->burst_length + 1 : 0;
  working_set.clear();
  working_set.add_range(stream, sizeof(StreamContext));
  working_set.add_range(input.get_reference_count_address(), 1);
  working_set.add_range(input.data(), kFrameHeaderBytes);
  if (const FacePointer& face = stream->workers.get_face()) {
    working_set.add_object(*face);
    working_set.add_range(face->reference.data(), 1);
  }
  stream->sink.list_outcome_working_set(working_set);
}

void PendingFrame::start_canary(StreamContext& owner, TimePoint now) {
  stream = &owner;
  deadline = now + kFrameDeadline;
  next_check_time = now;
  is_canary = true;
  is_excess = is_burst = false;
  burst_position = 0;
  working_set.clear();
}

std::uint32_t PendingFrame::count_remaining_attempts() const {
  // Rare errors of several workers can coincide, so only an input that has failed before gets no last
  // attempt.
  const bool has_failed_before = is_canary || stream->is_input_suspect(deadline);
  if (attempts.size() == kMaxAttemptCount ||
      count_attempts(&SentAttempt::is_wrong) > kMaxWrongCount + (has_failed_before ? 0 : 1)) {
    return 0;
  }
  // No other worker's result can replace that of such a canary. It can only confirm that an answer was wrong.
  if (followed_attempt_id && count_attempts(&SentAttempt::is_wrong) != 1) {
    return 0;
  }
  const std::uint32_t max_count = get_demand().quorum_size + kMaxExtraAttemptCount;
  return max_count - std::min(max_count, count_attempts(&SentAttempt::is_executed));
}

void PendingFrame::add_attempt(const SentAttempt& attempt) {
  attempts.push_back(attempt);
  attempt.link->add_pending_attempt(is_burst);
}

void PendingFrame::set_attempt_state(SentAttempt& attempt, SentAttempt::State state) const {
  const bool was_held = attempt.is_held_by_link();
  if (std::exchange(attempt.state, state) == SentAttempt::State::kOverdue) {
    attempt.link->remove_overdue_attempt();
  }
  if (state == SentAttempt::State::kOverdue) {
    attempt.link->add_overdue_attempt();
  } else if (was_held) {
    attempt.link->remove_pending_attempt(is_burst);
    attempt.link = nullptr;
  }
}

void PendingFrame::allow_wait(Duration wait) {
  for (SentAttempt& attempt : attempts) {
    const Duration extension = std::max(wait - attempt.allowed_wait, Duration::zero());
    attempt.allowed_wait += extension;
    attempt.hedge_time += extension;
    attempt.overdue_time += extension;
  }
}

void PendingFrame::cancel_attempts() {
  for (std::size_t attempt_index = 0; attempt_index < attempts.size(); ++attempt_index) {
    SentAttempt& attempt = attempts[attempt_index];
    if (!std::exchange(attempt.is_obsolete, true) && attempt.is_held_by_link()) {
      attempt.link->cancel_attempt(get_attempt_id(attempt_index));
    }
  }
}

void PendingFrame::finish() {
  cancel_attempts();
  stream->unfinished_count -= is_canary ? 0 : 1;
  stream->unfinished_excess_count -= is_excess ? 1 : 0;
  stream = nullptr;
  input = {};
  verifier = nullptr;
  verification = {};
}

void PendingFrame::prepare_reuse() {
  attempts.clear();
  followed_attempt_id.reset();
  // The top bit of an attempt ID marks a canary.
  generation = (generation + 1) & 0x7fff'ffffU;
}

}  // namespace privacy_relay::dispatch
