#pragma once

#include <vector>

#include "worker/job_runner.h"
#include "worker/service_time.h"
#include "worker/worker.h"

namespace privacy_relay::worker {

// Runs each job on the worker's FrameProcessor, and then holds its slot for the synthetic time.
class ProcessorRunner final : public JobRunner {
 public:
  // `options` must outlive it, and must have a processor.
  ProcessorRunner(Runtime& runtime, const WorkerOptions& options);

  void set_finish_callback(FinishCallback callback) override { on_finished_ = std::move(callback); }
  void start_job(std::size_t slot_index, Job& job) override;

 private:
  struct Slot {
    Job* job = nullptr;
    std::optional<std::size_t> output_size;
    TimePoint end_time;
    std::unique_ptr<Timer> timer;
  };

  // Thread-safe.
  void process_job(Slot& slot) const;
  void hold_slot(std::size_t slot_index);
  void finish_job(std::size_t slot_index, TimePoint now);

  Runtime& runtime_;
  const WorkerOptions& options_;
  SyntheticServiceTime synthetic_time_;
  std::vector<Slot> slots_;
  FinishCallback on_finished_;
};

}  // namespace privacy_relay::worker
