#include "client/stream/stream_cursor.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "client/stream/placement.h"
#include "client/stream/stream_source.h"
#include "protocol/codec.h"

namespace privacy_relay {
namespace {

constexpr Duration kUpdatePeriod = 1s;
constexpr Duration kResubscribeDelay = 200ms;
// How long the previous relay may take for each frame below the new epoch's first. It emits every frame that
// it has within the frame deadline.
constexpr Duration kHandoverTimeout = kFrameDeadline + 110ms;
constexpr Duration kFormerRelayWatchDuration = 1s;
// The controllers are asked for the placement with a backoff during a stall, and periodically while no frames
// arrive.
constexpr Duration kStallLocatePeriod = 200ms;
constexpr Duration kIdleLocatePeriod = 2s;
constexpr Duration kMinLocatePeriod = 30ms;
constexpr Duration kMaxLocatePeriod = 1s;
constexpr Duration kLocateTimeout = 10s;
// A new leader learns of a stream that lost both relays only when its publisher resumes.
constexpr Duration kUnknownStreamTimeout = 5s;
// After this much stall, the remaining frames of an ended stream are delivered as black.
constexpr Duration kLastFramesTimeout = 2s;
constexpr Duration kFirstLocateTimeout = 60s;
// Outlasts a publisher's attempts to resume, which end after 60 s.
constexpr Duration kOutageTimeout = 70s;

}  // namespace

StreamCursor::StreamCursor(Runtime& runtime, ControllerSession& controllers, RelayPool& relays,
                           const TokenProvider& get_token, const SubscriptionOptions& options,
                           SubscriptionHandler& handler)
    : runtime_(runtime),
      controllers_(controllers),
      relays_(relays),
      get_token_(get_token),
      creator_(options.creator),
      handler_(handler),
      timer_(runtime.create_timer([this] { update_state(); })),
      may_switch_stream_(!options.placement),
      wait_start_time_(options.wait_start_time),
      wait_start_stream_(options.wait_start_stream),
      previous_stream_(options.previous_stream),
      first_sequence_(options.first_sequence),
      next_sequence_(options.first_sequence) {
  if (options.placement) {
    placement_ = *options.placement;
    stream_token_ = options.stream_token;
    schedule_update();
  } else {
    request_location();
  }
}

StreamCursor::~StreamCursor() = default;

void StreamCursor::handle_update(Source& source, const wire::SubscriptionUpdate& update) {
  if (update.has_error()) {
    handle_failure(source, update.error());
    return;
  }
  schedule_update();
  if (update.epoch() != source.status.epoch()) {
    source.epoch_time = runtime_.now();
  }
  source.state = Source::State::kAccepted;
  source.status = update;
  may_switch_stream_ = may_switch_stream_ && update.epoch() == 0;
  stream_token_ = update.stream_token();
  format_ = update.format() == wire::FRAME_FORMAT_PICTURE ? FrameFormat::kPicture : FrameFormat::kSynthetic;
  frames_per_second_ = update.frames_per_second();
  if (update.placement().generation() > placement_.generation()) {
    // A new standby refuses a watch that precedes its assignment, and the publisher may have moved there.
    for (const auto& [address, other_source] : sources_) {
      other_source->retry_time = {};
    }
  }
  adopt_newer_placement(placement_, update.placement());
  is_replaced_ = is_replaced_ || update.is_replaced();
  if (update.has_end_sequence()) {
    has_publisher_end_ = has_publisher_end_ || !update.is_replaced();
    end_sequence_ = std::max(SequenceNumber{update.end_sequence()}, end_sequence_.value_or(SequenceNumber{}));
  }
  if (&source == current_ && update.has_next_sequence() && !std::exchange(is_subscribed_, true)) {
    next_sequence_ = next_sequence_.value_or(SequenceNumber{update.next_sequence()});
    handler_.on_subscribed(StreamId{placement_.stream_id()}, *next_sequence_);
  }
}

void StreamCursor::handle_output(Source& source, const OutputFrameHeader& header, const Message& message) {
  const bool is_black = header.is_black != 0;
  OutputFrame frame{.stream = header.stream,
                    .sequence = header.sequence,
                    .dimensions = header.dimensions,
                    .black_reason = is_black ? std::optional(header.black_reason) : std::nullopt,
                    .face_version = header.face_version,
                    .payload = message.body.slice(sizeof(header)),
                    .relay_delay = std::chrono::milliseconds(header.relay_delay_milliseconds),
                    .arrival_time = message.arrival_time,
                    .format = format_,
                    .frames_per_second = frames_per_second_};
  const bool is_count_valid =
      header.frame_count > 0 && header.frame_count <= (is_black ? kMaxOutputRunFrames : 1);
  if (&source != current_ || !is_subscribed_ || header.sequence != next_sequence_ ||
      header.stream != StreamId{placement_.stream_id()} || !is_count_valid) {
    handle_failure(source, std::nullopt);
    handler_.on_protocol_violation(frame, next_sequence_.value_or(SequenceNumber{}));
    return;
  }
  progress_time_ = runtime_.now();
  if (frame.black_reason == BlackReason::kNotRetained && switch_to_skipped_epoch()) {
    return;
  }
  next_sequence_ = header.sequence + header.frame_count;
  // While the timer waits for a handover or the end, this frame may be the one that it waits for.
  if (end_sequence_ || awaits_handover_) {
    schedule_update();
  }
  for (; frame.sequence < header.sequence + header.frame_count; frame.sequence = frame.sequence + 1) {
    handler_.on_frame(frame);
  }
}

void StreamCursor::handle_failure(Source& source, const std::optional<wire::Error>& error) {
  source.unsubscribe();
  source.state = Source::State::kFailed;
  source.retry_time = runtime_.now() + kResubscribeDelay;
  schedule_update();
  if (&source != current_ || !error) {
    return;
  }
  const bool is_temporary = error->code() == wire::UNKNOWN_STREAM || error->code() == wire::UNAVAILABLE ||
                            (error->code() == wire::NO_CAPACITY && is_subscribed_);
  if (!is_temporary) {
    error_ = error;
  }
}

void StreamCursor::request_location() {
  wire::LocateRequest request;
  request.set_token(get_token_(creator_));
  request.set_stream_token(stream_token_);
  request.set_creator_id(to_integer(creator_));
  request.set_stream_id(placement_.stream_id());
  request.set_previous_stream_id(to_integer(previous_stream_));
  request_ = controllers_.send_request(
      MessageType::kLocateRequest, request, kLocateTimeout,
      [this](const auto& response) { handle_location(response); },
      [this](wire::LocateRequest& attempt) {
        attempt.set_wait_ms(get_wait_milliseconds());
        attempt.set_wait_start_stream_id(to_integer(wait_start_stream_));
      },
      [this](const auto& response) { record_wait_start(response); });
}

void StreamCursor::record_wait_start(const wire::PlacementResponse& response) {
  if (wait_start_time_ && wait_start_stream_ == StreamId{} && previous_stream_ == StreamId{}) {
    wait_start_stream_ = StreamId{response.last_stream_id()};
  }
}

std::uint64_t StreamCursor::get_wait_milliseconds() const {
  return wait_start_time_ ? (runtime_.now() - *wait_start_time_) / 1ms : 0;
}

void StreamCursor::adopt_first_placement(const wire::Placement& placement) {
  if (previous_stream_ != StreamId{} && StreamId{placement.stream_id()} <= previous_stream_) {
    error_ =
        make_error(wire::UNKNOWN_STREAM, fmt::format("creator {} has no stream after stream {}",
                                                     to_integer(creator_), to_integer(previous_stream_)));
    return;
  }
  placement_ = placement;
  if (wait_start_stream_ != StreamId{} && StreamId{placement.stream_id()} > wait_start_stream_) {
    next_sequence_ = next_sequence_.value_or(SequenceNumber{});
  }
  // Without a cursor, a relay may still select frame 0.
  if (placement.has_end_sequence() && (next_sequence_ || get_placement_relays(placement).empty())) {
    end_sequence_ = SequenceNumber{placement.end_sequence()};
    has_publisher_end_ = true;
  }
}

void StreamCursor::handle_location(const wire::PlacementResponse& response) {
  request_.reset();
  location_time_ = runtime_.now();
  record_wait_start(response);
  if (response.skipped_stream_id() != 0) {
    handler_.on_stream_skipped(StreamId{response.skipped_stream_id()});
  }
  const bool is_first = placement_.stream_id() == 0;
  // Streams continue without a leader, so a new subscription waits for one.
  if (is_first && response.error().code() == wire::UNAVAILABLE &&
      ++first_locate_timeout_count_ < kFirstLocateTimeout / kLocateTimeout) {
    request_location();
    handler_.on_locate_retry(response.error());
    return;
  }
  schedule_update();
  const wire::Placement& located = response.placement();
  const bool is_gone = response.error().code() == wire::UNKNOWN_STREAM ||
                       located.stream_id() > placement_.stream_id() ||
                       (located.has_end_sequence() && located.end_sequence() == 0);
  if (!is_first && is_unopened() && is_gone) {
    restart_subscription();
    return;
  }
  if (!is_first && response.placement().generation() <= placement_.generation()) {
    controllers_.rotate_controller();
  }
  if (!is_first && response.error().code() == wire::STREAM_REPLACED) {
    is_replaced_ = is_replaced_ || (stall_time_ && !end_sequence_);
  } else if (response.has_error()) {
    const bool is_refusal = stall_time_ && response.error().code() != wire::UNAVAILABLE;
    refusal_time_ = is_refusal ? std::optional(refusal_time_.value_or(location_time_)) : std::nullopt;
    if (is_first || location_time_ - refusal_time_.value_or(location_time_) >= kUnknownStreamTimeout) {
      error_ = response.error();
    }
  } else if (is_first) {
    adopt_first_placement(response.placement());
  } else {
    is_replaced_ = is_replaced_ || (response.placement().stream_id() > placement_.stream_id() &&
                                    stall_time_ && !end_sequence_);
    adopt_newer_placement(placement_, response.placement());
    if (response.placement().stream_id() == placement_.stream_id() &&
        response.placement().has_end_sequence()) {
      end_sequence_ = SequenceNumber{response.placement().end_sequence()};
      has_publisher_end_ = true;
    }
  }
}

void StreamCursor::restart_subscription() {
  placement_.Clear();
  current_ = nullptr;
  sources_.clear();
  stream_token_.clear();
  next_sequence_ = first_sequence_;
  is_subscribed_ = false;
  is_replaced_ = false;
  end_sequence_.reset();
  has_publisher_end_ = false;
  stall_time_.reset();
  refusal_time_.reset();
  timer_->cancel();
  request_location();
}

void StreamCursor::schedule_update() {
  timer_->arm_at(runtime_.now());
}

void StreamCursor::update_state() {
  if (!error_ && is_replaced_ && is_unopened()) {
    restart_subscription();
    return;
  }
  const TimePoint now = runtime_.now();
  wake_time_ = now + kUpdatePeriod;
  if (!error_ && !has_reached_end()) {
    update_sources(now);
  }
  if (!error_ && !has_reached_end()) {
    follow_highest_epoch(now);
    check_progress(now);
  }
  if (error_ || has_reached_end()) {
    report_result();
  } else {
    timer_->arm_at(wake_time_);
  }
}

void StreamCursor::update_sources(TimePoint now) {
  std::map<std::string, std::unique_ptr<Source>> previous = std::exchange(sources_, {});
  for (const wire::RelayEndpoint& relay : get_placement_relays(placement_)) {
    if (auto entry = previous.extract(relay.address())) {
      entry.mapped()->removal_time.reset();
      sources_.insert(std::move(entry));
    } else {
      sources_.try_emplace(relay.address(),
                           std::make_unique<Source>(*this, relays_.acquire_link(relay.address())));
    }
    if (current_ == nullptr) {
      current_ = sources_[relay.address()].get();
      progress_time_ = now;
    }
  }
  // A relay that has left the placement may still owe frames, or have got the publisher in the same moment.
  for (auto& [address, source] : previous) {
    source->removal_time = source->removal_time.value_or(now + kFormerRelayWatchDuration);
    const bool is_watching = current_ != nullptr && source->subscription_id != 0;
    if (source.get() == current_ ||
        (is_watching && (now < source->removal_time || source->status.epoch() > current_->status.epoch()))) {
      sources_[address] = std::move(source);
    }
  }
  if (current_ == nullptr && end_sequence_) {
    fill_remaining_frames(*end_sequence_);
  } else if (current_ == nullptr) {
    error_ = make_error(wire::MALFORMED,
                        fmt::format("the placement of stream {} names no relay", placement_.stream_id()));
  }
  for (const auto& [address, source] : sources_) {
    if (source->subscription_id != 0) {
      continue;
    }
    if (now >= source->retry_time) {
      subscribe_source(*source);
    } else {
      wake_at(source->retry_time);
    }
  }
}

void StreamCursor::subscribe_source(Source& source) {
  wire::Subscribe request;
  request.set_token(get_token_(creator_));
  request.set_stream_token(stream_token_);
  request.set_creator_id(to_integer(creator_));
  request.set_stream_id(placement_.stream_id());
  request.set_is_watch(&source != current_);
  request.set_is_resume(is_subscribed_);
  request.set_wait_ms(get_wait_milliseconds());
  if (next_sequence_) {
    request.set_first_sequence(to_integer(*next_sequence_));
  }
  source.unsubscribe();
  source.subscription_id = source.link->subscribe(std::move(request), source);
}

void StreamCursor::follow_highest_epoch(TimePoint now) {
  // After two quick moves, the relay in between has frames that the last one would send as black.
  const auto should_skip_to = [this](const Source& later, const Source& earlier) {
    return !next_sequence_ ||
           later.status.epoch_first_sequence() <=
               std::max(to_integer(*next_sequence_), earlier.status.epoch_first_sequence());
  };
  Source* newest = current_;
  for (const auto& [address, source] : sources_) {
    if (source->is_usable() && source->status.epoch() > current_->status.epoch() &&
        (newest == current_ ||
         (source->status.epoch() > newest->status.epoch() ? should_skip_to(*source, *newest)
                                                          : !should_skip_to(*newest, *source)))) {
      newest = source.get();
    }
  }
  awaits_handover_ = false;
  if (newest == current_) {
    return;
  }
  // The current relay has the frames below the new epoch's first; the new relay would send them as black.
  const SequenceNumber first_sequence{newest->status.epoch_first_sequence()};
  const bool owes_frames = current_->is_usable() && next_sequence_ && *next_sequence_ < first_sequence;
  if (owes_frames || current_->state == Source::State::kFirstAttempt) {
    // A relay that only knows the end has no frames to offer, so there is no hurry to leave.
    const Duration timeout = first_sequence == end_sequence_ ? kUpdatePeriod : kHandoverTimeout;
    const TimePoint deadline =
        std::max({progress_time_, newest->epoch_time, relays_.get_last_pause_time()}) + timeout;
    if (now < deadline) {
      awaits_handover_ = true;
      wake_at(deadline);
      return;
    }
  }
  Source& previous = *std::exchange(current_, newest);
  last_read_epoch_ = std::max(last_read_epoch_, previous.status.epoch());
  progress_time_ = now;
  subscribe_source(*current_);
  // The next update watches the previous relay, if it is still in the placement.
  previous.unsubscribe();
  wake_at(now);
}

bool StreamCursor::switch_to_skipped_epoch() {
  const wire::SubscriptionUpdate& status = current_->status;
  const std::uint64_t cursor = to_integer(next_sequence_.value_or(SequenceNumber{}));
  for (const auto& [address, source] : sources_) {
    const std::uint32_t epoch = source->status.epoch();
    if (source->is_usable() && epoch > last_read_epoch_ && epoch + 1 == status.epoch() &&
        source->status.epoch_first_sequence() <= cursor && cursor < status.epoch_first_sequence()) {
      last_read_epoch_ = epoch;
      // The next update subscribes to both again, in their new roles.
      std::exchange(current_, source.get())->unsubscribe();
      current_->unsubscribe();
      schedule_update();
      return true;
    }
  }
  return false;
}

void StreamCursor::check_progress(TimePoint now) {
  const TimePoint pause_time = relays_.get_last_pause_time();
  const bool is_stalled = !current_->is_usable() || (current_->status.is_superseded() && !awaits_handover_);
  if (is_stalled) {
    stall_time_ = std::max(stall_time_.value_or(now), pause_time);
    for (const auto& [address, source] : sources_) {
      source->link->check_liveness_early();
    }
  } else {
    stall_time_.reset();
    refusal_time_.reset();
  }
  const Duration stall_duration = now - stall_time_.value_or(now);
  if (end_sequence_ && stall_duration >= kLastFramesTimeout) {
    fill_remaining_frames(*end_sequence_);
    return;
  }
  if (is_replaced_ && !end_sequence_ &&
      (stall_duration >= kHandoverTimeout || current_->status.is_replaced())) {
    end_sequence_ = SequenceNumber{};  // No relay will send the remaining frames.
    return;
  }
  if (stall_duration >= kOutageTimeout) {
    error_ = make_error(wire::UNAVAILABLE,
                        fmt::format("no relay served stream {} for {} s; {}", placement_.stream_id(),
                                    to_seconds(kOutageTimeout),
                                    current_->status.is_superseded() ? "its publisher is offline"
                                                                     : current_->link->describe_failure()));
    return;
  }
  // A standby that answers announces a move by itself. Without one, only the controllers can tell.
  const bool have_all_failed = std::all_of(sources_.begin(), sources_.end(), [this](const auto& entry) {
    return entry.second->state == Source::State::kFailed ||
           (entry.second->removal_time && entry.second.get() != current_);
  });
  const Duration stall_period =
      std::clamp<Duration>((location_time_ - stall_time_.value_or(now)) / 2,
                           have_all_failed ? kMinLocatePeriod : kStallLocatePeriod, kMaxLocatePeriod);
  // Without a stall, the publisher may still have moved to relays that the current ones never heard of.
  // The relays of an expired grant are not told of the creator's next stream, which retains 500 ms of output.
  const Duration idle_period = is_unopened() ? kStallLocatePeriod : kIdleLocatePeriod;
  const TimePoint locate_time =
      stall_time_ ? std::max(*stall_time_, location_time_) + std::min(stall_period, idle_period)
                  : std::max({progress_time_, location_time_, pause_time}) + idle_period;
  if (request_) {
    return;
  }
  if (now >= locate_time) {
    request_location();
  } else {
    wake_at(locate_time);
  }
}

void StreamCursor::fill_remaining_frames(SequenceNumber end_sequence) {
  OutputFrame frame{.stream = StreamId{placement_.stream_id()},
                    .sequence = next_sequence_.value_or(end_sequence),
                    .black_reason = BlackReason::kNotRetained,
                    .format = format_,
                    .frames_per_second = frames_per_second_};
  if (frame.sequence + kMaxOutputRunFrames < end_sequence) {
    error_ = make_error(wire::SLOW_SUBSCRIBER,
                        fmt::format("the stream ended with {} frames, too far ahead of frame {}",
                                    to_integer(end_sequence), to_integer(frame.sequence)));
    return;
  }
  if (!std::exchange(is_subscribed_, true)) {
    handler_.on_subscribed(frame.stream, frame.sequence);
  }
  for (next_sequence_ = end_sequence; frame.sequence < end_sequence; frame.sequence = frame.sequence + 1) {
    handler_.on_frame(frame);
  }
}

bool StreamCursor::has_reached_end() const {
  return end_sequence_ && next_sequence_.value_or(*end_sequence_) >= *end_sequence_;
}

void StreamCursor::report_result() {
  std::optional<wire::Error> error = has_reached_end() ? std::nullopt : error_;
  if (!error && is_replaced_ && !has_publisher_end_) {
    error = make_error(
        wire::STREAM_REPLACED,
        fmt::format("stream {} was replaced by a newer stream of the creator", placement_.stream_id()));
  }
  current_ = nullptr;
  sources_.clear();
  request_.reset();
  timer_->cancel();
  handler_.on_finished(error);
}

}  // namespace privacy_relay
