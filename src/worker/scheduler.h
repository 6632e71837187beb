#pragma once

#include <list>
#include <memory>
#include <vector>

#include "worker/attempt_queue.h"
#include "worker/job_runner.h"
#include "worker/service_time.h"
#include "worker/worker.h"
#include "worker/worker_metrics.h"

namespace privacy_relay::worker {

// Must not call the Scheduler. A message for a session that has closed is dropped.
class ReplySink {
 public:
  virtual ~ReplySink() = default;
  virtual void send_result(SessionId session, const ResultHeader& header, const Buffer& output) = 0;
  virtual void send_face_loaded(SessionId session, const FaceKey& key) = 0;
};

struct SchedulerTotals {
  Duration busy_slot_time{};
  std::uint64_t reference_load_count = 0;  // Without the faces of canaries.
};

// Decides which attempt or face load gets each slot.
class Scheduler {
 public:
  // All arguments must outlive it.
  Scheduler(Runtime& runtime, const WorkerOptions& options, JobRunner& runner, ReplySink& sink,
            WorkerMetrics& metrics);

  // Loads `face` if necessary, after which `session` gets kFaceLoaded. `replaced_face` is the version that
  // the session held before, or null.
  void load_face(SessionId session, const CachedFacePointer& face, CachedFacePointer replaced_face);
  void submit_attempt(Attempt attempt);
  void refuse_attempt(const Attempt& attempt, ResultStatus status);
  void cancel_attempt(SessionId session, std::uint64_t attempt_id);
  void drop_queued_attempts(SessionId session);
  // From 1 to the configured number. Running jobs beyond it finish.
  void set_slot_count(std::uint32_t slot_count);

  [[nodiscard]] std::uint32_t get_slot_count() const { return slot_count_; }
  [[nodiscard]] std::size_t get_busy_slot_count() const { return jobs_.size() - free_slot_indices_.size(); }
  [[nodiscard]] std::size_t get_queued_count() const { return queue_.size(); }
  [[nodiscard]] Duration get_mean_service_time() const { return estimate_.get_mean(); }
  [[nodiscard]] const SchedulerTotals& get_totals() const { return totals_; }

 private:
  [[nodiscard]] bool has_free_slot() const { return get_busy_slot_count() < slot_count_; }
  [[nodiscard]] bool is_stalled(TimePoint now) const;
  [[nodiscard]] bool can_finish_in_time(const Attempt& attempt, TimePoint now) const;
  void expire_attempts(TimePoint now);
  void fill_slots();
  [[nodiscard]] const Attempt* select_attempt() const;
  [[nodiscard]] bool start_next_job();
  [[nodiscard]] bool start_preload();
  void start_face_load(CachedFacePointer face);
  void start_job(Job job);
  void finish_job(std::size_t slot_index);
  void finish_face_load(Job& job);
  void drop_if_unused(CachedFacePointer face);
  void answer_face_loads(CachedFace& face);
  void send_result(const Attempt& attempt, ResultStatus status, const BoundOutput& output,
                   TimePoint start_time);

  Runtime& runtime_;
  JobRunner& runner_;
  ReplySink& sink_;
  WorkerMetrics& metrics_;
  ServiceTimeEstimate estimate_;
  Duration face_load_time_;  // Of the last load.
  AttemptQueue queue_;
  std::list<CachedFacePointer> queued_loads_;  // The faces in State::kQueued, oldest first.
  std::unique_ptr<Timer> preload_timer_;
  std::vector<Job> jobs_;  // By slot index.
  std::vector<std::size_t> free_slot_indices_;
  std::uint32_t slot_count_;
  std::size_t running_load_count_ = 0;
  bool is_filling_slots_ = false;
  SchedulerTotals totals_;
  Duration mean_busy_time_{};  // Of one slot. Relays use its increase, so it must not jump with slot_count_.
};

}  // namespace privacy_relay::worker
