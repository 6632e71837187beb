#include "relay/stream/stream.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "protocol/codec.h"

namespace privacy_relay::relay {
namespace {

// How long the primary waits for a publisher that has no connection to it and sends no ResumeRequest.
constexpr Duration kAbsenceTimeout = 10s;
constexpr Duration kClosedRetention = 5s;
// A subscriber has read the last frames of the stream's previous relay within this time.
constexpr Duration kWatcherTimeout = 400ms;
// After a graceful move, the news of a higher epoch can overtake the last frames of the old connection.
constexpr Duration kStaleEpochTimeout = 2s;
// That allowance returns this many times more slowly than it is used. Otherwise a publisher that alternates
// between its relays could use both, while admission counts one.
constexpr int kStaleEpochRecoveryRatio = 50;
// Each PublishOpen costs the leader a placement and every subscription an update.
constexpr double kOpensPerSecond = 2;
constexpr Duration kOpenBurst = 15s;
// After this time without the face, the publisher is asked to move. It does once its other relay is ready.
constexpr Duration kFaceTimeout = 3 * kSweepPeriod;
constexpr std::uint64_t kMaxStandbyConnectionCount = 4;
// Subscribers expand each skipped number into a black frame, so gaps are limited to this many numbers plus
// twice the declared frame rate.
constexpr double kGapAllowanceFrames = 65'536;

}  // namespace

Stream::Stream(RelayContext& context, const wire::Assignment& assignment, Delegate& delegate)
    : context_(context),
      delegate_(delegate),
      pipeline_(context, assignment, *this),
      fanout_(context.runtime, pipeline_.get_window(), [this] { pipeline_.discard_unleased_output(); }),
      hedges_(context, assignment, pipeline_.get_window(), fanout_),
      audit_events_(context.options.audit_sink, StreamId{assignment.placement().stream_id()},
                    CreatorId{assignment.placement().creator_id()}),
      open_limiter_(kOpensPerSecond, 1, kOpenBurst, context.runtime.now()) {
  pipeline_.apply_overrides();
  assign(assignment);
}

Stream::~Stream() {
  record_closing_event();
  evict_publisher(wire::UNKNOWN_STREAM, "is no longer on this relay");
  fanout_.close(make_stream_error(wire::UNKNOWN_STREAM, "is no longer on this relay"));
}

void Stream::assign(const wire::Assignment& assignment) {
  pipeline_.apply_assignment(assignment);
  const std::uint64_t generation = assignment.placement().generation();
  const bool is_new_placement = generation > assignment_.placement().generation();
  // An older generation still revokes a release, because the leader takes the answer as a confirmation.
  if (generation >= assignment_.placement().generation()) {
    assignment_ = assignment;
  } else if (!is_released_) {
    return;
  }
  is_released_ = false;
  if (has_publisher_end() || phase_ == Phase::kReplaced) {
    return;
  }
  wait_duration_ = {};
  // A new placement shows that the leader still counts the stream, whose publisher may be on the other relay.
  if (is_new_placement && publisher_ == nullptr && (phase_ == Phase::kAbandoned || !is_primary())) {
    enter_phase(Phase::kReserved);
  } else {
    update_publisher();
    update_subscriptions();
  }
  if (!is_closed()) {
    pipeline_.open_route();
  }
}

void Stream::hand_over() {
  is_handing_over_ = true;
  update_publisher();
}

void Stream::release(const wire::ReleaseStream& release) {
  const bool has_ended = has_publisher_end() || phase_ == Phase::kReplaced;
  if (release.reason() == wire::RELEASE_UNUSED && publisher_ != nullptr && !has_ended) {
    // The leader believed another relay's timeout, and has not heard that the publisher is here.
    delegate_.on_status_change(*this);
    return;
  }
  is_released_ = true;
  if (release.placement().generation() > assignment_.placement().generation()) {
    *assignment_.mutable_placement() = release.placement();
  }
  if (has_ended) {
    update_subscriptions();
  } else if (release.reason() == wire::RELEASE_REPLACED) {
    evict_publisher(wire::STREAM_REPLACED, "was replaced by a newer stream of the creator");
    // Only the relay that had the publisher knows the number of frames.
    if (phase_ == Phase::kActive) {
      end_sequence_ = pipeline_.get_window().get_next_sequence();
    }
    enter_phase(Phase::kReplaced);
  } else if (release.reason() == wire::RELEASE_TERMINATED) {
    is_terminated_ = true;
    evict_publisher(wire::STREAM_TERMINATED, "was ended through the API");
    if (phase_ == Phase::kActive && is_primary()) {
      std::ignore = end_publishing(pipeline_.get_window().get_next_sequence());
    } else {
      enter_phase(Phase::kReserved);
    }
  } else {
    if (release.reason() == wire::RELEASE_ENDED) {
      // The leader no longer counts the stream, so a publisher that reported its end elsewhere must stop.
      evict_publisher(wire::UNKNOWN_STREAM, "has ended");
    }
    enter_phase(publisher_ == nullptr ? Phase::kReserved : phase_);
  }
}

// A stream that is assigned before the relay learns of its shard's arrival stays.
void Stream::apply_overrides() {
  const bool was_foreign = pipeline_.get_permit().is_foreign();
  pipeline_.apply_overrides();
  if (!was_foreign && pipeline_.get_permit().is_foreign()) {
    has_left_cell_ = true;
    is_released_ = true;
    enter_phase(phase_ == Phase::kActive ? Phase::kReserved : phase_);
  }
}

void Stream::confirm_end() {
  if (phase_ == Phase::kStoringEnd) {
    enter_phase(Phase::kEnded);
  }
}

bool Stream::can_open() const {
  // A publisher that missed the confirmation of its PublishEnd repeats it.
  return !is_closed() || has_publisher_end();
}

std::optional<wire::Error> Stream::open_publisher(PublisherPort& publisher, const wire::PublishOpen& open) {
  if (phase_ == Phase::kReplaced) {
    return make_stream_error(wire::STREAM_REPLACED, "was replaced by a newer stream of the creator");
  }
  if (is_terminated_) {
    return make_stream_error(wire::STREAM_TERMINATED, "was ended through the API");
  }
  if (!can_open() && !open.is_ended()) {
    return make_stream_error(wire::UNKNOWN_STREAM, "is no longer on this relay");
  }
  if (Epoch{open.epoch()} <= epoch_ || open.epoch() < assignment_.epoch()) {
    const std::uint32_t current_epoch = std::max(to_integer(epoch_), assignment_.epoch());
    return make_stream_error(wire::STALE_EPOCH,
                             fmt::format("has epoch {}, so epoch {} is stale", current_epoch, open.epoch()));
  }
  if (!open_limiter_.has_tokens(context_.runtime.now())) {
    return make_stream_error(wire::UNAVAILABLE, "has been opened on this relay too often");
  }
  open_limiter_.consume_tokens(1, 0);

  const SequenceNumber first_sequence{open.first_sequence()};
  if (auto error = skip_to_start(first_sequence)) {
    return error;
  }
  if (open.is_ended() && first_sequence < pipeline_.get_window().get_next_sequence()) {
    return end_publishing(first_sequence);  // Refuses it before the publisher is attached.
  }
  evict_publisher(wire::STALE_EPOCH, fmt::format("was opened again with epoch {}", open.epoch()));
  publisher_ = &publisher;
  epoch_ = Epoch{open.epoch()};
  epoch_first_sequence_ = first_sequence;
  is_hedging_ = open.is_hedging();
  audit_events_.record_open(epoch_, pipeline_.open_epoch(), context_.runtime.now());
  is_handing_over_ = false;
  wait_duration_ = {};
  if (open.is_ended()) {
    return end_publishing(first_sequence);
  }
  if (open.epoch() > 1) {
    context_.metrics.moved_streams.Increment();
  }
  if (phase_ == Phase::kActive) {
    delegate_.on_status_change(*this);  // Only the epoch has changed.
  }
  enter_phase(has_publisher_end() ? phase_ : Phase::kActive);
  return std::nullopt;
}

std::optional<wire::Error> Stream::ingest_frame(const InputFrameHeader& header, Buffer input,
                                                TimePoint receive_time, TimePoint now, Duration wait) {
  const SequenceNumber next_sequence = pipeline_.get_window().get_next_sequence();
  if (end_sequence_ && header.sequence >= *end_sequence_) {
    return make_stream_error(wire::MALFORMED,
                             fmt::format("has ended with {} frames, but frame {} followed",
                                         to_integer(*end_sequence_), to_integer(header.sequence)));
  }
  if (header.sequence > next_sequence) {
    if (auto error = skip_to(header.sequence)) {
      return error;
    }
    context_.metrics.skipped_frames.Increment(
        static_cast<double>(to_integer(header.sequence) - to_integer(next_sequence)));
  }
  pipeline_.ingest_frame(header, std::move(input), receive_time, now, wait);
  // Not after a result, whose working set then needs no retained slot.
  pipeline_.evict_output(fanout_.get_sent_end(), fanout_.has_receiver(), now);
  return std::nullopt;
}

void Stream::ingest_hedged_frame(Connection& connection, const HedgedFrameHeader& header, Buffer input,
                                 TimePoint receive_time, TimePoint now) {
  const bool is_standby = publisher_ == nullptr && header.epoch > epoch_ && !is_closed() && !end_sequence_;
  // A refused frame gets no slot, so that it is still processed if a move resends it.
  if (!is_standby || header.sequence < get_window().get_next_sequence() || !has_face() ||
      !context_.faces.has_quorum_lease(now) ||
      !hedges_.try_admit_frame(input.size(), header.age_microseconds * 1us, now)) {
    hedges_.refuse_frame(connection, header.sequence);
    return;
  }
  if (phase_ == Phase::kActive) {
    enter_phase(Phase::kReserved);  // The epoch shows that the publisher has moved.
  }
  pipeline_.start_hedging();
  if (skip_to_start(header.sequence)) {
    hedges_.refuse_frame(connection, header.sequence);
    return;
  }
  hedges_.attach_connection(connection, header.sequence);
  pipeline_.ingest_frame({header.sequence, header.age_microseconds}, std::move(input), receive_time, now,
                         /*wait=*/{}, /*is_hedged=*/true);
}

std::optional<wire::Error> Stream::skip_to_start(SequenceNumber sequence) {
  if (epoch_ != Epoch{} || sequence >= kSequenceLimit) {
    return skip_to(sequence);
  }
  first_open_time_ = context_.runtime.now();
  pipeline_.skip_to(sequence);
  return std::nullopt;
}

std::optional<wire::Error> Stream::skip_to(SequenceNumber sequence) {
  const SequenceNumber next_sequence = pipeline_.get_window().get_next_sequence();
  if (sequence <= next_sequence) {
    return std::nullopt;
  }
  const std::uint64_t gap_size = to_integer(sequence) - to_integer(next_sequence);
  const double allowance = kGapAllowanceFrames + 2 * assignment_.frames_per_second() *
                                                     to_seconds(context_.runtime.now() - first_open_time_);
  if (end_sequence_ || sequence >= kSequenceLimit ||
      static_cast<double>(skipped_count_ + gap_size) > allowance) {
    return make_stream_error(wire::MALFORMED, fmt::format("cannot skip from sequence number {} to {}",
                                                          to_integer(next_sequence), to_integer(sequence)));
  }
  skipped_count_ += gap_size;
  pipeline_.skip_to(sequence);
  return std::nullopt;
}

std::optional<wire::Error> Stream::end_publishing(SequenceNumber end_sequence) {
  if (auto error = skip_to(end_sequence)) {
    return error;
  }
  if (end_sequence < pipeline_.get_window().get_next_sequence()) {
    return make_stream_error(wire::MALFORMED,
                             fmt::format("has more than end_sequence {} frames", to_integer(end_sequence)));
  }
  if (has_publisher_end()) {
    update_publisher();
    return std::nullopt;
  }
  end_sequence_ = end_sequence;
  enter_phase(Phase::kEnding);
  complete_end();
  return std::nullopt;
}

void Stream::complete_end() {
  if (phase_ != Phase::kEnding || pipeline_.get_window().has_waiting_slots()) {
    return;
  }
  record_closing_event();
  wire::StreamEnd end;
  end.set_stream_id(assignment_.placement().stream_id());
  end.set_creator_id(assignment_.placement().creator_id());
  end.set_end_sequence(to_integer(get_emitted_end()));
  delegate_.on_end(end);
  enter_phase(Phase::kStoringEnd);
}

void Stream::record_closing_event() {
  const audit::Event event = has_publisher_end()          ? audit::EVENT_ENDED
                             : phase_ == Phase::kReserved ? audit::EVENT_MOVED
                                                          : audit::EVENT_CLOSED;
  audit_events_.record_close(event, get_emitted_end());
}

void Stream::enter_phase(Phase phase) {
  const wire::StreamState previous_state = get_state();
  phase_ = phase;
  // An end is reported after a release too: the leader may have adopted the stream again from an earlier
  // STREAM_ACTIVE that crossed the release.
  if (get_state() != previous_state && (!is_released_ || get_state() == wire::STREAM_ENDED)) {
    delegate_.on_status_change(*this);
  }
  update_publisher();
  update_subscriptions();
}

void Stream::detach_publisher(bool has_moved) {
  const bool is_superseded = has_moved || has_stale_publisher();
  publisher_ = nullptr;
  if (is_superseded && phase_ == Phase::kActive) {
    enter_phase(Phase::kReserved);
  }
}

bool Stream::keeps_standby_connection(std::uint64_t number) const {
  return standby_connection_count_ - number < kMaxStandbyConnectionCount;
}

void Stream::evict_publisher(wire::ErrorCode code, const std::string& description) {
  if (publisher_ != nullptr) {
    std::exchange(publisher_, nullptr)->evict_publisher(make_stream_error(code, description));
  }
}

void Stream::update_publisher() {
  if (publisher_ == nullptr) {
    return;
  }
  wire::PublishUpdate update;
  *update.mutable_placement() = assignment_.placement();
  const bool should_move = is_released_ || is_handing_over_ || faceless_duration_ >= kFaceTimeout;
  // A gray relay would finish its frames late, and subscribers would delay the following ones for them.
  const wire::Redirect own_redirect =
      context_.is_ejected ? wire::REDIRECT_IMMEDIATE : wire::REDIRECT_GRACEFUL;
  const wire::Redirect redirect =
      StreamId{assignment_.placement().stream_id()} < context_.first_deferred_stream ? context_.redirect
                                                                                     : wire::REDIRECT_NONE;
  update.set_redirect(should_move && redirect == wire::REDIRECT_NONE ? own_redirect : redirect);
  update.set_is_ended(phase_ == Phase::kEnded);
  update.set_is_end_recorded(phase_ == Phase::kEnded);
  update.set_omit_payloads(omits_payloads_);
  publisher_->send_publish_update(update);
}

void Stream::set_shed(bool is_shed, bool omits_payloads) {
  pipeline_.set_shed(is_shed);
  if (std::exchange(omits_payloads_, omits_payloads) != omits_payloads) {
    update_publisher();
  }
}

void Stream::list_working_set(WorkingSet& working_set) const {
  list_output_working_set(working_set);
  pipeline_.list_working_set(working_set);
}

void Stream::list_output_working_set(WorkingSet& working_set) const {
  working_set.add_object(*this);
  fanout_.list_working_set(working_set);
}

void Stream::on_output() {
  fanout_.send_frames();
  if (publisher_ != nullptr) {
    publisher_->on_output();
  } else {
    hedges_.report_results();
  }
  complete_end();
}

void Stream::on_face_change() {
  if (!is_closed() && phase_ != Phase::kAbandoned) {
    delegate_.on_status_change(*this);
  }
  if (std::exchange(faceless_duration_, {}) >= kFaceTimeout) {
    update_publisher();
  }
}

void Stream::on_record_closed() {
  wire::ReleaseStream closure;
  closure.set_reason(pipeline_.get_permit().get_release_reason().value_or(wire::RELEASE_ENDED));
  release(closure);
}

void Stream::update_subscriptions() {
  wire::SubscriptionUpdate status;
  *status.mutable_placement() = assignment_.placement();
  status.set_epoch(to_integer(epoch_));
  status.set_epoch_first_sequence(to_integer(epoch_first_sequence_));
  // After kAbandoned, subscribers are not told an end: the publisher may be on a relay unknown to this one.
  status.set_is_superseded(phase_ == Phase::kAbandoned ||
                           (epoch_ != Epoch{} && phase_ != Phase::kActive && !end_sequence_));
  if (end_sequence_) {
    status.set_end_sequence(to_integer(*end_sequence_));
  }
  status.set_is_replaced(phase_ == Phase::kReplaced);
  status.set_frames_per_second(assignment_.frames_per_second());
  status.set_format(static_cast<wire::FrameFormat>(get_frame_format(context_.options.verifier)));
  status.set_stream_token(assignment_.subscribe_token());
  fanout_.set_status(std::move(status));
}

void Stream::sweep(TimePoint now) {
  // The stream was assigned by a leader that had not read its closure yet.
  if (!is_released_ && pipeline_.get_permit().get_release_reason()) {
    on_record_closed();
  }
  pipeline_.evict_output(fanout_.get_sent_end(), fanout_.has_receiver(), now);
  pipeline_.sweep(now);
  if (publisher_ == nullptr && !pipeline_.get_window().has_waiting_slots()) {
    record_closing_event();
  }
  audit_events_.record_heartbeat_if_due(get_emitted_end(), now);
  faceless_duration_ = publisher_ != nullptr && !has_face() ? faceless_duration_ + kSweepPeriod : Duration{};
  if (faceless_duration_ == kFaceTimeout) {
    update_publisher();
  }
  const Wait wait = get_wait();
  wait_duration_ = std::exchange(wait_, wait) == wait ? wait_duration_ + kSweepPeriod : kSweepPeriod;
  stale_epoch_duration_ =
      has_stale_publisher()
          ? stale_epoch_duration_ + kSweepPeriod
          : std::max(stale_epoch_duration_ - kSweepPeriod / kStaleEpochRecoveryRatio, Duration{});
  if (wait == Wait::kDestruction && !pipeline_.get_window().has_waiting_slots()) {
    pipeline_.close_route();
  } else if (wait == Wait::kPublisher && wait_duration_ > kAbsenceTimeout) {
    context_.metrics.abandoned_streams.Increment();
    enter_phase(Phase::kAbandoned);
  } else if (wait == Wait::kMove && wait_duration_ > kAbsenceTimeout) {
    // The leader no longer counts this load.
    evict_publisher(wire::UNKNOWN_STREAM, "has moved to other relays");
    detach_publisher(true);
  } else if (has_stale_publisher() && stale_epoch_duration_ > kStaleEpochTimeout) {
    stale_epoch_duration_ = kStaleEpochTimeout;
    // With an equal epoch the leader may have chosen another primary, to which the publisher can still move.
    evict_publisher(epoch_ < Epoch{assignment_.epoch()} ? wire::STALE_EPOCH : wire::UNKNOWN_STREAM,
                    fmt::format("was opened on another relay with epoch {}", assignment_.epoch()));
    detach_publisher(true);
  }
}

Stream::Wait Stream::get_wait() const {
  if (publisher_ != nullptr && phase_ != Phase::kEnded) {
    // A released stream is served until its publisher has found another relay.
    return is_released_ && phase_ == Phase::kActive ? Wait::kMove : Wait::kNothing;
  }
  if (is_closed()) {
    return Wait::kDestruction;
  }
  return phase_ == Phase::kActive || (phase_ == Phase::kReserved && is_primary()) ? Wait::kPublisher
                                                                                  : Wait::kNothing;
}

// The publisher has moved and its PublishMoved was lost, or it publishes to both relays.
bool Stream::has_stale_publisher() const {
  const Epoch primary_epoch{assignment_.epoch()};
  return publisher_ != nullptr && phase_ == Phase::kActive &&
         (epoch_ < primary_epoch || (epoch_ == primary_epoch && !is_primary() && !is_released_));
}

wire::StreamState Stream::get_state() const {
  if (phase_ == Phase::kActive || phase_ == Phase::kEnding) {
    return wire::STREAM_ACTIVE;
  }
  return phase_ == Phase::kReserved ? wire::STREAM_RESERVED : wire::STREAM_ENDED;
}

wire::StreamStatus Stream::get_status(Detail detail) const {
  wire::StreamStatus status;
  if (detail == Detail::kAssignment) {
    *status.mutable_assignment() = assignment_;
  } else {
    wire::Placement& placement = *status.mutable_assignment()->mutable_placement();
    placement.set_stream_id(assignment_.placement().stream_id());
    placement.set_creator_id(assignment_.placement().creator_id());
    placement.set_generation(assignment_.placement().generation());
  }
  status.set_state(get_state());
  status.set_is_abandoned(phase_ == Phase::kAbandoned && epoch_ != Epoch{});
  status.set_epoch(to_integer(epoch_));
  status.set_is_hedging(is_hedging_);
  status.set_lacks_face(!has_face());
  return status;
}

bool Stream::has_started_within(std::uint64_t milliseconds) const {
  return epoch_ != Epoch{} && epoch_first_sequence_ == SequenceNumber{} &&
         std::cmp_less((context_.runtime.now() - first_open_time_) / 1ms, milliseconds);
}

bool Stream::is_drained() const {
  // A subscriber that still reads from an earlier relay has only a watch here, and will need these frames
  // next.
  const bool awaits_subscriber = epoch_ != Epoch{} && fanout_.get_subscription_count() > 0 &&
                                 (wait_ != Wait::kDestruction || wait_duration_ <= kWatcherTimeout);
  return is_closed() && publisher_ == nullptr && !fanout_.has_receiver() && !awaits_subscriber;
}

bool Stream::can_destroy() const {
  return wait_ == Wait::kDestruction && wait_duration_ > kClosedRetention;
}

bool Stream::is_primary() const {
  return assignment_.placement().primary().address() == context_.options.endpoint.address();
}

wire::Error Stream::make_stream_error(wire::ErrorCode code, const std::string& description) const {
  const std::uint64_t stream_id = assignment_.placement().stream_id();
  wire::Error error = make_error(code, fmt::format("stream {} {}", stream_id, description));
  error.set_stream_id(stream_id);
  return error;
}

}  // namespace privacy_relay::relay
