#include "dispatch/pending_frame.h"

#include <utility>

#include "frame/frame.h"

namespace privacy_relay {

void PendingFrame::add_attempt(const SentAttempt& attempt) {
  attempts.push_back(attempt);
  ++attempt.link->pending_count;
  attempt.link->pending_burst_count += is_burst ? 1 : 0;
}

void PendingFrame::set_attempt_state(SentAttempt& attempt, SentAttempt::State state) const {
  const bool was_held = attempt.is_held_by_link();
  if (std::exchange(attempt.state, state) == SentAttempt::State::kOverdue) {
    --attempt.link->overdue_count;
  }
  if (state == SentAttempt::State::kOverdue) {
    ++attempt.link->overdue_count;
  } else if (was_held) {
    --attempt.link->pending_count;
    attempt.link->pending_burst_count -= is_burst ? 1 : 0;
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

void PendingFrame::update_working_set() {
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
  --stream->unfinished_count;
  stream->unfinished_excess_count -= is_excess ? 1 : 0;
  stream = nullptr;
  input = {};
  verifier = nullptr;
  verification = {};
}

void PendingFrame::prepare_reuse() {
  attempts.clear();
  // The top bit of an attempt ID marks a canary.
  generation = (generation + 1) & 0x7fff'ffffU;
}

}  // namespace privacy_relay
