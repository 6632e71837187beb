#pragma once

#include "relay/dispatch/pending_frame.h"
#include "relay/dispatch/scheduler_context.h"

namespace privacy_relay::dispatch {

// Ends attempts: passes outputs to the verifier, and turns results and timeouts into knowledge of workers.
class ResultHandler {
 public:
  explicit ResultHandler(SchedulerContext& context) : context_(context) {}

  // Returns the frame if this result completes its verification.
  [[nodiscard]] std::optional<verify::VerifiedFrame> handle_result(PendingFrame& frame, SentAttempt& attempt,
                                                                   WorkerLink& link,
                                                                   const ResultHeader& header,
                                                                   const Buffer& body,
                                                                   TimePoint arrival_time);
  // Also applies to cancelled attempts; otherwise successful hedges would hide a slow worker.
  void expire_attempts(PendingFrame& frame, TimePoint now);
  // Requires that `frame` was verified. Only then is its input known to be processable, so that a wrong
  // result is the fault of its worker.
  void report_wrong_workers(const PendingFrame& frame);

 private:
  [[nodiscard]] std::optional<verify::VerifiedFrame> handle_output(PendingFrame& frame, SentAttempt& attempt,
                                                                   WorkerLink& link,
                                                                   const ResultHeader& header,
                                                                   const Buffer& body,
                                                                   TimePoint arrival_time);
  void warn_if_too_slow(const WorkerLink& link, Duration service);
  void handle_refusal(PendingFrame& frame, WorkerLink& link, ResultStatus status);
  void mark_wrong(PendingFrame& frame, std::uint64_t worker_incarnation);

  SchedulerContext& context_;
  TimePoint next_warning_time_ = TimePoint::min();
};

}  // namespace privacy_relay::dispatch
