#include "relay/stream/frame_pipeline.h"

#include <utility>

#include "content/thumbnail/thumbnail.h"
#include "relay/stream/audit_record.h"
#include "relay/stream/stream_reports.h"

namespace privacy_relay::relay {
namespace {

// Headroom over the declared rates for clock drift and encoder variance.
constexpr double kFrameRateTolerance = 1.02;
constexpr double kByteRateTolerance = 1.1;

Dimensions get_input_dimensions(FrameFormat format, const InputFrameHeader& header, const Buffer& input) {
  if (const std::optional<Thumbnail> thumbnail =
          format == FrameFormat::kPicture ? decode_thumbnail(input) : std::nullopt) {
    return to_dimensions(thumbnail->header.size);
  }
  if (!input.empty() || format == FrameFormat::kPicture) {
    return parse_dimensions(format, input.view()).value_or(Dimensions{});
  }
  const std::size_t tile_count = get_tile_count(header.dimensions);
  return tile_count > 0 && tile_count <= kMaxTileCount ? header.dimensions : Dimensions{};
}

bool is_valid_input(FrameFormat format, const Buffer& input) {
  return is_valid_frame(format, input.view()) || (format == FrameFormat::kPicture && decode_thumbnail(input));
}

}  // namespace

FramePipeline::FramePipeline(RelayContext& context, const wire::Assignment& assignment, Delegate& delegate)
    : context_(context),
      stream_(StreamId{assignment.placement().stream_id()}),
      creator_(CreatorId{assignment.placement().creator_id()}),
      frames_per_second_(assignment.frames_per_second()),
      has_thumbnails_(assignment.has_thumbnails()),
      delegate_(delegate),
      rate_limiter_(assignment.frames_per_second() * kFrameRateTolerance,
                    assignment.bytes_per_second() * kByteRateTolerance, kBurstAllowance,
                    context.runtime.now()),
      arrival_estimator_(frames_per_second_),
      permit_(assignment, [this] { handle_permit_change(); }) {}

void FramePipeline::open_route() {
  if (route_) {
    return;
  }
  route_ = context_.dispatcher.open_route(stream_, creator_, frames_per_second_, *this);
  permit_.subscribe(context_.faces);
  has_record_ = permit_.has_record();
  face_subscription_ = context_.faces.subscribe(creator_, [this](FacePointer face) {
    const bool had_face = std::exchange(has_face_, face != nullptr);
    route_->set_face(std::move(face));
    if (has_face_ != had_face && has_record_ && face_subscription_) {
      delegate_.on_face_change();
    }
  });
}

void FramePipeline::close_route() {
  face_subscription_.reset();
  permit_.unsubscribe();
  has_record_ = false;
  held_frames_.clear();
  route_.reset();
  has_face_ = false;
  while (const OutputSlot* head = window_.get_head_slot()) {
    on_frame_failed(head->sequence, BlackReason::kNoWorker);
  }
}

void FramePipeline::apply_assignment(const wire::Assignment& assignment) {
  permit_.apply_assignment(assignment);
  release_held_frames();
}

void FramePipeline::handle_permit_change() {
  const bool had_record = std::exchange(has_record_, permit_.has_record());
  if (has_record_ != had_record && has_face_) {
    delegate_.on_face_change();
  }
  release_held_frames();
  if (permit_.get_release_reason()) {
    delegate_.on_record_closed();
  }
}

void FramePipeline::hold_frame(HeldFrame held) {
  held_frames_.push_back(std::move(held));
  TimePoint first_deadline = TimePoint::max();
  for (const HeldFrame& other : held_frames_) {
    if (const OutputSlot* slot = window_.find_unresolved_slot(other.frame.get_binding().sequence)) {
      first_deadline = std::min(first_deadline, slot->deadline);
    }
  }
  if (!hold_timer_) {
    hold_timer_ = context_.runtime.create_timer([this] { release_held_frames(); });
  }
  hold_timer_->arm_at(first_deadline);
}

// Those that must wait longer are held again.
void FramePipeline::release_held_frames() {
  for (HeldFrame& held : std::exchange(held_frames_, {})) {
    if (window_.find_unresolved_slot(held.frame.get_binding().sequence) != nullptr) {
      on_frame_verified(std::move(held.frame), held.worker_names);
    }
  }
}

void FramePipeline::ingest_frame(const InputFrameHeader& header, Buffer input, TimePoint receive_time,
                                 TimePoint now, Duration wait, bool is_hedged) {
  if (header.sequence < window_.get_next_sequence()) {
    context_.metrics.duplicate_frames.Increment();
    return;
  }
  const Duration age = std::chrono::microseconds(header.age_microseconds);
  // Hedged frames are not periodic, and a publisher sends few of them to a relay that does not answer.
  const TimePoint arrival_time =
      is_hedged ? receive_time
                : arrival_estimator_.estimate_arrival(receive_time, context_.polls.get_poll_time(), now,
                                                      age >= kFrameDeadline);
  context_.metrics.output.record_read(now - arrival_time);
  // The estimate and the age may both include the wait at the publisher, so they are not added.
  const TimePoint deadline = std::min(arrival_time, receive_time - age) + kFrameDeadline;
  OutputSlot slot{
      .sequence = header.sequence,
      .dimensions = get_input_dimensions(get_frame_format(context_.options.verifier), header, input),
      .arrival_time = arrival_time,
      .deadline = deadline,
      .is_hedged = is_hedged};
  const std::optional<BlackReason> black_reason =
      age >= kFrameDeadline ? BlackReason::kExpired : find_black_reason(slot, input, now);
  if (black_reason) {
    slot.output = verify::BlackFrame{slot.dimensions, *black_reason};
  }
  // After a shorter stall, skipped frames would hide a shortage of CPU time from the OverloadGuard.
  const bool has_successor =
      to_seconds(wait) * frames_per_second_ > 0.5 && now - context_.polls.get_tick_time() > kFrameDeadline;
  if (!window_.append_slot(std::move(slot))) {
    context_.metrics.skipped_frames.Increment();
  } else if (!black_reason && (has_successor || !backlog_.empty())) {
    append_to_backlog(header, std::move(input));
  } else if (!black_reason) {
    route_->submit_frame(header.sequence, std::move(input), deadline);
  }
  if (!backlog_.empty() && has_successor) {
    backlog_timer_->arm_at(arrival_time);  // It has passed, so the timer runs after this iteration's reads.
  } else if (!backlog_.empty()) {
    submit_backlog();
  }
  emit_resolved_slots(now);
}

void FramePipeline::append_to_backlog(const InputFrameHeader& header, Buffer input) {
  const std::uint32_t covered_mask = FrameStamp::decode(header.dimensions).covered_mask;
  for (BacklogFrame& frame : backlog_) {
    const std::uint64_t bit = to_integer(header.sequence) - to_integer(frame.sequence) - 1;
    frame.is_covered |= bit < FrameStamp::kCoveredFrameCount && ((covered_mask >> bit) & 1U) != 0;
  }
  backlog_.push_back({header.sequence, std::move(input)});
  if (!backlog_timer_) {
    backlog_timer_ = context_.runtime.create_timer([this] { submit_backlog(); });
  }
}

// The standbys have delivered most of a stall's backlog. Dispatching it again would delay the frames that
// have no other copy, and those that are hedged to this relay.
void FramePipeline::submit_backlog() {
  for (BacklogFrame& frame : std::exchange(backlog_, {})) {
    const OutputSlot* slot = window_.find_unresolved_slot(frame.sequence);
    if (slot != nullptr && (frame.is_covered || !route_)) {
      on_frame_failed(frame.sequence, BlackReason::kDeadline);
    } else if (slot != nullptr) {
      route_->submit_frame(frame.sequence, std::move(frame.input), slot->deadline);
    }
  }
}

void FramePipeline::list_working_set(WorkingSet& working_set) const {
  window_.list_append_working_set(working_set);
  if (route_) {
    route_->list_working_set(working_set);
  }
}

void FramePipeline::list_outcome_working_set(WorkingSet& working_set) const {
  delegate_.list_output_working_set(working_set);
  working_set.add_object(window_.get_last_slot());
}

std::optional<BlackReason> FramePipeline::find_black_reason(const OutputSlot& slot, const Buffer& input,
                                                            TimePoint now) {
  if (is_shed_ || (may_omit_payloads_ && input.empty())) {
    return BlackReason::kShed;
  }
  if (slot.deadline <= now) {
    return BlackReason::kDeadline;
  }
  if (!rate_limiter_.has_tokens(now)) {
    return BlackReason::kRateLimited;
  }
  if (!is_valid_input(get_frame_format(context_.options.verifier), input) ||
      (has_thumbnails_ && !is_thumbnail(input.view()))) {
    return BlackReason::kInvalidInput;
  }
  rate_limiter_.consume_tokens(1, input.size());
  if (is_forced_black_) {
    return BlackReason::kForced;
  }
  if (!context_.faces.has_quorum_lease(now)) {
    return BlackReason::kNoLease;
  }
  return route_ ? std::nullopt : std::optional(BlackReason::kNoWorker);
}

void FramePipeline::skip_to(SequenceNumber sequence) {
  window_.skip_to(sequence);
  emit_resolved_slots(context_.runtime.now());
}

void FramePipeline::apply_overrides() {
  is_forced_black_ = context_.faces.get_overrides().is_forced_black(creator_);
  permit_.set_foreign(context_.faces.get_overrides().is_foreign(creator_));
  if (is_forced_black_ || permit_.is_foreign()) {
    window_.discard_output(is_forced_black_ ? BlackReason::kForced : BlackReason::kNoLease);
    emit_resolved_slots(context_.runtime.now());
  }
}

void FramePipeline::discard_unleased_output() {
  if (const TimePoint now = context_.runtime.now(); !context_.faces.has_quorum_lease(now)) {
    window_.discard_output(BlackReason::kNoLease);
    emit_resolved_slots(now);
  }
}

void FramePipeline::evict_output(SequenceNumber sent_end, bool has_receiver, TimePoint now) {
  // After a failure of the controllers, a publisher and the subscriber that waits for its stream retry
  // independently, so the subscriber can be later by a backoff of 1 s and a timeout at each controller.
  constexpr int kFrameZeroRetentionFactor = 6;
  const int factor = !has_receiver && window_.has_frame_zero() ? kFrameZeroRetentionFactor : 1;
  window_.evict_emitted_before(now - factor * context_.options.config.retention, sent_end);
}

void FramePipeline::sweep(TimePoint now) {
  // The Route reports every frame by its deadline. This keeps P2 even if it does not.
  for (const OutputSlot* head = window_.get_head_slot();
       head != nullptr && head->deadline + kSweepPeriod < now; head = window_.get_head_slot()) {
    on_frame_failed(head->sequence, BlackReason::kDeadline);
  }
}

void FramePipeline::on_frame_verified(verify::VerifiedFrame frame, const std::string& worker_names) {
  const Binding& binding = frame.get_binding();
  OutputSlot* slot = binding.stream == stream_ ? window_.find_unresolved_slot(binding.sequence) : nullptr;
  if (slot == nullptr) {
    context_.metrics.discarded_outcomes.Increment();
    return;
  }
  const TimePoint now = context_.runtime.now();
  if (permit_.is_pending() && now < slot->deadline) {
    hold_frame({std::move(frame), worker_names});
    return;
  }
  if (!permit_.may_emit()) {
    slot->output = verify::BlackFrame{slot->dimensions, BlackReason::kNoLease};
  } else if (now > slot->deadline) {
    slot->output = verify::BlackFrame{slot->dimensions, BlackReason::kDeadline};
  } else {
    slot->output = std::move(frame);
    if (context_.options.audit_sink != nullptr) {
      slot->worker_names = worker_names;
    }
  }
  emit_resolved_slots(now);
}

void FramePipeline::on_frame_failed(SequenceNumber sequence, BlackReason reason) {
  OutputSlot* slot = window_.find_unresolved_slot(sequence);
  if (slot == nullptr) {
    context_.metrics.discarded_outcomes.Increment();
    return;
  }
  slot->output = verify::BlackFrame{slot->dimensions, reason};
  emit_resolved_slots(context_.runtime.now());
}

void FramePipeline::emit_resolved_slots(TimePoint now) {
  while (OutputSlot* slot = window_.emit_head_slot(now)) {
    if (std::holds_alternative<verify::VerifiedFrame>(slot->output) &&
        !(permit_.may_emit() && context_.faces.has_quorum_lease(now))) {
      // Since the frame was verified, a force-black or a newer stream may have been acknowledged.
      slot->output = verify::BlackFrame{slot->dimensions, BlackReason::kNoLease};
    }
    record_emission(*slot);
  }
  if (window_.get_emitted_end() != announced_end_) {
    announced_end_ = window_.get_emitted_end();
    delegate_.on_output();
  }
}

void FramePipeline::record_emission(const OutputSlot& slot) {
  const auto* black = std::get_if<verify::BlackFrame>(&slot.output);
  const Duration delay = slot.emission_time - slot.arrival_time;
  count_emission(slot, counters_);
  if (!slot.is_hedged) {
    context_.metrics.output.record_frame(black != nullptr ? std::optional(black->reason) : std::nullopt,
                                         delay);
  }
  if (context_.options.audit_sink != nullptr) {
    append_audit_record(*context_.options.audit_sink, stream_, creator_, slot);
  }
}

}  // namespace privacy_relay::relay
