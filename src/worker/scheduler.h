#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "worker/attempt_queue.h"
#include "worker/fault_injector.h"
#include "worker/service_time.h"
#include "worker/worker.h"
#include "worker/worker_metrics.h"

namespace privacy_relay {

// Must not call the Scheduler. A message for a session that has closed is dropped.
class ReplySink {
 public:
  virtual ~ReplySink() = default;
  virtual void send_result(SessionId session, const ResultHeader& header, const Buffer& output) = 0;
  virtual void send_face_loaded(SessionId session, const FaceKey& key) = 0;
};

struct SchedulerTotals {
  std::uint64_t completed_frame_count = 0;
  Duration service_time{};  // Of those frames, as if no fault were injected.
  Duration busy_slot_time{};
  std::uint64_t face_load_count = 0;
  Duration face_load_time{};
  std::uint64_t reference_load_count = 0;  // Without the faces of canaries.
};

// Runs attempts and face loads on a fixed number of slots.
class Scheduler {
 public:
  // `options`, `sink` and `metrics` must outlive it.
  Scheduler(Runtime& runtime, const WorkerOptions& options, ReplySink& sink, WorkerMetrics& metrics);

  // Returns the shared face, which is loaded if necessary. `session` then gets kFaceLoaded.
  [[nodiscard]] CachedFacePointer load_face(SessionId session, const FaceKey& key, ByteView reference);
  void submit_attempt(Attempt attempt);
  void refuse_attempt(const Attempt& attempt, ResultStatus status);
  void cancel_attempt(SessionId session, std::uint64_t attempt_id);
  void drop_queued_attempts(SessionId session);
  void set_fault(const Fault& fault);

  [[nodiscard]] const Fault& get_fault() const { return fault_injector_.get_fault(); }
  [[nodiscard]] std::size_t get_busy_slot_count() const { return slots_.size() - free_slots_.size(); }
  [[nodiscard]] std::size_t get_queued_count() const { return queue_.size(); }
  [[nodiscard]] std::size_t get_face_count() const { return face_cache_.size(); }
  [[nodiscard]] Duration get_mean_service_time() const { return estimate_.get_mean(); }
  [[nodiscard]] const SchedulerTotals& get_totals() const { return totals_; }

 private:
  // The work of one slot. While its task runs on the executor, only that task touches it.
  struct Job {
    CachedFacePointer face_to_load;  // If set, the job is a face load and has no attempt.
    Attempt attempt;
    LoadedFace face;  // The output of a load, or the input of the transform.
    Buffer output;
    bool is_processed = false;
    TimePoint start_time;
    TimePoint normal_end_time;
  };
  struct Slot {
    Job job;
    FaultMode fault_mode = FaultMode::kNone;
    std::unique_ptr<Timer> timer;
  };

  [[nodiscard]] bool is_stalled(TimePoint now) const;
  [[nodiscard]] bool can_finish_in_time(const Attempt& attempt) const;
  void expire_attempts();
  void fill_slots();
  [[nodiscard]] bool start_next_job();
  [[nodiscard]] Slot& acquire_slot();
  void start_face_load(CachedFacePointer face);
  void start_attempt(Attempt attempt);
  void start_task(Slot& slot);
  // Thread-safe.
  void run_task(Job& job) const;
  void hold_slot(Slot& slot);
  void finish_job(Slot& slot);
  void finish_face_load(Job& job);
  void finish_attempt(Job& job, FaultMode fault_mode, TimePoint now);
  void send_result(const Attempt& attempt, ResultStatus status, const BoundOutput& output,
                   TimePoint start_time);

  Runtime& runtime_;
  const WorkerOptions& options_;
  ReplySink& sink_;
  WorkerMetrics& metrics_;
  SyntheticServiceTime synthetic_time_;
  ServiceTimeEstimate estimate_;
  FaultInjector fault_injector_;
  WorkerFaceCache face_cache_;  // Precedes every member that holds a face.
  AttemptQueue queue_;
  std::deque<CachedFacePointer> queued_loads_;  // The faces in State::kQueued, oldest first.
  std::vector<Slot> slots_;
  std::vector<Slot*> free_slots_;
  std::size_t running_load_count_ = 0;
  SchedulerTotals totals_;
};

}  // namespace privacy_relay
