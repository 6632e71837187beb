#include "controller/health/worker_verdict.h"

#include <algorithm>

namespace privacy_relay {
namespace {

// Bounds the time from the end of a long fault to readmission, whatever the worker's history.
constexpr Duration kMaxRequiredPassDuration = 2s;
// With Poisson errors at the pool's mean rate, a worker reaches this score less than once in 10^5 windows.
constexpr double kMinWrongFrameScore = 3.5;
constexpr double kWrongFramePoolFactor = 4;
// Below this score the earlier wrong frames have expired, and their relays and creators are forgotten.
constexpr double kExpiredWrongFrameScore = 0.25;

}  // namespace

void WorkerVerdict::record_pass(TimePoint now) {
  consecutive_timeout_count_ = 0;
  consecutive_timeout_sources_.clear();
  if (state_ == wire::WORKER_HEALTHY) {
    return;
  }
  if (pass_count_++ == 0) {
    first_pass_at_ = now;
    timeout_sources_during_passes_ = {};
  }
  if (pass_count_ >= kRequiredPassCount && now - first_pass_at_ >= required_pass_duration_ &&
      now >= earliest_readmission_.value_or(now)) {
    *this = WorkerVerdict();
    state_ = wire::WORKER_HEALTHY;
  }
}

bool WorkerVerdict::record_timeout(TimePoint now, EvidenceSource source, bool has_one_source) {
  timeout_sources_during_passes_.add(source);
  if (has_one_source || timeout_sources_during_passes_.has_two()) {
    reset_passes();
  }
  if (consecutive_timeout_count_ == 0) {
    first_timeout_at_ = now;
  }
  consecutive_timeout_sources_.insert(source);
  return ++consecutive_timeout_count_ >= kQuarantineTimeoutCount &&
         (has_one_source || consecutive_timeout_sources_.size() > 1);
}

bool WorkerVerdict::record_wrong_frame(TimePoint now, EvidenceSource source, CreatorId creator,
                                       double pool_mean, bool has_one_source) {
  if (wrong_frames_.get_value(now) < kExpiredWrongFrameScore) {
    wrong_frame_sources_ = {};
    wrong_frame_creators_ = {};
  }
  wrong_frames_.add(now, 1);
  wrong_frame_sources_.add(source);
  wrong_frame_creators_.add(creator);
  return wrong_frames_.get_value(now) >= kMinWrongFrameScore + kWrongFramePoolFactor * pool_mean &&
         wrong_frame_creators_.has_two() && (has_one_source || wrong_frame_sources_.has_two());
}

void WorkerVerdict::quarantine(TimePoint now, Duration min_duration) {
  state_ = wire::WORKER_QUARANTINED;
  earliest_readmission_ = now + min_duration;
  required_pass_duration_ = std::min(min_duration, kMaxRequiredPassDuration);
  reset_passes();
}

void WorkerVerdict::start_probation() {
  state_ = wire::WORKER_PROBATION;
  reset_passes();
}

void WorkerVerdict::reset_passes() {
  pass_count_ = 0;
}

}  // namespace privacy_relay
