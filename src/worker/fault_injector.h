#pragma once

#include <vector>

#include "content/transform/seeded_random.h"
#include "worker/job_runner.h"
#include "worker/worker.h"
#include "worker/worker_metrics.h"

namespace privacy_relay::worker {

// A decorator that delays, drops or corrupts the attempts of another runner. It treats canaries like real
// frames.
class FaultInjector final : public JobRunner {
 public:
  // All arguments must outlive it.
  FaultInjector(Runtime& runtime, const WorkerOptions& options, JobRunner& runner,
                const WorkerFaceCache& faces, WorkerMetrics& metrics);

  // Replaces the current fault and frees every stalled slot.
  void set_fault(const Fault& fault);
  [[nodiscard]] const Fault& get_fault() const { return fault_; }

  void set_finish_callback(FinishCallback callback) override { on_finished_ = std::move(callback); }
  void start_job(std::size_t slot_index, Job& job) override;

 private:
  struct Slot {
    Job* job = nullptr;  // Null unless the job started while a fault was set.
    FaultMode mode = FaultMode::kNone;
    Attempt attempt;  // As it was received.
    TimePoint min_end_time;
    std::unique_ptr<Timer> timer;
  };

  [[nodiscard]] FaultMode draw_mode(TimePoint now);
  void on_job_finished(std::size_t slot_index);
  void finish_job(std::size_t slot_index);

  Runtime& runtime_;
  const FrameProcessor& processor_;
  JobRunner& runner_;
  const WorkerFaceCache& faces_;
  WorkerMetrics& metrics_;
  SeededRandom random_;
  std::unique_ptr<OutputCorrupter> corrupter_;
  Fault fault_;
  TimePoint start_time_;
  std::vector<Slot> slots_;
  FinishCallback on_finished_;
};

}  // namespace privacy_relay::worker
