#include "worker/fault_injector.h"

namespace privacy_relay::worker {

FaultInjector::FaultInjector(Runtime& runtime, const WorkerOptions& options, JobRunner& runner,
                             const WorkerFaceCache& faces, WorkerMetrics& metrics)
    : runtime_(runtime),
      processor_(*options.processor),
      runner_(runner),
      faces_(faces),
      metrics_(metrics),
      random_(runtime.generate_random()),
      slots_(options.config.slot_count) {
  runner.set_finish_callback([this](std::size_t slot_index) { on_job_finished(slot_index); });
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    slots_[index].timer = runtime.create_timer([this, index] { finish_job(index); });
  }
}

void FaultInjector::set_fault(const Fault& fault) {
  fault_ = fault;
  start_time_ = runtime_.now();
  corrupter_ = processor_.create_corrupter(random_.generate());
  // Each freed slot may start a job that stalls under the new fault, but only in that slot.
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].mode == FaultMode::kStall) {
      slots_[index].timer->cancel();
      finish_job(index);
    }
  }
}

FaultMode FaultInjector::draw_mode(TimePoint now) {
  if (fault_.period > 0ns && (now - start_time_) % fault_.period >= fault_.period * fault_.duty) {
    return FaultMode::kNone;
  }
  return random_.generate_fraction() < fault_.probability ? fault_.mode : FaultMode::kNone;
}

void FaultInjector::start_job(std::size_t slot_index, Job& job) {
  if (fault_.mode == FaultMode::kNone || job.face_to_load) {
    runner_.start_job(slot_index, job);
    return;
  }
  Slot& slot = slots_[slot_index];
  slot.job = &job;
  slot.mode = draw_mode(job.start_time);
  slot.attempt = job.attempt;
  slot.min_end_time = job.start_time + (slot.mode == FaultMode::kSlow ? fault_.delay : 0ns);
  metrics_.injected_faults.Increment(slot.mode == FaultMode::kNone ? 0 : 1);
  if (slot.mode == FaultMode::kStall) {
    if (fault_.delay > 0ns) {
      slot.timer->arm_at(job.start_time + fault_.delay);
    }
    return;
  }
  if (slot.mode == FaultMode::kWrongReference) {
    job.face = faces_.find_other_face({job.attempt.header.creator, job.attempt.header.binding.face_version});
  }
  // The patch is made from the corrupted output, so that it carries the fault under a matching hash.
  job.attempt.header.flags &= ~kDispatchAllowPatch;
  runner_.start_job(slot_index, job);
}

void FaultInjector::on_job_finished(std::size_t slot_index) {
  Slot& slot = slots_[slot_index];
  if (slot.job == nullptr) {
    on_finished_(slot_index);
    return;
  }
  Job& job = *slot.job;
  job.attempt = slot.attempt;
  if (job.status == ResultStatus::kOk) {
    corrupter_->corrupt_output(slot.mode, job.attempt.input, job.output);
    encode_patch(job);
  }
  if (slot.min_end_time > runtime_.now()) {
    slot.timer->arm_at(slot.min_end_time);
  } else {
    finish_job(slot_index);
  }
}

void FaultInjector::finish_job(std::size_t slot_index) {
  Slot& slot = slots_[slot_index];
  slot.job = nullptr;
  slot.mode = FaultMode::kNone;
  slot.attempt = {};
  on_finished_(slot_index);
}

}  // namespace privacy_relay::worker
