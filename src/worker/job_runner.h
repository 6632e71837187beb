#pragma once

#include <functional>

#include "worker/attempt_queue.h"
#include "worker/frame_processor.h"

namespace privacy_relay::worker {

// The work of one slot. From JobRunner::start_job() until its callback, only the runner touches it.
struct Job {
  CachedFacePointer face_to_load;  // If set, the job is a face load and has no attempt.
  Attempt attempt;
  LoadedFace face;  // The output of a load, or the input of an attempt.
  TimePoint start_time;
  // The outcome of an attempt. Without a status, the attempt is never answered.
  std::optional<ResultStatus> status;
  BoundOutput output;
  Duration service_time{};  // The time in the slot, without pauses of the process and injected delays.
};

// Executes jobs in numbered slots.
class JobRunner {
 public:
  // It may be invoked inside start_job().
  using FinishCallback = std::function<void(std::size_t slot_index)>;

  virtual ~JobRunner() = default;
  virtual void set_finish_callback(FinishCallback callback) = 0;
  // The slot must be free, and `job` must stay valid until the callback.
  virtual void start_job(std::size_t slot_index, Job& job) = 0;
};

// Replaces the output of a successful attempt with a patch, if the attempt allows one and it is smaller.
void encode_patch(Job& job);

}  // namespace privacy_relay::worker
