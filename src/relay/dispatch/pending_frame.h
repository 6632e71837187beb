// The state of a frame between its submission and the end of its last attempt.
#pragma once

#include <algorithm>

#include "relay/dispatch/affinity_set.h"
#include "relay/dispatch/dispatcher.h"

namespace privacy_relay::dispatch {

// What the scheduler knows about a stream.
struct StreamContext {
  StreamId id;
  double frames_per_second;
  OutcomeSink& sink;
  AffinitySet workers;
  std::uint32_t unfinished_count = 0;
  std::uint32_t unfinished_excess_count = 0;
  std::uint32_t burst_length = 0;
  // A recent frame was wrong on several workers, so this stream's input, not a worker, may be at fault.
  TimePoint suspicion_end_time = TimePoint::min();

  [[nodiscard]] bool is_input_suspect(TimePoint now) const { return now < suspicion_end_time; }
};

struct SentAttempt {
  enum class State : std::uint8_t {
    kPending,
    kOverdue,   // Blocks new frames on the link.
    kTimedOut,  // Released from the link; a result is still accepted.
    kVoted,     // Its result awaits the agreement of another worker.
    kWrong,
    kRefused,  // Not executed, or lost with its connection.
  };

  // Of the canary that follows this attempt on its worker.
  enum class CanaryState : std::uint8_t { kNone, kPending, kPassed, kFailed };

  [[nodiscard]] bool is_held_by_link() const { return state == State::kPending || state == State::kOverdue; }
  [[nodiscard]] bool is_unanswered() const { return is_held_by_link() || state == State::kTimedOut; }
  [[nodiscard]] bool is_awaited() const { return is_unanswered() && !is_obsolete; }
  [[nodiscard]] bool is_executed() const { return state != State::kRefused && !is_obsolete; }
  [[nodiscard]] bool has_vote() const { return state == State::kVoted && !is_obsolete; }
  [[nodiscard]] bool is_wrong() const { return state == State::kWrong; }
  [[nodiscard]] bool is_from(const WorkerLink& other) const {
    return source.worker_incarnation == other.get_source().worker_incarnation;
  }

  WorkerLink* link = nullptr;  // Valid only while is_held_by_link().
  verify::ResultSource source;
  TimePoint send_time;
  TimePoint hedge_time;
  TimePoint overdue_time;
  Duration allowed_wait;  // The queueing time that hedge_time allows for.
  State state = State::kPending;
  CanaryState canary_state = CanaryState::kNone;
  bool is_cold = false;  // Sent before the face was loaded.
  bool has_suspended_link = false;
  bool is_obsolete = false;  // Its result is no longer needed, or belongs to an earlier Verification.
};

struct PendingFrame {
  // Includes refused attempts.
  static constexpr std::size_t kMaxAttemptCount = 8;
  // Executed attempts beyond the quorum.
  static constexpr std::uint32_t kMaxExtraAttemptCount = 3;
  // Wrong results beyond which the input, not a worker, is suspected.
  static constexpr std::uint32_t kMaxWrongCount = 2;

  // The frame is part of a burst if `owner` already has `max_unfinished_count` unfinished frames.
  void start(StreamContext& owner, SequenceNumber frame_sequence, Buffer frame_input,
             TimePoint frame_deadline, double max_unfinished_count);
  // A canary uses the workers of `owner`, and has no outcome.
  void start_canary(StreamContext& owner, TimePoint now);

  [[nodiscard]] verify::Demand get_demand() const {
    return verifier == nullptr ? verify::Demand{} : verifier->get_demand(verification);
  }
  [[nodiscard]] std::uint32_t count_remaining_attempts() const;

  template <typename Predicate>
  [[nodiscard]] std::uint32_t count_attempts(Predicate predicate) const {
    return static_cast<std::uint32_t>(std::ranges::count_if(attempts, predicate));
  }

  // Bits 0 to 2 are `attempt_index`, 3 to 31 the frame's index and 32 to 62 its generation.
  [[nodiscard]] std::uint64_t get_attempt_id(std::size_t attempt_index) const {
    return std::uint64_t{generation} << 32U | (index * kMaxAttemptCount + attempt_index);
  }

  // These two keep the attempt counts of each WorkerLink.
  void add_attempt(const SentAttempt& attempt);
  void set_attempt_state(SentAttempt& attempt, SentAttempt::State state) const;

  // Postpones the hedge and overdue times of each attempt that allows for less queueing than `wait`.
  void allow_wait(Duration wait);

  // Makes every attempt obsolete. Links stay charged with them until the workers respond.
  void cancel_attempts();
  // Cancels the attempts, releases the buffers and detaches the frame from its stream.
  void finish();
  // Invalidates every attempt ID. Requires that no attempt is held by a link.
  void prepare_reuse();

  StreamContext* stream = nullptr;  // Null once the frame is finished.
  TimePoint deadline;
  TimePoint next_check_time;
  TimePoint canary_time;   // When a canary last followed one of its attempts.
  bool is_excess = false;  // Beyond the unfinished frames that the frame rate explains.
  bool is_burst = false;
  bool is_canary = false;
  std::uint32_t burst_position = 0;                  // From 1 in its stream's burst; 0 outside of a burst.
  std::uint32_t index = 0;                           // In the scheduler's table.
  std::uint32_t generation = 0;                      // Distinguishes successive frames at one index.
  std::optional<std::uint64_t> followed_attempt_id;  // Of a canary that tests the worker of that attempt.
  SequenceNumber sequence{};
  Buffer input;
  verify::Verifier* verifier = nullptr;  // Null until the first attempt.
  WorkingSet working_set;                // What a result will access.
  verify::Verification verification;
  absl::InlinedVector<SentAttempt, kMaxAttemptCount> attempts;
};

}  // namespace privacy_relay::dispatch
