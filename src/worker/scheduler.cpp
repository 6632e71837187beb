#include "worker/scheduler.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace privacy_relay::worker {
namespace {

using State = CachedFace::State;

// A memory bound. The deadline normally limits the queue long before it.
constexpr std::size_t kMaxQueuedAttemptsPerSlot = 128;
// Overload lengthens the queue, not the time for which one frame holds a slot.
constexpr Duration kStallDuration = 2 * kFrameDeadline;
// A burst that the idle slots absorb within this time delays no other attempt.
constexpr Duration kBurstPromotionDelay = kFrameDeadline / 4;
// An attempt yields to a promoted burst only while more than this remains. See journal/bursts.md.
constexpr Duration kReservedTime = kFrameDeadline / 2;
// A creator's face is preloaded at most once in this many load times, however often it changes.
constexpr int kPreloadIntervalFactor = 10;

}  // namespace

Scheduler::Scheduler(Runtime& runtime, const WorkerOptions& options, JobRunner& runner, ReplySink& sink,
                     WorkerMetrics& metrics)
    : runtime_(runtime),
      runner_(runner),
      sink_(sink),
      metrics_(metrics),
      estimate_(from_seconds(to_seconds(options.config.service_median) * options.slowdown)),
      face_load_time_(from_seconds(to_seconds(options.config.reference_load) * options.slowdown)),
      queue_(kMaxQueuedAttemptsPerSlot * options.config.slot_count),
      preload_timer_(runtime.create_timer([this] { fill_slots(); })),
      jobs_(options.config.slot_count),
      free_slot_indices_(jobs_.size()),
      slot_count_(options.config.slot_count) {
  std::iota(free_slot_indices_.begin(), free_slot_indices_.end(), 0);
  runner.set_finish_callback([this](std::size_t slot_index) { finish_job(slot_index); });
}

void Scheduler::load_face(SessionId session, const CachedFacePointer& face, CachedFacePointer replaced_face) {
  const bool is_new = face->state == State::kQueued && face->waiting_sessions.empty();
  face->waiting_sessions.push_back(session);
  if (face->state == State::kLoaded) {
    answer_face_loads(*face);
  } else if (is_new) {
    face->preload_time = replaced_face ? replaced_face->preload_time : TimePoint::min();
    queued_loads_.push_back(face);
  }
  drop_if_unused(std::move(replaced_face));
  fill_slots();
}

// A queued face has no other user if only the argument and `queued_loads_` point to it.
void Scheduler::drop_if_unused(CachedFacePointer face) {
  if (face && face->state == State::kQueued && face.use_count() == 2) {
    answer_face_loads(*face);
    queued_loads_.remove(face);
  }
}

void Scheduler::submit_attempt(Attempt attempt) {
  const TimePoint now = runtime_.now();
  // A refusal is no evidence, so it would keep a stalled worker out of quarantine.
  if (is_canary_id(attempt.header.creator) && is_stalled(now)) {
    return;
  }
  if (!queue_.has_room_for(attempt) || !can_finish_in_time(attempt, now)) {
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

void Scheduler::set_slot_count(std::uint32_t slot_count) {
  slot_count_ = slot_count;
  fill_slots();
}

bool Scheduler::is_stalled(TimePoint now) const {
  const auto is_stalled_job = [&](const Job& job) {
    return std::ranges::count(free_slot_indices_, &job - jobs_.data()) == 0 && !job.face_to_load &&
           now - job.start_time > kStallDuration;
  };
  return !has_free_slot() && std::ranges::count_if(jobs_, is_stalled_job) >= slot_count_;
}

bool Scheduler::can_finish_in_time(const Attempt& attempt, TimePoint now) const {
  // An idle worker loses nothing by trying, and needs samples to correct an estimate that is too high.
  if (get_busy_slot_count() == 0) {
    return now <= attempt.deadline;
  }
  Duration needed = estimate_.get_mean() / 2;
  if (!has_free_slot()) {
    const std::size_t start_count = queue_.count_ahead_of(attempt, now) + 1;
    const Duration wait =
        estimate_.get_mean() * static_cast<int>(start_count) / static_cast<int>(slot_count_);
    // A late hedge has less time than the upper bound on any worker, so a short wait is its best option.
    needed = std::min(estimate_.get_upper_bound() + wait, estimate_.get_mean() + 2 * wait);
  }
  if (attempt.has_face_in(State::kQueued)) {
    needed += face_load_time_;
  }
  return now + needed < attempt.deadline;
}

void Scheduler::expire_attempts(TimePoint now) {
  const TimePoint expected_end_time = now + estimate_.get_mean();
  const auto is_too_late = [&](const Attempt& queued) { return queued.deadline < expected_end_time; };
  while (const Attempt* attempt = queue_.find_first(is_too_late)) {
    refuse_attempt(queue_.remove(attempt), ResultStatus::kExpired);
  }
}

// A job may finish inside start_next_job(). This loop then starts the next one, without recursion.
void Scheduler::fill_slots() {
  if (std::exchange(is_filling_slots_, true)) {
    return;
  }
  while (has_free_slot() && start_next_job()) {
  }
  is_filling_slots_ = false;
}

// A burst attempt that has waited long goes first while the other attempts can afford that. They get the
// slots back before they lose the time for a hedge, so a burst of any size delays them by a bounded time.
const Attempt* Scheduler::select_attempt() const {
  const auto can_start = [](const Attempt& attempt) { return !attempt.has_face_in(State::kLoading); };
  const Attempt* first = queue_.find_first(can_start);
  if (first == nullptr || first->is_burst() || queue_.get_burst_count() == 0) {
    return first;
  }
  const TimePoint now = runtime_.now();
  const Attempt* burst =
      queue_.find_first([&](const Attempt& attempt) { return attempt.is_burst() && can_start(attempt); });
  const bool can_wait = first->deadline - now > std::max(kReservedTime, 3 * estimate_.get_upper_bound());
  return can_wait && burst != nullptr && burst->get_age(now) > kBurstPromotionDelay ? burst : first;
}

bool Scheduler::start_next_job() {
  const Attempt* queued = select_attempt();
  if (queued == nullptr) {
    return start_preload();
  }
  if (queued->has_face_in(State::kQueued)) {
    start_face_load(queued->face);
    return true;
  }
  Job job{.attempt = queue_.remove(queued)};
  job.face = job.attempt.face ? job.attempt.face->loaded : nullptr;
  if (job.attempt.face && !job.face) {
    refuse_attempt(job.attempt, ResultStatus::kInvalidInput);
  } else {
    start_job(std::move(job));
  }
  return true;
}

// Loads that no attempt waits for leave half of the slots to frames that are about to arrive.
bool Scheduler::start_preload() {
  if (queued_loads_.empty() || running_load_count_ >= (slot_count_ + 1) / 2) {
    return false;
  }
  const TimePoint now = runtime_.now();
  TimePoint next_time = TimePoint::max();
  for (const CachedFacePointer& face : queued_loads_) {
    if (face.use_count() == 1) {
      drop_if_unused(face);
      return true;
    }
    if (face->preload_time <= now) {
      start_face_load(face);
      return true;
    }
    next_time = std::min(next_time, face->preload_time);
  }
  preload_timer_->arm_at(next_time);
  return false;
}

void Scheduler::start_face_load(CachedFacePointer face) {
  queued_loads_.erase(std::ranges::find(queued_loads_, face));
  face->state = State::kLoading;
  face->preload_time = runtime_.now() + kPreloadIntervalFactor * face_load_time_;
  ++running_load_count_;
  start_job({.face_to_load = std::move(face)});
}

void Scheduler::start_job(Job job) {
  const std::size_t slot_index = free_slot_indices_.back();
  free_slot_indices_.pop_back();
  job.start_time = runtime_.now();
  runner_.start_job(slot_index, jobs_[slot_index] = std::move(job));
}

void Scheduler::finish_job(std::size_t slot_index) {
  const TimePoint now = runtime_.now();
  Job job = std::move(jobs_[slot_index]);
  free_slot_indices_.push_back(slot_index);
  totals_.busy_slot_time += now - job.start_time;
  mean_busy_time_ += (now - job.start_time) / slot_count_;
  if (job.face_to_load) {
    finish_face_load(job);
  } else if (job.status == ResultStatus::kInvalidInput) {
    refuse_attempt(job.attempt, *job.status);
  } else if (job.status) {
    estimate_.add_sample(std::min(job.service_time, kFrameDeadline));
    send_result(job.attempt, *job.status, job.output, job.start_time);
  }
  expire_attempts(now);
  fill_slots();
}

void Scheduler::finish_face_load(Job& job) {
  CachedFace& face = *job.face_to_load;
  face.state = State::kLoaded;
  face.loaded = std::move(job.face);
  std::string().swap(face.reference);
  --running_load_count_;
  face_load_time_ = job.service_time;
  metrics_.face_loads.Increment();
  totals_.reference_load_count += is_canary_id(face.key.creator) ? 0 : 1;
  answer_face_loads(face);
}

void Scheduler::answer_face_loads(CachedFace& face) {
  for (const SessionId session : std::exchange(face.waiting_sessions, {})) {
    sink_.send_face_loaded(session, face.key);
  }
}

void Scheduler::send_result(const Attempt& attempt, ResultStatus status, const BoundOutput& output,
                            TimePoint start_time) {
  metrics_.results[to_integer(status == ResultStatus::kPatch ? ResultStatus::kOk : status)]->Increment();
  const std::size_t burst_count = queue_.get_burst_count();
  const Duration slot_time =
      (attempt.header.flags & kDispatchAllowSlotTime) != 0 ? runtime_.now() - start_time : Duration{};
  const ResultHeader header{
      .attempt_id = attempt.header.attempt_id,
      .binding = output.binding,
      .wait_microseconds = to_wire_microseconds(start_time - attempt.arrival_time),
      .status = status,
      .busy_slot_count = static_cast<std::uint16_t>(get_busy_slot_count()),
      .queued_count = static_cast<std::uint16_t>(
          std::min<std::size_t>(queue_.size() - burst_count + queued_loads_.size(), UINT16_MAX)),
      .busy_time = static_cast<std::uint16_t>(
          (attempt.header.flags & kDispatchAllowBusyTime) != 0 ? mean_busy_time_ / kBusyTimeUnit : 0),
      .queued_burst_count = static_cast<std::uint16_t>(std::min<std::size_t>(burst_count, UINT16_MAX)),
      .slot_time = static_cast<std::uint16_t>(std::min<std::int64_t>(slot_time / kSlotTimeUnit, UINT16_MAX))};
  sink_.send_result(attempt.session, header, output.frame);
}

}  // namespace privacy_relay::worker
