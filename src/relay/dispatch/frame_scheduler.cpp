#include "relay/dispatch/frame_scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "content/frame/frame.h"

namespace privacy_relay::dispatch {
namespace {

// One scan of the frames in flight replaces several timer operations for each frame.
constexpr Duration kTickPeriod = 2ms;
// Unfinished frames that a stream may have beyond its normal number before further ones are a burst.
constexpr double kBurstThreshold = 2;
// One canary serves every earlier held frame, so a relay needs few.
constexpr Duration kMinCanaryInterval = 20ms;
// A verified frame does not end the suspicion, because only some frames of an input may be wrong.
constexpr Duration kInputSuspicionDuration = 10s;
constexpr Duration kWarningInterval = 60s;

}  // namespace

FrameScheduler::FrameScheduler(Runtime& runtime, WorkerPool& pool, VerdictExchange& exchange,
                               const Metrics& metrics)
    : context_{runtime, pool, exchange, AttemptCounters(metrics)},
      tick_timer_(runtime.create_timer([this] { on_tick(); })) {}

void FrameScheduler::submit_frame(StreamContext& stream, SequenceNumber sequence, Buffer input,
                                  TimePoint deadline) {
  const TimePoint now = context_.runtime.now();
  if (!context_.pool.can_verify_frame(input.view())) {
    reject_frame(stream, sequence, input.size(), now);
    return;
  }
  if (frames_.empty()) {
    schedule_tick(now);
  }
  PendingFrame& frame = frames_.add_frame();
  frame.start(stream, sequence, std::move(input), deadline,
              kBurstThreshold + stream.frames_per_second * to_seconds(context_.timing.get_overdue_delay()));
  has_new_burst_frames_ |= frame.is_burst;
  advance_frame(frame, now);
}

void FrameScheduler::reject_frame(StreamContext& stream, SequenceNumber sequence, std::size_t byte_count,
                                  TimePoint now) {
  if (now >= next_warning_time_) {
    next_warning_time_ = now + kWarningInterval;
    spdlog::warn(
        "a frame of {} bytes of stream {} is black: with witness and no checker, two copies of a frame and "
        "its decoys must fit into {} tiles",
        byte_count, to_integer(stream.id), kMaxDispatchedTileCount);
  }
  stream.sink.on_frame_failed(sequence, BlackReason::kInvalidInput);
}

void FrameScheduler::cancel_frames(const StreamContext& stream) {
  frames_.visit_frames([&](PendingFrame& frame) {
    if (frame.stream == &stream) {
      frame.finish();
    }
  });
}

void FrameScheduler::on_result(WorkerLink& link, const ResultHeader& header, const Buffer& body,
                               TimePoint arrival_time) {
  const auto [frame, attempt] = frames_.find_attempt(header.attempt_id);
  if (frame == nullptr) {
    return;
  }
  std::optional<verify::VerifiedFrame> verified =
      result_handler_.handle_result(*frame, *attempt, link, header, body, arrival_time);
  apply_own_canary(*frame, *attempt);
  const TimePoint now = context_.runtime.now();
  if (verified && now <= frame->deadline) {
    complete_frame(*frame, std::move(*verified));
  }
  advance_frame(*frame, now);
}

void FrameScheduler::on_link_failed(const WorkerLink& link) {
  const TimePoint now = context_.runtime.now();
  frames_.visit_frames([&](PendingFrame& frame) {
    for (SentAttempt& attempt : frame.attempts) {
      if (attempt.is_unanswered() && attempt.is_from(link)) {
        frame.set_attempt_state(attempt, SentAttempt::State::kRefused);
        context_.counters.lost_attempts.Increment();
        // The retry waits for the next tick, by which time other failed links are known too.
        frame.next_check_time = now;
      }
    }
  });
}

void FrameScheduler::run_maintenance(Duration elapsed, std::size_t stream_count) {
  sender_.run_maintenance(elapsed, stream_count);
}

bool FrameScheduler::has_idle_capacity(Duration remaining_time) const {
  // Without frames the estimate is stale. A hedge that waits longer gains little, and delays other frames.
  return frames_.empty() || context_.pool_wait.get_wait() <= remaining_time / 6;
}

void FrameScheduler::schedule_tick(TimePoint now) {
  tick_timer_->arm_at(now + kTickPeriod);
}

void FrameScheduler::on_tick() {
  const TimePoint now = context_.runtime.now();
  const Duration median_latency = context_.timing.get_median_latency();
  const Duration pool_wait = context_.pool_wait.get_wait();
  if (std::exchange(has_new_burst_frames_, false)) {
    frames_.interleave_bursts();
  }
  frames_.visit_frames([&](PendingFrame& frame) {
    if (now < frame.next_check_time) {
      return;
    }
    // Shorter waits are ordinary, and the hedge delay already includes them.
    if (pool_wait > median_latency / 2) {
      frame.allow_wait(pool_wait);
    }
    result_handler_.expire_attempts(frame, now);
    advance_frame(frame, now);
    send_canary_if_needed(frame, now);
  });
  frames_.remove_finished_frames();
  if (!frames_.empty()) {
    schedule_tick(now);
  }
}

void FrameScheduler::advance_frame(PendingFrame& frame, TimePoint now) {
  frame.next_check_time = now;
  if (frame.stream == nullptr) {
    return;
  }
  verify::Demand demand = frame.get_demand();
  if (!frame.followed_attempt_id) {
    context_.pool.get_meter().record_quorum(demand.quorum_size);
  }
  if (demand.result_count == 0) {
    advance_held_frame(frame, now);
    return;
  }
  if (now + kTickPeriod > frame.deadline) {
    fail_frame(frame, now);
    return;
  }
  const auto is_on_time = [&](const SentAttempt& attempt) {
    return attempt.is_awaited() && now < attempt.hedge_time;
  };
  for (; frame.count_attempts(is_on_time) < demand.result_count; demand = frame.get_demand()) {
    if (frame.count_remaining_attempts() == 0) {
      if (frame.count_attempts(&SentAttempt::is_awaited) == 0) {
        fail_frame(frame, now);
      }
      return;
    }
    if (!sender_.try_start_attempt(frame, now)) {
      return;
    }
  }
  frame.next_check_time = frame.deadline - kTickPeriod;
  if (demand.needs_own_canary) {
    // Without waiting for a tick, because the canary misses a fault that ends in between.
    sender_.start_own_canary_if_due(frames_, frame, now);
    frame.next_check_time = now;
  } else if (demand.needs_canary) {
    frame.next_check_time = std::min(frame.next_check_time, last_canary_time_ + kMinCanaryInterval);
  }
  for (const SentAttempt& attempt : frame.attempts) {
    if (attempt.is_held_by_link()) {
      frame.next_check_time = std::min({frame.next_check_time, attempt.hedge_time, attempt.overdue_time});
    }
  }
}

void FrameScheduler::advance_held_frame(PendingFrame& frame, TimePoint now) {
  if (frame.is_canary) {
    result_handler_.report_wrong_workers(frame);
    frame.finish();
    return;
  }
  // A tick may be late, so a frame that only waits for time to pass is released well before its deadline.
  const bool is_near_deadline = now + kMinCanaryInterval > frame.deadline;
  std::optional<verify::VerifiedFrame> verified =
      frame.verifier->release_frame(frame.verification, now, is_near_deadline);
  if (verified && now <= frame.deadline) {
    context_.counters.late_releases.Increment(is_near_deadline ? 1 : 0);
    complete_frame(frame, std::move(*verified));
  } else if (now + kTickPeriod > frame.deadline) {
    fail_frame(frame, now);
  }
}

void FrameScheduler::send_canary_if_needed(PendingFrame& frame, TimePoint now) {
  if (frame.stream == nullptr || frame.attempts.empty() || !frame.stream->workers.get_face()) {
    return;
  }
  const bool is_shared_due = now >= last_canary_time_ + kMinCanaryInterval;
  const verify::Demand demand = frame.get_demand();
  if (demand.needs_own_canary) {
    sender_.start_own_canary_if_due(frames_, frame, now);
  } else if (demand.needs_canary && is_shared_due &&
             // While the frame's results are outstanding, so is that of a canary that was sent after them.
             (demand.result_count == 0 || frame.attempts.back().send_time >= last_canary_time_)) {
    last_canary_time_ = now;
    sender_.start_canary(frames_.add_frame(), frame, now);
  }
}

void FrameScheduler::apply_own_canary(PendingFrame& frame, SentAttempt& attempt) {
  FrameTable::Entry followed{&frame, &attempt};
  if (frame.followed_attempt_id) {
    followed = frames_.find_attempt(*frame.followed_attempt_id);
    // A retry is on another worker.
    if (followed.attempt == nullptr || &attempt != &frame.attempts.front()) {
      return;
    }
    followed.attempt->canary_state =
        attempt.has_vote() ? SentAttempt::CanaryState::kPassed : SentAttempt::CanaryState::kFailed;
  }
  if (followed.attempt->canary_state == SentAttempt::CanaryState::kPassed && followed.attempt->has_vote()) {
    followed.frame->verification.record_own_canary(followed.attempt->source.worker_incarnation);
  }
}

void FrameScheduler::complete_frame(PendingFrame& frame, verify::VerifiedFrame verified) {
  StreamContext& stream = *frame.stream;
  std::string worker_names;
  for (const SentAttempt& attempt : frame.attempts) {
    if (attempt.has_vote()) {
      const WorkerLink* link = context_.pool.find_link(attempt.source.worker_incarnation);
      // c_str() ends a name at a zero byte, so that a worker cannot pose as two.
      worker_names.append(worker_names.empty() ? 0 : 1, '\0')
          .append(link != nullptr ? link->get_name().c_str() : "?");
    }
  }
  result_handler_.report_wrong_workers(frame);
  frame.finish();
  stream.sink.on_frame_verified(std::move(verified), worker_names);
}

void FrameScheduler::fail_frame(PendingFrame& frame, TimePoint now) {
  if (frame.is_canary) {
    frame.finish();
    return;
  }
  StreamContext& stream = *frame.stream;
  const std::uint32_t wrong_count = frame.count_attempts(&SentAttempt::is_wrong);
  BlackReason reason = BlackReason::kDeadline;
  if (wrong_count > 0 || frame.count_attempts(&SentAttempt::has_vote) > 1) {
    reason = BlackReason::kUnverified;
  } else if (!stream.workers.get_face()) {
    reason = BlackReason::kNoFace;
  } else if (frame.attempts.empty()) {
    const WorkerChoice choice = select_worker(frame, nullptr, context_.pool, now);
    reason = choice.member != nullptr || choice.has_full_burst_window ? reason : BlackReason::kNoWorker;
  }
  if (wrong_count > PendingFrame::kMaxWrongCount ||
      (wrong_count > 1 && frame.count_attempts(&SentAttempt::has_vote) == 0)) {
    stream.suspicion_end_time = now + kInputSuspicionDuration;
  }
  frame.finish();
  stream.sink.on_frame_failed(frame.sequence, reason);
}

}  // namespace privacy_relay::dispatch
