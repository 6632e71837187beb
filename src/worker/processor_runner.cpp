#include "worker/processor_runner.h"

#include "content/frame/frame.h"

namespace privacy_relay::worker {

ProcessorRunner::ProcessorRunner(Runtime& runtime, const WorkerOptions& options)
    : runtime_(runtime),
      options_(options),
      synthetic_time_(options.config, options.slowdown, runtime.generate_random()),
      slots_(options.config.slot_count) {
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    slots_[index].timer = runtime.create_timer([this, index] { finish_job(index, runtime_.now()); });
  }
}

void ProcessorRunner::start_job(std::size_t slot_index, Job& job) {
  Slot& slot = slots_[slot_index];
  slot.job = &job;
  if (!job.face_to_load) {
    job.output = {job.attempt.header.binding,
                  Buffer::allocate(options_.processor->get_max_output_bytes(job.attempt.input.size()))};
  }
  if (options_.executor == nullptr) {
    process_job(slot);
    hold_slot(slot_index);
  } else {
    options_.executor->execute([this, &slot] { process_job(slot); },
                               [this, slot_index] { hold_slot(slot_index); });
  }
}

void ProcessorRunner::process_job(Slot& slot) const {
  Job& job = *slot.job;
  if (job.face_to_load) {
    job.face = options_.processor->load_face(job.face_to_load->reference);
    return;
  }
  const ByteView input = job.attempt.input.view();
  slot.output_size =
      compute_hash(input) == job.attempt.header.binding.input_hash
          ? options_.processor->process_frame(job.face.get(), input, job.output.frame.mutable_view())
          : std::nullopt;
}

void ProcessorRunner::hold_slot(std::size_t slot_index) {
  Slot& slot = slots_[slot_index];
  Job& job = *slot.job;
  if (!job.face_to_load) {
    job.status = slot.output_size ? ResultStatus::kOk : ResultStatus::kInvalidInput;
    job.output.frame = job.output.frame.slice(0, slot.output_size.value_or(0));
    // Both frames are still in the CPU cache, and the next attempt can reuse their memory.
    encode_patch(job);
    job.attempt.input = {};
  }
  const TimePoint now = runtime_.now();
  slot.end_time = now + (job.face_to_load ? synthetic_time_.get_reference_load_time()
                                          : synthetic_time_.draw_frame_time());
  if (options_.core_fraction < 1) {
    // The limit keeps a pause of the process from being multiplied.
    const Duration job_time = std::min<Duration>(slot.end_time - job.start_time, kFrameDeadline);
    slot.end_time += from_seconds(to_seconds(job_time) * (1 / options_.core_fraction - 1));
  }
  if (slot.end_time > now) {
    slot.timer->arm_at(slot.end_time);
  } else {
    finish_job(slot_index, now);
  }
}

void ProcessorRunner::finish_job(std::size_t slot_index, TimePoint now) {
  const Slot& slot = slots_[slot_index];
  Job& job = *slot.job;
  // A late timer is real slot time. The limit keeps one pause of the process from distorting the estimate.
  job.service_time = std::min(now - job.start_time, 2 * (slot.end_time - job.start_time));
  on_finished_(slot_index);
}

}  // namespace privacy_relay::worker
