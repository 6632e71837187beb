#include "relay/dispatch/worker_health.h"

#include <algorithm>
#include <utility>

#include "protocol/pool_parameters.h"
#include "protocol/verdict_table.h"

namespace privacy_relay::dispatch {
namespace {

constexpr Duration kRefusalRetryDelay = 50ms;
constexpr std::uint32_t kReadmissionPassCount = 3;
// The error score rises only on a worker that fails more than one frame in this many.
constexpr double kFramesPerToleratedError = 16;
constexpr double kMaxErrorScore = 4;

}  // namespace

void WorkerHealth::record_pass(TimePoint due_time, TimePoint send_time, double jitter) {
  timeout_count_ = 0;
  has_retried_early_ = false;
  first_miss_time_.reset();
  if (send_time < release_time_) {
    return;
  }
  pass_time_ = send_time;
  required_pass_count_ -= std::min(required_pass_count_, 1U);
  if (required_pass_count_ == 0) {
    state_ = State::kHealthy;
    next_canary_time_ = due_time + from_seconds(to_seconds(kHealthyCanaryPeriod) * (0.9 + 0.2 * jitter));
  }
}

void WorkerHealth::record_timeout(TimePoint send_time, bool is_evidence) {
  timeout_count_ += is_evidence ? 1 : 0;
  block_frames(send_time, 1);
  const bool is_silent = record_missed_canary(send_time) && frame_answer_time_ < send_time;
  next_canary_time_ = is_silent ? send_time + kHealthyCanaryPeriod : send_time;
}

void WorkerHealth::record_refusal(TimePoint send_time, TimePoint now) {
  if (!is_usable(now)) {
    block_frames(send_time, 1);
    record_missed_canary(send_time);
  }
  next_canary_time_ = now + kRefusalRetryDelay;
}

// The run is measured between send times, so a stall of this relay cannot complete it without another miss.
bool WorkerHealth::record_missed_canary(TimePoint send_time) {
  first_miss_time_ = first_miss_time_.value_or(send_time);
  const bool has_failed = send_time - *first_miss_time_ >= (kFailureTimeoutCount - 1) * kCanaryTimeout;
  if (has_failed) {
    mark_unavailable();
  }
  return has_failed;
}

// Only once: on a congested link every answer is late, and more canaries would keep it so.
void WorkerHealth::record_late_answer(TimePoint now) {
  if (required_pass_count_ > 0 && next_canary_time_ > now && !std::exchange(has_retried_early_, true)) {
    next_canary_time_ = now;
  }
}

void WorkerHealth::record_disconnection(TimePoint now) {
  pass_time_ = TimePoint::min();
  block_frames(now, 1);
  mark_unavailable();
}

void WorkerHealth::mark_unavailable() {
  if (state_ != State::kQuarantined) {
    state_ = State::kUnavailable;
  }
}

void WorkerHealth::record_correct_frame() {
  error_score_ = std::max(error_score_ - 1 / kFramesPerToleratedError, 0.0);
}

bool WorkerHealth::suspend(TimePoint now) {
  if (required_pass_count_ > 0) {
    return false;
  }
  error_score_ = std::min(error_score_ + 1, kMaxErrorScore);
  block_frames(now, static_cast<std::uint32_t>(error_score_));
  return true;
}

// Two creators are required, so that one creator's inputs cannot quarantine a worker.
void WorkerHealth::record_wrong_frame(CreatorId creator, TimePoint now) {
  if (std::exchange(last_wrong_creator_, creator) != creator && error_score_ >= kMaxErrorScore) {
    quarantine(now + kQuarantineDuration, wire::CAUSE_WRONG_FRAMES);
  }
}

void WorkerHealth::request_canary(TimePoint failure_time) {
  if (pass_time_ < failure_time && required_pass_count_ == 0) {
    next_canary_time_ = std::min(next_canary_time_, failure_time);
  }
}

void WorkerHealth::quarantine(TimePoint release_time, wire::QuarantineCause cause) {
  if (pass_time_ < release_time) {
    block_frames(release_time, kReadmissionPassCount);
    state_ = State::kQuarantined;
    quarantine_cause_ = cause;
  }
}

void WorkerHealth::block_frames(TimePoint release_time, std::uint32_t pass_count) {
  if (pass_time_ >= release_time) {
    return;
  }
  if (required_pass_count_ == 0) {
    next_canary_time_ = release_time;
  }
  release_time_ = std::max(release_time_, release_time);
  required_pass_count_ = std::max(required_pass_count_, pass_count);
}

}  // namespace privacy_relay::dispatch
