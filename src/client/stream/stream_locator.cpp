#include "client/stream/stream_locator.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/stream/placement.h"
#include "protocol/codec.h"

namespace privacy_relay {
namespace {

// The controllers are asked for the placement with a backoff during a stall, and periodically while no frames
// arrive.
constexpr Duration kStallLocatePeriod = 200ms;
constexpr Duration kIdleLocatePeriod = 2s;
constexpr Duration kMinLocatePeriod = 30ms;
constexpr Duration kMaxLocatePeriod = 1s;
constexpr Duration kLocateTimeout = 10s;
constexpr Duration kMaxWatchDuration = kLocateTimeout / 2;
// A new leader learns of a stream that lost both relays only when its publisher resumes.
constexpr Duration kUnknownStreamTimeout = 5s;
constexpr Duration kFirstLocateTimeout = 60s;

}  // namespace

StreamLocator::StreamLocator(Runtime& runtime, ControllerSession& controllers, const TokenProvider& get_token,
                             const SubscriptionOptions& options, SubscriptionHandler& handler,
                             Delegate& delegate)
    : runtime_(runtime),
      controllers_(controllers),
      get_token_(get_token),
      handler_(handler),
      delegate_(delegate),
      options_(options),
      phase_(options.placement ? Phase::kFollowing : Phase::kSearching),
      stream_{.first_sequence = options.first_sequence},
      wait_start_stream_(options.wait_start_stream) {
  if (options.placement) {
    stream_.placement = *options.placement;
    stream_.stream_token = options.stream_token;
  } else {
    request_location();
  }
}

void StreamLocator::record_update(const wire::SubscriptionUpdate& update) {
  // After an outage, a controller may locate a stream before its primary has reported the end.
  const bool is_located_after_end =
      stream_.placement.has_end_sequence() ||
      (phase_ == Phase::kTentative && update.has_end_sequence() && !update.is_replaced());
  phase_ = update.epoch() == 0 ? phase_ : Phase::kFollowing;
  stream_.stream_token = update.stream_token();
  adopt_newer_placement(stream_.placement, update.placement());
  stream_.is_replaced = stream_.is_replaced || update.is_replaced();
  if (update.has_end_sequence()) {
    stream_.has_publisher_end = stream_.has_publisher_end || !update.is_replaced();
    stream_.end_sequence =
        std::max(SequenceNumber{update.end_sequence()}, stream_.end_sequence.value_or(SequenceNumber{}));
  }
  if (is_located_after_end && stream_.end_sequence) {
    stream_.placement.set_end_sequence(to_integer(*stream_.end_sequence));
  }
}

bool StreamLocator::restart_if_replaced() {
  const bool should_restart = !error_ && stream_.is_replaced && is_unopened();
  if (should_restart) {
    restart_search();
  }
  return should_restart;
}

TimePoint StreamLocator::refresh_placement(const DeliveryProgress& progress, TimePoint now) {
  is_stalled_ = progress.stall_time.has_value();
  refusal_time_ = is_stalled_ ? refusal_time_ : std::nullopt;
  // A standby that answers announces a move by itself. Without one, only the controllers can tell.
  const Duration stall_period = std::clamp<Duration>(
      (response_time_ - progress.stall_time.value_or(now)) / 2,
      progress.have_all_relays_failed ? kMinLocatePeriod : kStallLocatePeriod, kMaxLocatePeriod);
  // Without a stall, the publisher may still have moved to relays that the current ones never heard of.
  // The relays of an expired grant are not told of the creator's next stream, which retains 500 ms of output.
  const Duration idle_period = is_unopened() ? kStallLocatePeriod : kIdleLocatePeriod;
  const TimePoint locate_time =
      progress.stall_time
          ? std::max(*progress.stall_time, response_time_) + std::min(stall_period, idle_period)
          : std::max(progress.progress_time, response_time_) + idle_period;
  if (!request_ && now >= locate_time) {
    request_location();
  }
  return request_ ? TimePoint::max() : locate_time;
}

std::uint64_t StreamLocator::get_wait_milliseconds() const {
  return options_.wait_start_time ? (runtime_.now() - *options_.wait_start_time) / 1ms : 0;
}

bool StreamLocator::is_unopened() const {
  return phase_ != Phase::kFollowing && stream_.end_sequence.value_or(SequenceNumber{}) == SequenceNumber{};
}

void StreamLocator::request_location() {
  wire::LocateRequest request;
  request.set_token(get_token_(options_.creator));
  request.set_stream_token(stream_.stream_token);
  request.set_creator_id(to_integer(options_.creator));
  request.set_stream_id(stream_.placement.stream_id());
  request.set_previous_stream_id(to_integer(options_.previous_stream));
  if (phase_ == Phase::kSearching) {
    request.set_watch_ms(std::clamp<Duration>(options_.watch_duration, {}, kMaxWatchDuration) / 1ms);
  }
  request_ = controllers_.send_request(
      MessageType::kLocateRequest, request, kLocateTimeout,
      [this](const auto& response) { handle_location(response); },
      [this](wire::LocateRequest& attempt) {
        attempt.set_wait_ms(get_wait_milliseconds());
        attempt.set_wait_start_stream_id(to_integer(wait_start_stream_));
      },
      [this](const auto& response) { record_wait_start(response); });
}

void StreamLocator::record_wait_start(const wire::PlacementResponse& response) {
  if (options_.wait_start_time && wait_start_stream_ == StreamId{} &&
      options_.previous_stream == StreamId{}) {
    wait_start_stream_ = StreamId{response.last_stream_id()};
  }
}

void StreamLocator::handle_location(const wire::PlacementResponse& response) {
  request_.reset();
  response_time_ = runtime_.now();
  record_wait_start(response);
  if (response.skipped_stream_id() != 0) {
    handler_.on_stream_skipped(StreamId{response.skipped_stream_id()});
  }
  if (phase_ == Phase::kSearching) {
    handle_first_location(response);
  } else {
    handle_later_location(response);
  }
}

void StreamLocator::handle_first_location(const wire::PlacementResponse& response) {
  // Streams continue without a leader, so a new subscription waits for one.
  if (response.error().code() == wire::UNAVAILABLE &&
      ++search_timeout_count_ < kFirstLocateTimeout / kLocateTimeout) {
    request_location();
    handler_.on_locate_retry(response.error());
    return;
  }
  const wire::Placement& placement = response.placement();
  const StreamId stream{placement.stream_id()};
  if (response.has_error()) {
    error_ = response.error();
  } else if (options_.previous_stream != StreamId{} && stream <= options_.previous_stream) {
    error_ = make_error(wire::UNKNOWN_STREAM,
                        fmt::format("creator {} has no stream after stream {}", to_integer(options_.creator),
                                    to_integer(options_.previous_stream)));
  } else {
    phase_ = Phase::kTentative;
    stream_.placement = placement;
    if (wait_start_stream_ != StreamId{} && stream > wait_start_stream_) {
      stream_.first_sequence = stream_.first_sequence.value_or(SequenceNumber{});
    }
    // Without a cursor, a relay may still select frame 0.
    if (placement.has_end_sequence() && (stream_.first_sequence || get_placement_relays(placement).empty())) {
      stream_.end_sequence = SequenceNumber{placement.end_sequence()};
      stream_.has_publisher_end = true;
    }
    delegate_.on_stream_change();
  }
  delegate_.on_location_change();
}

void StreamLocator::handle_later_location(const wire::PlacementResponse& response) {
  const wire::Placement& located = response.placement();
  const wire::ErrorCode code = response.error().code();
  const bool is_newer_stream = located.stream_id() > stream_.placement.stream_id();
  if (is_unopened() && (code == wire::UNKNOWN_STREAM || is_newer_stream ||
                        (located.has_end_sequence() && located.end_sequence() == 0))) {
    restart_search();
    return;
  }
  if (located.generation() <= stream_.placement.generation()) {
    controllers_.rotate_controller();
  }
  if (code == wire::STREAM_REPLACED || (!response.has_error() && is_newer_stream)) {
    stream_.is_replaced = stream_.is_replaced || (is_stalled_ && !stream_.end_sequence);
  } else if (response.has_error()) {
    const bool is_refusal = is_stalled_ && code != wire::UNAVAILABLE;
    refusal_time_ = is_refusal ? std::optional(refusal_time_.value_or(response_time_)) : std::nullopt;
    if (response_time_ - refusal_time_.value_or(response_time_) >= kUnknownStreamTimeout) {
      error_ = response.error();
    }
  } else {
    adopt_newer_placement(stream_.placement, located);
    if (located.stream_id() == stream_.placement.stream_id() && located.has_end_sequence()) {
      stream_.end_sequence = SequenceNumber{located.end_sequence()};
      stream_.has_publisher_end = true;
    }
  }
  delegate_.on_location_change();
}

void StreamLocator::restart_search() {
  phase_ = Phase::kSearching;
  stream_ = {.first_sequence = options_.first_sequence};
  is_stalled_ = false;
  refusal_time_.reset();
  delegate_.on_stream_change();
  request_location();
}

}  // namespace privacy_relay
