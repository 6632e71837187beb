#pragma once

#include "relay/dispatch/frame_table.h"
#include "relay/dispatch/scheduler_context.h"
#include "relay/dispatch/worker_selection.h"

namespace privacy_relay::dispatch {

// Starts one more attempt of a frame, if a worker, the remaining time and the retry budget allow it.
class AttemptSender {
 public:
  explicit AttemptSender(SchedulerContext& context) : context_(context) {}

  [[nodiscard]] bool try_start_attempt(PendingFrame& frame, TimePoint now);
  // Makes `canary` a known frame with the face and verifier of `frame`, and sends it to a worker of `frame`.
  void start_canary(PendingFrame& canary, const PendingFrame& frame, TimePoint now);
  // Sends a canary after one of the attempts of `frame`, unless an earlier one may still release the frame.
  void start_own_canary_if_due(FrameTable& frames, PendingFrame& frame, TimePoint now);
  void run_maintenance(Duration elapsed, std::size_t stream_count);

 private:
  void prepare_canary(PendingFrame& canary, const PendingFrame& frame, TimePoint now);
  [[nodiscard]] bool should_keep_previous_face(const PendingFrame& frame, TimePoint now) const;
  [[nodiscard]] WorkerChoice select_and_prepare(PendingFrame& frame, TimePoint now);
  void send_attempt(PendingFrame& frame, const WorkerChoice& selection, bool is_first_attempt, TimePoint now);

  SchedulerContext& context_;
  RetryBudget budget_;
};

}  // namespace privacy_relay::dispatch
