#pragma once

#include <optional>

#include "foundation/base/types.h"
#include "protocol/health.pb.h"

namespace privacy_relay::dispatch {

// Whether one relay may send frames to one worker, and when it sends the next canary. tests/model/health.pml
// is the model of these rules. A canary's outcome counts from the time at which the canary was sent.
class WorkerHealth {
 public:
  enum class State : std::uint8_t {
    kNew,          // Has neither passed nor failed yet.
    kHealthy,      // May be suspended for a few canaries, which is too short to replace it.
    kUnavailable,  // Unreachable, or its canaries keep timing out or being refused.
    kQuarantined,
  };

  // With kDeliveryAllowance this is below the 2 s of P3, so no verdict is needed to exclude a worker that
  // stays faulty.
  static constexpr Duration kPassValidity = 1500ms;
  static constexpr Duration kCanaryTimeout = kFrameDeadline;
  // Consecutive timeouts that fail a worker.
  static constexpr std::uint32_t kFailureTimeoutCount = 3;

  [[nodiscard]] bool is_usable(TimePoint now) const {
    return required_pass_count_ == 0 && now <= pass_time_ + kPassValidity;
  }
  // The time by which a frame that is sent now must have reached the worker's host.
  [[nodiscard]] TimePoint get_delivery_deadline() const {
    return pass_time_ + kPassValidity + kDeliveryAllowance;
  }
  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] wire::QuarantineCause get_quarantine_cause() const { return quarantine_cause_; }
  [[nodiscard]] std::uint32_t get_timeout_count() const { return timeout_count_; }
  [[nodiscard]] TimePoint get_next_canary_time() const { return std::max(next_canary_time_, release_time_); }

  // The next canary follows `due_time`, so that the schedule is independent of the relay's stalls. `jitter`
  // is a random number from 0 to 1.
  void record_pass(TimePoint due_time, TimePoint send_time, double jitter);
  // `is_evidence` is false if, for example, the canary was still waiting for its face, which a busy worker
  // postpones.
  void record_timeout(TimePoint send_time, bool is_evidence);
  void record_refusal(TimePoint send_time, TimePoint now);
  // The worker has answered a canary after its timeout, and may have resumed from a stall.
  void record_late_answer(TimePoint now);
  // A worker drops the canaries that it reads during a stall, but answers its frames afterwards.
  void record_frame_answer(TimePoint now) {
    frame_answer_time_ = now;
    if (state_ == State::kUnavailable) {
      record_late_answer(now);
    }
  }
  void record_disconnection(TimePoint now);

  void record_correct_frame();
  // A frame was late or wrong. Returns false if the worker was already blocked.
  bool suspend(TimePoint now);
  // Another worker has processed the input that this one got wrong.
  void record_wrong_frame(CreatorId creator, TimePoint now);

  // These three do nothing if a canary has passed that was sent at or after their time.
  void request_canary(TimePoint failure_time);
  void require_pass(TimePoint failure_time) { block_frames(failure_time, 1); }
  void quarantine(TimePoint release_time, wire::QuarantineCause cause);

 private:
  static constexpr Duration kDeliveryAllowance = 250ms;

  void block_frames(TimePoint release_time, std::uint32_t pass_count);
  // Returns true if the misses make the worker unavailable.
  bool record_missed_canary(TimePoint send_time);
  void mark_unavailable();

  std::uint32_t required_pass_count_ = 1;
  State state_ = State::kNew;
  TimePoint pass_time_ = TimePoint::min();
  bool has_retried_early_ = false;  // Since the last pass.
  TimePoint frame_answer_time_ = TimePoint::min();
  double error_score_ = 0;  // Rises by 1 with each suspension and falls with each correct frame.
  TimePoint release_time_ = TimePoint::min();  // A canary that was sent earlier does not count.
  TimePoint next_canary_time_ = TimePoint::min();
  std::optional<TimePoint> first_miss_time_;  // Of the canaries that have not passed while it was unusable.
  std::uint32_t timeout_count_ = 0;           // Since the last pass.
  std::optional<CreatorId> last_wrong_creator_;
  wire::QuarantineCause quarantine_cause_ = wire::CAUSE_UNSPECIFIED;
};

}  // namespace privacy_relay::dispatch
