#include "relay/stream.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "protocol/codec.h"

namespace privacy_relay {
namespace {

// How long the primary waits for a publisher that has no connection to it and sends no ResumeRequest.
constexpr Duration kAbsenceTimeout = 10s;
constexpr Duration kClosedRetention = 5s;
// After a graceful move, the news of a higher epoch can overtake the last frames of the old connection.
constexpr Duration kStaleEpochTimeout = 2s;
// Subscribers expand each skipped number into a black frame, so gaps are limited to this many numbers plus
// twice the declared frame rate.
constexpr double kGapAllowanceFrames = 65'536;

}  // namespace

Stream::Stream(RelayContext& context, const wire::Assignment& assignment,
               std::function<void(const Stream&)> on_status_change)
    : context_(context),
      on_status_change_(std::move(on_status_change)),
      pipeline_(context, assignment, *this),
      fanout_(context.runtime, pipeline_.get_window()) {
  assign(assignment);
}

Stream::~Stream() {
  evict_publisher(wire::UNKNOWN_STREAM, "is no longer on this relay");
  fanout_.close(make_stream_error(wire::UNKNOWN_STREAM, "is no longer on this relay"));
}

void Stream::assign(const wire::Assignment& assignment) {
  const std::uint64_t generation = assignment.placement().generation();
  if (generation < assignment_.placement().generation()) {
    return;
  }
  const bool is_new_placement = generation > assignment_.placement().generation();
  assignment_ = assignment;
  pipeline_.set_forced_black(assignment.is_forced_black());
  is_released_ = false;
  if (end_sequence_) {
    return;
  }
  absence_duration_ = {};
  // The leader knows better than this relay's timeout whether the stream continues.
  if (is_new_placement && publisher_ == nullptr && (state_ == wire::STREAM_ENDED || !is_primary())) {
    state_ = wire::STREAM_RESERVED;
    is_superseded_ = epoch_ != Epoch{};
  }
  if (!is_closed()) {
    closed_duration_ = {};
    released_duration_ = {};
    pipeline_.open_route();
  }
  update_publisher();
  update_subscriptions();
}

void Stream::hand_over() {
  is_handing_over_ = true;
  update_publisher();
}

void Stream::release(const wire::ReleaseStream& release) {
  if (release.reason() == wire::RELEASE_ENDED && publisher_ != nullptr && !end_sequence_) {
    // The leader believed another relay's timeout, and has not heard that the publisher is here.
    on_status_change_(*this);
    return;
  }
  is_released_ = true;
  if (release.placement().generation() > assignment_.placement().generation()) {
    *assignment_.mutable_placement() = release.placement();
  }
  if (!end_sequence_ && release.reason() == wire::RELEASE_REPLACED) {
    is_replaced_ = true;
    evict_publisher(wire::STREAM_REPLACED, "was replaced by a newer stream of the creator");
    // Only the relay that had the publisher knows the number of frames.
    if (state_ == wire::STREAM_ACTIVE) {
      end_sequence_ = pipeline_.get_window().get_next_sequence();
    }
  }
  if (publisher_ == nullptr && !end_sequence_) {
    state_ = wire::STREAM_RESERVED;
    is_superseded_ = epoch_ != Epoch{};
  }
  update_publisher();
  update_subscriptions();
  complete_end();  // A replaced stream without waiting frames has no later output that would end it.
}

bool Stream::can_open() const {
  // A publisher that missed the confirmation of its PublishEnd repeats it.
  return !is_replaced_ && (!is_closed() || end_sequence_);
}

std::optional<wire::Error> Stream::open_publisher(PublisherPort& publisher, const wire::PublishOpen& open) {
  if (is_replaced_) {
    return make_stream_error(wire::STREAM_REPLACED, "was replaced by a newer stream of the creator");
  }
  if (!can_open() && !open.is_ended()) {
    return make_stream_error(wire::UNKNOWN_STREAM, "is no longer on this relay");
  }
  if (Epoch{open.epoch()} <= epoch_ || open.epoch() < assignment_.epoch()) {
    const std::uint32_t current_epoch = std::max(to_integer(epoch_), assignment_.epoch());
    return make_stream_error(wire::STALE_EPOCH,
                             fmt::format("has epoch {}, so epoch {} is stale", current_epoch, open.epoch()));
  }

  const SequenceNumber first_sequence{open.first_sequence()};
  if (epoch_ == Epoch{} && first_sequence < kSequenceLimit) {
    first_open_time_ = context_.runtime.now();
    pipeline_.skip_to(first_sequence);
  } else if (auto error = skip_to(first_sequence)) {
    return error;
  }
  if (open.is_ended() && first_sequence < pipeline_.get_window().get_next_sequence()) {
    return end_publishing(first_sequence);  // Refuses it before the publisher is attached.
  }
  evict_publisher(wire::STALE_EPOCH, fmt::format("was opened again with epoch {}", open.epoch()));
  publisher_ = &publisher;
  epoch_ = Epoch{open.epoch()};
  epoch_first_sequence_ = first_sequence;
  is_handing_over_ = false;
  is_superseded_ = false;
  is_end_confirmed_ = false;
  absence_duration_ = {};
  stale_epoch_duration_ = {};
  if (open.is_ended()) {
    return end_publishing(first_sequence);
  }
  if (open.epoch() > 1) {
    context_.metrics.moved_streams.Increment();
  }
  if (!is_closed()) {
    state_ = wire::STREAM_ACTIVE;
    on_status_change_(*this);
  }
  update_publisher();
  update_subscriptions();
  return std::nullopt;
}

std::optional<wire::Error> Stream::ingest_frame(const InputFrameHeader& header, Buffer input, TimePoint now) {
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
  pipeline_.ingest_frame(header, std::move(input), now);
  // Not after a result, whose working set then needs no retained slot.
  pipeline_.evict_output(fanout_.get_sent_end(), now);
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
  end_sequence_ = end_sequence;
  update_subscriptions();
  complete_end();
  return std::nullopt;
}

void Stream::complete_end() {
  if (!end_sequence_ || pipeline_.get_window().has_waiting_slots()) {
    return;
  }
  if (!std::exchange(is_end_confirmed_, true)) {
    update_publisher();
  }
  set_state(wire::STREAM_ENDED);
}

void Stream::confirm_end_record(std::size_t controller_index, std::size_t majority_size) {
  end_recorders_.insert(controller_index);
  if (end_recorders_.size() >= majority_size && !std::exchange(is_end_recorded_, true)) {
    update_publisher();
  }
}

void Stream::detach_publisher(bool has_moved) {
  publisher_ = nullptr;
  if (has_moved && !end_sequence_) {
    is_superseded_ = true;
    set_state(wire::STREAM_RESERVED);
    update_subscriptions();
  }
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
  const bool is_moved_by_leader =
      (is_released_ || is_handing_over_) && context_.redirect == wire::REDIRECT_NONE;
  update.set_redirect(is_moved_by_leader ? wire::REDIRECT_GRACEFUL : context_.redirect);
  update.set_is_ended(is_end_confirmed_);
  update.set_is_end_recorded(is_end_recorded_);
  update.set_omit_payloads(pipeline_.is_shed_for_cpu());
  publisher_->send_publish_update(update);
}

void Stream::set_shed_for_cpu(bool is_shed) {
  if (is_shed != pipeline_.is_shed_for_cpu()) {
    pipeline_.set_shed_for_cpu(is_shed);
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
  complete_end();
}

void Stream::update_subscriptions() {
  wire::SubscriptionUpdate status;
  *status.mutable_placement() = assignment_.placement();
  status.set_epoch(to_integer(epoch_));
  status.set_epoch_first_sequence(to_integer(epoch_first_sequence_));
  status.set_is_superseded(is_superseded_);
  if (end_sequence_) {
    status.set_end_sequence(to_integer(*end_sequence_));
  }
  status.set_is_replaced(is_replaced_);
  fanout_.set_status(std::move(status));
}

void Stream::sweep(TimePoint now) {
  pipeline_.evict_output(fanout_.get_sent_end(), now);
  pipeline_.sweep(now);
  if (is_closed()) {
    // A released stream is served until its publisher has found another relay.
    if (publisher_ == nullptr || end_sequence_) {
      closed_duration_ += kSweepPeriod;
      if (!pipeline_.get_window().has_waiting_slots()) {
        pipeline_.close_route();
      }
    } else if ((released_duration_ += kSweepPeriod) > kAbsenceTimeout) {
      // The leader no longer counts this load, and can neither force nor end the stream here.
      evict_publisher(wire::UNKNOWN_STREAM, "has moved to other relays");
      detach_publisher(true);
    }
  } else if (publisher_ != nullptr && !end_sequence_ && epoch_ < Epoch{assignment_.epoch()}) {
    // The publisher has moved, and its PublishMoved was lost with a half-open connection.
    if ((stale_epoch_duration_ += kSweepPeriod) > kStaleEpochTimeout) {
      evict_publisher(wire::STALE_EPOCH,
                      fmt::format("was opened on another relay with epoch {}", assignment_.epoch()));
      detach_publisher(true);
    }
  } else if (publisher_ == nullptr && !end_sequence_ && (is_primary() || state_ == wire::STREAM_ACTIVE)) {
    absence_duration_ += kSweepPeriod;
    if (absence_duration_ > kAbsenceTimeout) {
      abandon();
    }
  }
}

// Subscribers are not told an end: the publisher may be on a relay that this one has not heard of.
void Stream::abandon() {
  context_.metrics.abandoned_streams.Increment();
  is_superseded_ = true;
  set_state(wire::STREAM_ENDED);
  update_subscriptions();
}

void Stream::set_state(wire::StreamState state) {
  // An end is reported after a release too: the leader may have adopted the stream again from an earlier
  // STREAM_ACTIVE that crossed the release.
  if (std::exchange(state_, state) != state && (!is_released_ || state == wire::STREAM_ENDED)) {
    on_status_change_(*this);
  }
}

wire::StreamStatus Stream::get_status() const {
  wire::StreamStatus status;
  *status.mutable_assignment() = assignment_;
  if (state_ == wire::STREAM_ENDED && end_sequence_ && !is_replaced_) {
    status.mutable_assignment()->mutable_placement()->set_end_sequence(to_integer(*end_sequence_));
  }
  status.set_state(state_);
  status.set_is_abandoned(state_ == wire::STREAM_ENDED && !end_sequence_ && epoch_ != Epoch{});
  status.set_epoch(to_integer(epoch_));
  return status;
}

bool Stream::is_drained() const {
  return is_closed() && publisher_ == nullptr && !fanout_.has_receiver();
}

bool Stream::can_destroy() const {
  return closed_duration_ > kClosedRetention;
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

}  // namespace privacy_relay
