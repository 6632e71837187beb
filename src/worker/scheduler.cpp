#include "worker/scheduler.h"

#include <algorithm>
#include <utility>

#include "frame/frame.h"

namespace privacy_relay {
namespace {

using State = CachedFace::State;

// A memory bound. The deadline normally limits the queue long before it.
constexpr std::size_t kMaxQueuedAttemptsPerSlot = 128;
// Overload lengthens the queue, not the time for which one frame holds a slot.
constexpr Duration kStallDuration = 2 * kFrameDeadline;

}  // namespace

Scheduler::Scheduler(Runtime& runtime, const WorkerOptions& options, ReplySink& sink, WorkerMetrics& metrics)
    : runtime_(runtime),
      options_(options),
      sink_(sink),
      metrics_(metrics),
      synthetic_time_(options.config, options.slowdown, runtime.generate_random()),
      estimate_(synthetic_time_.get_median()),
      fault_injector_(options.transform, runtime.generate_random()),
      queue_(kMaxQueuedAttemptsPerSlot * options.config.slot_count),
      slots_(options.config.slot_count) {
  for (Slot& slot : slots_) {
    slot.timer = runtime.create_timer([this, &slot] {
      finish_job(slot);
      fill_slots();
    });
    free_slots_.push_back(&slot);
  }
}

CachedFacePointer Scheduler::load_face(SessionId session, const FaceKey& key, ByteView reference) {
  const auto [face, is_new] = face_cache_.acquire_face(key, reference);
  if (face->state == State::kLoaded) {
    sink_.send_face_loaded(session, key);
    return face;
  }
  face->waiting_sessions.push_back(session);
  if (is_new) {
    queued_loads_.push_back(face);
    fill_slots();
  }
  return face;
}

void Scheduler::submit_attempt(Attempt attempt) {
  // A refusal is no evidence, so it would keep a stalled worker out of quarantine.
  if (is_canary_id(attempt.header.creator) && is_stalled(attempt.arrival_time)) {
    return;
  }
  if (!queue_.has_room_for(attempt) || !can_finish_in_time(attempt)) {
    refuse_attempt(attempt, ResultStatus::kOverloaded);
    return;
  }
  queue_.insert(std::move(attempt));
  fill_slots();
}

void Scheduler::refuse_attempt(const Attempt& attempt, ResultStatus status) {
  send_result(attempt, status, {.binding = attempt.header.binding}, runtime_.now());
}

void Scheduler::cancel_attempt(SessionId session, std::uint64_t attempt_id) {
  const Attempt* attempt = queue_.find_first([&](const Attempt& queued) {
    return queued.session == session && queued.header.attempt_id == attempt_id;
  });
  if (attempt != nullptr) {
    refuse_attempt(queue_.remove(attempt), ResultStatus::kCancelled);
  }
}

void Scheduler::drop_queued_attempts(SessionId session) {
  const auto is_of_session = [session](const Attempt& queued) { return queued.session == session; };
  while (const Attempt* attempt = queue_.find_first(is_of_session)) {
    queue_.remove(attempt);
  }
}

void Scheduler::set_fault(const Fault& fault) {
  fault_injector_.set_fault(fault, runtime_.now());
  for (Slot& slot : slots_) {
    if (slot.fault_mode == FaultMode::kStall) {
      slot.timer->cancel();
      finish_job(slot);
    }
  }
  fill_slots();
}

bool Scheduler::is_stalled(TimePoint now) const {
  return free_slots_.empty() && std::ranges::all_of(slots_, [now](const Slot& slot) {
           return !slot.job.face_to_load && now - slot.job.start_time > kStallDuration;
         });
}

bool Scheduler::can_finish_in_time(const Attempt& attempt) const {
  // An idle worker loses nothing by trying, and needs samples to correct an estimate that is too high.
  if (get_busy_slot_count() == 0) {
    return true;
  }
  Duration needed = estimate_.get_mean() / 2;
  if (free_slots_.empty()) {
    const std::size_t start_count = queue_.count_ahead_of(attempt, attempt.arrival_time) + 1;
    const Duration wait =
        estimate_.get_mean() * static_cast<int>(start_count) / static_cast<int>(slots_.size());
    // A late hedge has less time than the upper bound on any worker, so a short wait is its best option.
    needed = std::min(estimate_.get_upper_bound() + wait, estimate_.get_mean() + 2 * wait);
  }
  if (attempt.has_face_in(State::kQueued)) {
    needed += synthetic_time_.get_reference_load_time();
  }
  return attempt.arrival_time + needed < attempt.deadline;
}

void Scheduler::expire_attempts() {
  const TimePoint expected_end_time = runtime_.now() + estimate_.get_mean();
  const auto is_too_late = [&](const Attempt& queued) { return queued.deadline < expected_end_time; };
  while (const Attempt* attempt = queue_.find_first(is_too_late)) {
    refuse_attempt(queue_.remove(attempt), ResultStatus::kExpired);
  }
}

// A job without synthetic time finishes inside start_next_job(), and this loop then starts the next.
void Scheduler::fill_slots() {
  while (!free_slots_.empty() && start_next_job()) {
  }
}

bool Scheduler::start_next_job() {
  const Attempt* attempt =
      queue_.find_first([](const Attempt& queued) { return !queued.has_face_in(State::kLoading); });
  if (attempt != nullptr) {
    if (attempt->has_face_in(State::kQueued)) {
      start_face_load(attempt->face);
    } else {
      start_attempt(queue_.remove(attempt));
    }
    return true;
  }
  // Loads that no attempt waits for leave half of the slots to frames that are about to arrive.
  if (queued_loads_.empty() || running_load_count_ >= (slots_.size() + 1) / 2) {
    return false;
  }
  start_face_load(queued_loads_.front());
  return true;
}

Scheduler::Slot& Scheduler::acquire_slot() {
  Slot& slot = *free_slots_.back();
  free_slots_.pop_back();
  slot.job.start_time = runtime_.now();
  return slot;
}

void Scheduler::start_face_load(CachedFacePointer face) {
  queued_loads_.erase(std::ranges::find(queued_loads_, face));
  face->state = State::kLoading;
  ++running_load_count_;
  Slot& slot = acquire_slot();
  slot.job.face_to_load = std::move(face);
  start_task(slot);
}

void Scheduler::start_attempt(Attempt attempt) {
  if (attempt.face && !attempt.face->loaded) {
    refuse_attempt(attempt, ResultStatus::kInvalidInput);
    return;
  }
  Slot& slot = acquire_slot();
  Job& job = slot.job;
  job.attempt = std::move(attempt);
  job.face = job.attempt.face ? job.attempt.face->loaded : nullptr;
  slot.fault_mode = fault_injector_.draw_mode(job.start_time);
  if (slot.fault_mode != FaultMode::kNone) {
    metrics_.injected_faults.Increment();
  }
  if (slot.fault_mode == FaultMode::kStall) {
    if (get_fault().delay > 0ns) {
      slot.timer->arm_at(job.start_time + get_fault().delay);
    }
    return;
  }
  if (slot.fault_mode == FaultMode::kWrongReference) {
    const DispatchHeader& header = job.attempt.header;
    job.face = face_cache_.find_other_face({header.creator, header.binding.face_version});
  }
  job.output = Buffer::allocate(job.attempt.input.size());
  start_task(slot);
}

void Scheduler::start_task(Slot& slot) {
  if (options_.executor == nullptr) {
    run_task(slot.job);
    hold_slot(slot);
    return;
  }
  options_.executor->execute([this, &slot] { run_task(slot.job); },
                             [this, &slot] {
                               hold_slot(slot);
                               fill_slots();
                             });
}

void Scheduler::run_task(Job& job) const {
  if (job.face_to_load) {
    job.face = options_.transform.load_face(job.face_to_load->reference);
    return;
  }
  if (!options_.transform.is_built_in()) {
    // The pooled block may hold an earlier raw frame, of any creator. If a faulty plugin left a tile
    // unwritten, two witnesses with the same earlier frame would agree on that frame's tile.
    std::ranges::fill(job.output.mutable_view(), 0);
  }
  const ByteView input = job.attempt.input.view();
  job.is_processed = compute_hash(input) == job.attempt.header.binding.input_hash &&
                     options_.transform.process_frame(job.face.get(), input, job.output.mutable_view());
}

void Scheduler::hold_slot(Slot& slot) {
  Job& job = slot.job;
  const TimePoint now = runtime_.now();
  job.normal_end_time = now + (job.face_to_load ? synthetic_time_.get_reference_load_time()
                                                : synthetic_time_.draw_frame_time());
  const TimePoint end_time =
      slot.fault_mode == FaultMode::kSlow ? job.start_time + get_fault().delay : job.normal_end_time;
  if (end_time > now) {
    slot.timer->arm_at(end_time);
  } else {
    finish_job(slot);
  }
}

void Scheduler::finish_job(Slot& slot) {
  const TimePoint now = runtime_.now();
  Job job = std::exchange(slot.job, {});
  const FaultMode fault_mode = std::exchange(slot.fault_mode, FaultMode::kNone);
  free_slots_.push_back(&slot);
  totals_.busy_slot_time += now - job.start_time;
  if (job.face_to_load) {
    ++totals_.face_load_count;
    totals_.face_load_time += std::min(now - job.start_time, 2 * (job.normal_end_time - job.start_time));
    finish_face_load(job);
  } else if (fault_mode != FaultMode::kStall) {
    finish_attempt(job, fault_mode, now);
  }
  expire_attempts();
}

void Scheduler::finish_face_load(Job& job) {
  CachedFace& face = *job.face_to_load;
  face.state = State::kLoaded;
  face.loaded = std::move(job.face);
  std::string().swap(face.reference);
  --running_load_count_;
  metrics_.face_loads.Increment();
  totals_.reference_load_count += is_canary_id(face.key.creator) ? 0 : 1;
  for (const SessionId session : std::exchange(face.waiting_sessions, {})) {
    sink_.send_face_loaded(session, face.key);
  }
}

void Scheduler::finish_attempt(Job& job, FaultMode fault_mode, TimePoint now) {
  const Attempt& attempt = job.attempt;
  if (!job.is_processed) {
    refuse_attempt(attempt, ResultStatus::kInvalidInput);
    return;
  }
  // A late timer is real slot time. The limit keeps one pause of the process from distorting the estimate.
  const Duration normal_time = job.normal_end_time - job.start_time;
  const Duration service_time =
      fault_mode == FaultMode::kSlow ? normal_time : std::min(now - job.start_time, 2 * normal_time);
  estimate_.add_sample(std::min(service_time, kFrameDeadline));
  totals_.service_time += service_time;
  ++totals_.completed_frame_count;

  BoundOutput output{attempt.header.binding, std::move(job.output)};
  fault_injector_.corrupt_output(fault_mode, attempt.input, output);
  send_result(attempt, ResultStatus::kOk, output, job.start_time);
}

void Scheduler::send_result(const Attempt& attempt, ResultStatus status, const BoundOutput& output,
                            TimePoint start_time) {
  metrics_.results[to_integer(status)]->Increment();
  const std::size_t burst_count = queue_.get_burst_count();
  const ResultHeader header{
      .attempt_id = attempt.header.attempt_id,
      .binding = output.binding,
      .wait_microseconds = to_wire_microseconds(start_time - attempt.arrival_time),
      .status = status,
      .busy_slot_count = static_cast<std::uint16_t>(get_busy_slot_count()),
      .queued_count = static_cast<std::uint32_t>(queue_.size() - burst_count + queued_loads_.size()),
      .queued_burst_count = static_cast<std::uint32_t>(burst_count)};
  sink_.send_result(attempt.session, header, output.frame);
}

}  // namespace privacy_relay
