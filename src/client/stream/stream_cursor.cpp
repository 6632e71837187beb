#include "client/stream/stream_cursor.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "protocol/codec.h"

namespace privacy_relay {
namespace {

constexpr Duration kUpdatePeriod = 1s;
// After this much stall, the remaining frames of an ended stream are delivered as black.
constexpr Duration kLastFramesTimeout = 2s;
// Outlasts a publisher's attempts to resume, which end after 60 s.
constexpr Duration kOutageTimeout = 70s;

}  // namespace

StreamCursor::StreamCursor(Runtime& runtime, ControllerSession& controllers, RelayPool& relays,
                           const TokenProvider& get_token, const SubscriptionOptions& options,
                           SubscriptionHandler& handler)
    : runtime_(runtime),
      relays_(relays),
      get_token_(get_token),
      creator_(options.creator),
      handler_(handler),
      timer_(runtime.create_timer([this] { update_state(); })),
      locator_(runtime, controllers, get_token, options, handler, *this),
      sources_(runtime, relays, *this),
      merger_(handler),
      merge_timer_(runtime.create_timer([this] {
        if (relays_.is_reading_enabled()) {
          deliver_frames(runtime_.now());
        } else {
          merge_timer_->arm_at(runtime_.now() + kFrameDeadline);
        }
      })) {
  on_stream_change();
  if (options.placement) {
    schedule_update();
  }
}

void StreamCursor::on_stream_change() {
  sources_.clear();
  phase_ = Phase::kSubscribing;
  has_cursor_ = get_stream().first_sequence.has_value();
  merger_.reset(get_stream().first_sequence.value_or(SequenceNumber{}));
  stall_time_.reset();
  timer_->cancel();
}

wire::Subscribe StreamCursor::create_subscribe_request(bool is_watch) {
  wire::Subscribe request;
  request.set_token(get_token_(creator_));
  request.set_stream_token(get_stream_token());
  request.set_creator_id(to_integer(creator_));
  request.set_stream_id(to_integer(get_stream_id()));
  request.set_is_resume(phase_ != Phase::kSubscribing);
  request.set_wait_ms(locator_.get_wait_milliseconds());
  request.set_is_watch(is_watch);
  request.set_accepts_hedged_frames(true);
  if (has_cursor_) {
    request.set_first_sequence(to_integer(merger_.get_ordered_end()));
  }
  expected_sequence_ = is_watch ? expected_sequence_ : get_request_sequence();
  return request;
}

void StreamCursor::on_update(const wire::SubscriptionUpdate& update, bool is_from_current) {
  format_ = update.format() == wire::FRAME_FORMAT_PICTURE ? FrameFormat::kPicture : FrameFormat::kSynthetic;
  frames_per_second_ = update.frames_per_second();
  if (update.placement().generation() > get_placement().generation()) {
    // A new standby refuses a watch that precedes its assignment, and the publisher may have moved there.
    sources_.cancel_retry_delays();
  }
  locator_.record_update(update);
  if (is_from_current && update.has_next_sequence() && phase_ == Phase::kSubscribing) {
    phase_ = Phase::kDelivering;
    if (!std::exchange(has_cursor_, true)) {
      expected_sequence_ = SequenceNumber{update.next_sequence()};
      merger_.reset(*expected_sequence_);
    }
    handler_.on_subscribed(get_stream_id(), merger_.get_cursor());
  }
}

bool StreamCursor::on_output(const OutputFrameHeader& header, const Message& message, bool is_from_current) {
  const bool is_black = header.is_black != 0;
  const Duration age = std::chrono::milliseconds(header.relay_delay_milliseconds);
  OutputFrame frame{.stream = header.stream,
                    .sequence = header.sequence,
                    .dimensions = header.dimensions,
                    .black_reason = is_black ? std::optional(header.black_reason) : std::nullopt,
                    .face_version = header.face_version,
                    .payload = message.body.slice(sizeof(header)),
                    .relay_delay = is_black ? Duration{} : age,
                    .arrival_time = message.arrival_time,
                    .format = format_,
                    .frames_per_second = frames_per_second_};
  const bool is_count_valid =
      header.frame_count > 0 && header.frame_count <= (is_black ? kMaxOutputRunFrames : 1);
  const bool is_expected =
      is_from_current ? phase_ == Phase::kDelivering && header.sequence == expected_sequence_ : !is_black;
  if (!is_expected || header.stream != get_stream_id() || !is_count_valid) {
    handler_.on_protocol_violation(frame, expected_sequence_.value_or(SequenceNumber{}));
    return false;
  }
  const TimePoint now = runtime_.now();
  const TimePoint deadline = message.arrival_time + kFrameDeadline - age;
  if (is_from_current) {
    sources_.record_frame(now);
    const bool is_missing = frame.black_reason == BlackReason::kNotRetained;
    if (is_missing && sources_.switch_to_skipped_epoch(header.sequence)) {
      return true;
    }
    expected_sequence_ = header.sequence + header.frame_count;
    // A copy of a frame that the relay does not have would have arrived before its successor.
    const bool may_get_copy = is_black && !is_missing && sources_.has_usable_watch();
    merger_.add_ordered_frames(std::move(frame), header.frame_count, may_get_copy ? deadline : now);
  } else if (phase_ == Phase::kDelivering) {
    // Earlier frames are due sooner, and this one must still be in time after the wait for them.
    // After a stall of the publisher's uplink, both relays emit their backlogs within a few milliseconds.
    merger_.add_hedged_frame(std::move(frame),
                             std::clamp(now + kFrameDeadline / 10, deadline - kFrameDeadline / 4, deadline));
  }
  deliver_frames(now);
  return true;
}

void StreamCursor::deliver_frames(TimePoint now) {
  // A current relay that still sends, or whose frames are not being read, has not lost the earlier frames.
  const TimePoint min_skip_time =
      std::max(sources_.get_progress_time(), relays_.get_last_pause_time()) + kFrameDeadline / 2;
  if (const TimePoint wake_time = merger_.deliver_frames(now, min_skip_time); wake_time != TimePoint::max()) {
    merge_timer_->arm_at(wake_time);
  }
  // While the timer waits for a handover or the end, these frames may be the ones that it waits for.
  if (get_stream().end_sequence || sources_.awaits_handover()) {
    schedule_update();
  }
}

std::optional<SequenceNumber> StreamCursor::get_request_sequence() const {
  return has_cursor_ ? std::optional(merger_.get_ordered_end()) : std::nullopt;
}

void StreamCursor::on_refusal(const wire::Error& error) {
  const bool is_temporary = error.code() == wire::UNKNOWN_STREAM || error.code() == wire::UNAVAILABLE ||
                            (error.code() == wire::NO_CAPACITY && phase_ != Phase::kSubscribing);
  if (!is_temporary) {
    error_ = error;
  }
}

void StreamCursor::update_state() {
  if (!error_ && locator_.restart_if_replaced()) {
    return;
  }
  const TimePoint now = runtime_.now();
  const std::optional<SequenceNumber> end_sequence = get_stream().end_sequence;
  TimePoint wake_time = now + kUpdatePeriod;
  if (!is_finished()) {
    wake_time = std::min(wake_time, sources_.update_placement(get_placement(), now));
    if (sources_.has_current()) {
      wake_time =
          std::min(wake_time, sources_.follow_highest_epoch(get_request_sequence(), end_sequence, now));
      wake_time = std::min(wake_time, check_progress(now));
    } else if (end_sequence) {
      fill_remaining_frames(*end_sequence);
    } else {
      error_ = make_error(wire::MALFORMED, fmt::format("the placement of stream {} names no relay",
                                                       to_integer(get_stream_id())));
    }
  }
  if (is_finished()) {
    report_result();
  } else {
    timer_->arm_at(wake_time);
  }
}

TimePoint StreamCursor::check_progress(TimePoint now) {
  const TimePoint pause_time = relays_.get_last_pause_time();
  if (sources_.is_stalled()) {
    stall_time_ = std::max(stall_time_.value_or(now), pause_time);
    sources_.check_liveness_early();
  } else {
    stall_time_.reset();
  }
  const Duration stall_duration = now - stall_time_.value_or(now);
  const LocatedStream& stream = get_stream();
  if (stream.end_sequence && stall_duration >= kLastFramesTimeout) {
    fill_remaining_frames(*stream.end_sequence);
  } else if (stream.is_replaced && !stream.end_sequence &&
             (stall_duration >= RelaySources::kHandoverTimeout ||
              sources_.get_current_status().is_replaced())) {
    phase_ = Phase::kTruncated;
  } else if (stall_duration >= kOutageTimeout) {
    error_ = make_error(wire::UNAVAILABLE,
                        fmt::format("no relay served stream {} for {} s; {}", to_integer(get_stream_id()),
                                    to_seconds(kOutageTimeout), sources_.describe_stall()));
  } else {
    return locator_.refresh_placement({.progress_time = std::max(sources_.get_progress_time(), pause_time),
                                       .stall_time = stall_time_,
                                       .have_all_relays_failed = sources_.have_all_failed()},
                                      now);
  }
  return now;
}

void StreamCursor::fill_remaining_frames(SequenceNumber end_sequence) {
  OutputFrame frame{.stream = get_stream_id(),
                    .sequence = get_request_sequence().value_or(end_sequence),
                    .black_reason = BlackReason::kNotRetained,
                    .format = format_,
                    .frames_per_second = frames_per_second_};
  if (frame.sequence + kMaxOutputRunFrames < end_sequence) {
    error_ = make_error(wire::SLOW_SUBSCRIBER,
                        fmt::format("the stream ended with {} frames, too far ahead of frame {}",
                                    to_integer(end_sequence), to_integer(frame.sequence)));
    return;
  }
  if (std::exchange(phase_, Phase::kDelivering) == Phase::kSubscribing) {
    handler_.on_subscribed(frame.stream, frame.sequence);
  }
  if (frame.sequence < end_sequence) {
    merger_.add_ordered_frames(frame, to_integer(end_sequence) - to_integer(frame.sequence), {});
  }
  deliver_frames(TimePoint::max());
}

bool StreamCursor::has_reached_end() const {
  const std::optional<SequenceNumber>& end_sequence = get_stream().end_sequence;
  return phase_ == Phase::kTruncated ||
         (end_sequence && (!has_cursor_ || merger_.get_cursor() >= *end_sequence));
}

void StreamCursor::report_result() {
  deliver_frames(TimePoint::max());
  std::optional<wire::Error> error;
  if (!has_reached_end()) {
    error = error_ ? error_ : locator_.get_error();
  } else if (get_stream().is_replaced && !get_stream().has_publisher_end) {
    error = make_error(
        wire::STREAM_REPLACED,
        fmt::format("stream {} was replaced by a newer stream of the creator", to_integer(get_stream_id())));
  }
  sources_.clear();
  locator_.cancel_request();
  merge_timer_->cancel();
  timer_->cancel();
  handler_.on_finished(error);
}

}  // namespace privacy_relay
