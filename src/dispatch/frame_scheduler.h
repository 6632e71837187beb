#pragma once

#include <deque>
#include <vector>

#include "dispatch/canary_prober.h"
#include "dispatch/hedge_policy.h"
#include "dispatch/pending_frame.h"
#include "dispatch/result_accumulator.h"
#include "dispatch/stall_detector.h"
#include "dispatch/worker_selection.h"

namespace privacy_relay {

// Sends, hedges, retries and cancels the attempts of every frame, and reports each frame's outcome.
class FrameScheduler {
 public:
  FrameScheduler(Runtime& runtime, WorkerPool& pool, HealthView& health, CanaryProber& prober,
                 const Metrics& metrics);

  void submit_frame(StreamContext& stream, SequenceNumber sequence, Buffer input, TimePoint deadline);
  void cancel_frames(const StreamContext& stream);
  void on_result(WorkerLink& link, const ResultHeader& header, const Buffer& output, TimePoint now);
  void on_link_failed(const WorkerLink& link);
  void run_maintenance(Duration elapsed, std::size_t stream_count);

  [[nodiscard]] ResultAccumulator& get_results() { return results_; }

 private:
  struct Counters {
    explicit Counters(const Metrics& metrics);
    prometheus::Counter& first_attempts;
    prometheus::Counter& hedges;
    prometheus::Counter& retries;
    prometheus::Counter& wrong_results;
    prometheus::Counter& refusals;
    prometheus::Counter& timeouts;
    prometheus::Counter& lost_attempts;
    prometheus::Counter& budget_denials;
  };

  void schedule_tick(TimePoint now);
  void on_tick();
  void expire_attempts(PendingFrame& frame, TimePoint now);
  // Starts the attempts that `frame` needs and may have, or fails it.
  void advance_frame(PendingFrame& frame, TimePoint now);
  [[nodiscard]] bool try_start_attempt(PendingFrame& frame, TimePoint now);
  [[nodiscard]] bool should_keep_previous_face(const PendingFrame& frame, TimePoint now) const;
  [[nodiscard]] WorkerChoice select_and_prepare(PendingFrame& frame, TimePoint now);
  void send_attempt(PendingFrame& frame, const WorkerChoice& selection, bool is_first_attempt, TimePoint now);
  void handle_output(PendingFrame& frame, SentAttempt& attempt, WorkerLink& link, const ResultHeader& header,
                     const Buffer& output, TimePoint now);
  void handle_refusal(PendingFrame& frame, WorkerLink& link, ResultStatus status);
  void mark_wrong(PendingFrame& frame, std::uint64_t worker_incarnation);
  void complete_frame(PendingFrame& frame, VerifiedFrame verified, const WorkerLink& link);
  void fail_frame(PendingFrame& frame, TimePoint now);

  Runtime& runtime_;
  WorkerPool& pool_;
  HealthView& health_;
  CanaryProber& prober_;
  Counters counters_;
  HedgeTiming timing_;
  ResultAccumulator results_;
  PoolWaitEstimate pool_wait_;
  RetryBudget budget_;
  std::deque<PendingFrame> frames_;
  std::vector<PendingFrame*> free_frames_;
  std::vector<PendingFrame*> active_frames_;  // In order of submission.
  std::unique_ptr<Timer> tick_timer_;
  StallDetector stall_detector_;
};

}  // namespace privacy_relay
