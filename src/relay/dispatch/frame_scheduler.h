#pragma once

#include "relay/dispatch/attempt_sender.h"
#include "relay/dispatch/frame_table.h"
#include "relay/dispatch/result_handler.h"

namespace privacy_relay::dispatch {

// Decides when each frame needs another attempt, and reports its outcome.
class FrameScheduler {
 public:
  FrameScheduler(Runtime& runtime, WorkerPool& pool, VerdictExchange& exchange, const Metrics& metrics);

  void submit_frame(StreamContext& stream, SequenceNumber sequence, Buffer input, TimePoint deadline);
  void cancel_frames(const StreamContext& stream);
  void on_result(WorkerLink& link, const ResultHeader& header, const Buffer& body, TimePoint arrival_time);
  void on_link_failed(const WorkerLink& link);
  void run_maintenance(Duration elapsed, std::size_t stream_count);
  [[nodiscard]] bool has_idle_capacity(Duration remaining_time) const;

 private:
  void reject_frame(StreamContext& stream, SequenceNumber sequence, std::size_t byte_count, TimePoint now);
  void schedule_tick(TimePoint now);
  void on_tick();
  // Starts the attempts that `frame` needs and may have, or ends it.
  void advance_frame(PendingFrame& frame, TimePoint now);
  void advance_held_frame(PendingFrame& frame, TimePoint now);
  void send_canary_if_needed(PendingFrame& frame, TimePoint now);
  // Call it after each result. It tells the verifier once both an attempt and the canary that follows it are
  // correct.
  void apply_own_canary(PendingFrame& frame, SentAttempt& attempt);
  void complete_frame(PendingFrame& frame, verify::VerifiedFrame verified);
  void fail_frame(PendingFrame& frame, TimePoint now);

  SchedulerContext context_;
  FrameTable frames_;
  AttemptSender sender_{context_};
  ResultHandler result_handler_{context_};
  TimePoint last_canary_time_ = TimePoint::min();
  TimePoint next_warning_time_ = TimePoint::min();
  bool has_new_burst_frames_ = false;
  std::unique_ptr<Timer> tick_timer_;
};

}  // namespace privacy_relay::dispatch
