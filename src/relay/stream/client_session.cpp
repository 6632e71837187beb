#include "relay/stream/client_session.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "content/frame/picture.h"
#include "protocol/codec.h"
#include "protocol/stream_token.h"

namespace privacy_relay::relay {
namespace {

// Acknowledgments are sent when a frame arrives, so they need no timer and are spread like the frames.
// The interval is just under three frames at 30 frames/s.
constexpr Duration kAcknowledgmentInterval = 90ms;
// Closes a connection whose publisher is silent, or that has neither a publisher nor a subscription.
constexpr Duration kIdleTimeout = 10s;
// Closes a failed connection whose queue does not shrink. The kernel takes data from the queue in large
// steps, so a slow reader needs this long to show progress.
constexpr Duration kFailedTimeout = 60s;
// Rate-limited frames still cost the relay their decryption, so it reads at most this multiple of the
// declared rates. A message without a frame counts as a fraction of a frame.
constexpr double kReadRateFactor = 2;
constexpr double kEmptyMessageCost = 0.1;
constexpr double kControlFramesPerSecond = 5;
constexpr double kControlBytesPerSecond = 16 << 10;
// The limits of a connection without a publisher, for pings and refused requests.
constexpr double kRequestsPerSecond = 50;

}  // namespace

ClientSession::ClientSession(RelayContext& context, StreamTable& streams,
                             std::unique_ptr<Connection> connection, SubstreamServer* substreams)
    : context_(context),
      streams_(streams),
      substreams_(substreams),
      connection_(std::move(connection)),
      read_limiter_(kRequestsPerSecond * kEmptyMessageCost, kControlBytesPerSecond, kBurstAllowance,
                    context.runtime.now()) {
  connection_->set_handler(*this);
  subscriptions_.emplace(context, streams, *connection_);
}

ClientSession::~ClientSession() {
  stop_accepting_hedges();
  detach_publisher(false);
  context_.authenticated_connection_count -= is_authenticated_ ? 1 : 0;
}

void ClientSession::mark_authenticated() {
  if (!std::exchange(is_authenticated_, true)) {
    ++context_.authenticated_connection_count;
    connection_->mark_authenticated();
  }
}

void ClientSession::on_message(Connection& /*connection*/, const Message& message) {
  if (has_failed_ || is_closing_) {
    // A refused publisher must not keep the relay decrypting frames. A slow subscriber is read on, so that
    // the relay notices when it closes the connection.
    connection_->set_reading_enabled(subscriptions_->is_slow());
    return;
  }
  const TimePoint now = context_.runtime.now();
  if (published_stream_ != nullptr) {
    idle_duration_ = {};
  }
  if (message.type != MessageType::kSubscribe && message.type != MessageType::kUnsubscribe) {
    limit_read_rate(message, now);
  }
  const bool is_valid = message.type == MessageType::kInputFrame    ? handle_input_frame(message, now)
                        : message.type == MessageType::kHedgedFrame ? handle_hedged_frame(message, now)
                                                                    : handle_control_message(message);
  if (!is_valid) {
    fail_on_error(make_malformed_error(message));
  }
}

void ClientSession::on_closed(Connection& /*connection*/, const std::string& /*reason*/) {
  close();
}

void ClientSession::list_working_set(WorkingSet& working_set) const {
  working_set.add_object(*this);
  if (published_stream_ != nullptr) {
    published_stream_->list_working_set(working_set);
  }
}

bool ClientSession::handle_input_frame(const Message& message, TimePoint now) {
  auto header = parse_header<InputFrameHeader>(message);
  if (!header || published_stream_ == nullptr) {
    return false;
  }
  Buffer input = message.body.slice(sizeof(InputFrameHeader));
  if (refuse_forbidden_input(input)) {
    return true;
  }
  Duration wait{};
  if (!input.empty() && has_frame_stamps_) {
    wait = measure_wait(message, FrameStamp::decode(header->dimensions).send_microseconds, now);
  } else if (!input.empty()) {
    header->dimensions = FrameStamp{}.encode();
  }
  fail_on_error(
      published_stream_->ingest_frame(*header, std::move(input), message.arrival_time - wait, now, wait));
  if (now - (acknowledger_ ? acknowledger_->get_send_time() : acknowledgment_time_) >=
      kAcknowledgmentInterval) {
    // Only here: if a Pong postponed the next acknowledgment, each Ping could cause another.
    acknowledgment_time_ = now;
    send_acknowledgment();
  }
  return true;
}

bool ClientSession::handle_hedged_frame(const Message& message, TimePoint now) {
  const auto header = parse_header<HedgedFrameHeader>(message);
  if (!header || !accepts_hedges_) {
    return false;
  }
  Buffer input = message.body.slice(sizeof(HedgedFrameHeader));
  Stream* stream = streams_.find_stream(standby_stream_.value());
  if (stream == nullptr) {
    fail_on_error(
        make_error(wire::UNKNOWN_STREAM, "the stream of this connection is no longer on this relay"));
  } else if (!refuse_forbidden_input(input)) {
    const Duration wait = measure_wait(message, header->send_microseconds, now);
    stream->ingest_hedged_frame(*connection_, *header, std::move(input), message.arrival_time - wait, now);
  }
  return true;
}

Duration ClientSession::measure_wait(const Message& message, std::uint64_t send_microseconds, TimePoint now) {
  const Duration delay = sender_clock_.measure_delay(send_microseconds, message.arrival_time);
  return context_.polls.limit_delay(delay, message.arrival_time, now);
}

bool ClientSession::refuse_forbidden_input(const Buffer& input) {
  // The relay believes a thumbnail's embeddings.
  const bool is_forbidden = is_thumbnail(input.view()) && connection_->get_peer_role() != Role::kGateway;
  if (is_forbidden) {
    fail_on_error(make_error(wire::UNAUTHORIZED, "only a gateway's certificate may publish thumbnails"));
  }
  return is_forbidden;
}

bool ClientSession::handle_control_message(const Message& message) {
  const bool is_publishing = published_stream_ != nullptr;
  switch (message.type) {
    case MessageType::kPing:
      return handle_proto<wire::Ping>(message, [&](const auto& ping) {
        if (ping.send_microseconds() != 0) {
          std::ignore = sender_clock_.measure_delay(ping.send_microseconds(), message.arrival_time);
        }
        answer_ping(ping);
      });
    case MessageType::kPublishOpen:
      return !is_publishing &&
             handle_proto<wire::PublishOpen>(message, [&](const auto& open) { open_publisher(open); });
    case MessageType::kPublishEnd:
      return is_publishing && handle_proto<wire::PublishEnd>(message, [&](const auto& end) {
               fail_on_error(published_stream_->end_publishing(SequenceNumber{end.end_sequence()}));
             });
    case MessageType::kPublishMoved:
      detach_publisher(true);
      close();
      return true;
    case MessageType::kSubscribe:
      return substreams_ != nullptr && handle_proto<wire::Subscribe>(message, [&](const auto& request) {
               if (!subscriptions_->subscribe(request)) {
                 limit_read_rate(message, context_.runtime.now());
               }
               if (!subscriptions_->empty()) {
                 mark_authenticated();
               }
             });
    case MessageType::kUnsubscribe:
      return handle_proto<wire::Unsubscribe>(message, [&](const auto& request) {
        if (!subscriptions_->unsubscribe(request.subscription_id())) {
          limit_read_rate(message, context_.runtime.now());
        }
      });
    case MessageType::kSubstreamOpen:
      if (substreams_ == nullptr || is_authenticated_) {
        return false;
      }
      subscriptions_.reset();
      substreams_->add_connection(std::move(connection_), message);
      return true;
    default:
      return false;
  }
}

void ClientSession::answer_ping(const wire::Ping& ping) {
  if (connection_->get_queued_bytes() > kMaxReplyQueueBytes) {
    return;
  }
  Stream* stream = streams_.find_stream(StreamId{ping.stream_id()});
  if (stream != nullptr && !ping.token().empty() && standby_stream_ != StreamId{ping.stream_id()} &&
      !find_publish_denial(ping.token(), ping.stream_token(),
                           CreatorId{stream->get_assignment().placement().creator_id()}, stream)) {
    standby_connection_number_ = stream->add_standby_connection();
    stop_accepting_hedges();
    const bool is_first_stream = !std::exchange(standby_stream_, StreamId{ping.stream_id()});
    mark_authenticated();
    if (ping.sends_hedges() && is_first_stream && published_stream_ == nullptr) {
      accepts_hedges_ = true;
      // Probes and hedges within the budget stay below it, so they never delay a PublishOpen.
      const wire::Assignment& assignment = stream->get_assignment();
      read_limiter_ = create_hedge_budget(assignment.frames_per_second() + 2 * kControlFramesPerSecond,
                                          assignment.bytes_per_second() + kControlBytesPerSecond,
                                          context_.runtime.now(), kReadRateFactor);
      connection_->set_max_message_bytes(kMaxMessageBytes);
    }
  }
  if (stream != nullptr && standby_stream_ == StreamId{ping.stream_id()} &&
      stream->keeps_standby_connection(standby_connection_number_)) {
    idle_duration_ = {};
  }
  wire::Pong pong;
  pong.set_is_ready(context_.accepts_moves && (stream == nullptr || stream->has_face()));
  pong.set_has_stream(stream != nullptr && stream->can_open());
  pong.set_is_gray(context_.stays_gray);
  pong.set_accepts_hedges(accepts_hedges_ && pong.has_stream());
  if (accepts_hedges_ && stream != nullptr && standby_stream_ == StreamId{ping.stream_id()} &&
      !pong.has_stream()) {
    // The publisher's current relay may be stalled, and unable to announce the new standby.
    *pong.mutable_placement() = stream->get_assignment().placement();
  }
  // A publisher above its rates must not take the delay for a slow relay.
  pong.set_probe_number(has_been_throttled_ ? 0 : ping.probe_number());
  send_proto(*connection_, MessageType::kPong, pong);
  send_acknowledgment();
}

// A stream token can be checked only against its stream. Without that, the answer is UNKNOWN_STREAM.
std::optional<std::string> ClientSession::find_publish_denial(const std::string& token,
                                                              const std::string& stream_token,
                                                              CreatorId creator, const Stream* stream) const {
  if (stream == nullptr ? !stream_token.empty()
                        : is_same_stream_token(stream->get_assignment().publish_token(), stream_token)) {
    return std::nullopt;
  }
  return context_.authorizer.find_denial(token, Action::kPublish, creator);
}

void ClientSession::open_publisher(const wire::PublishOpen& open) {
  Stream* stream = streams_.find_stream(StreamId{open.stream_id()});
  if (const auto denial =
          find_publish_denial(open.token(), open.stream_token(), CreatorId{open.creator_id()}, stream)) {
    fail_on_error(make_error(wire::UNAUTHORIZED, *denial));
    return;
  }
  if (stream == nullptr || stream->get_assignment().placement().creator_id() != open.creator_id()) {
    fail_on_error(make_unknown_stream_error(open.stream_id(), open.creator_id()));
    return;
  }
  if (const auto error = stream->open_publisher(*this, open)) {
    fail_on_error(error);
    return;
  }
  stop_accepting_hedges();
  published_stream_ = stream;
  has_frame_stamps_ = open.has_frame_stamps();
  if (open.is_hedging()) {
    acknowledger_.emplace(context_.runtime, stream->get_window(), *connection_,
                          SequenceNumber{open.first_sequence()});
    acknowledger_->record_output();
  }
  idle_duration_ = {};
  acknowledgment_time_ = context_.runtime.now();
  const wire::Assignment& assignment = stream->get_assignment();
  read_limiter_ = RateLimiter(kReadRateFactor * assignment.frames_per_second() + kControlFramesPerSecond,
                              kReadRateFactor * assignment.bytes_per_second() + kControlBytesPerSecond,
                              kBurstAllowance, acknowledgment_time_);
  mark_authenticated();
  connection_->set_max_message_bytes(kMaxMessageBytes);
}

void ClientSession::send_publish_update(const wire::PublishUpdate& update) {
  if (connection_->get_queued_bytes() <= kMaxReplyQueueBytes) {
    send_proto(*connection_, MessageType::kPublishUpdate, update);
  }
}

void ClientSession::on_output() {
  if (acknowledger_) {
    acknowledger_->record_output();
  }
}

void ClientSession::send_acknowledgment() {
  if (acknowledger_) {
    acknowledger_->send_acknowledgment();
  } else if (published_stream_ != nullptr && connection_->get_queued_bytes() <= kMaxReplyQueueBytes) {
    send_header(*connection_, MessageType::kAcknowledgment,
                AcknowledgmentHeader{published_stream_->get_emitted_end()});
  }
}

void ClientSession::limit_read_rate(const Message& message, TimePoint now) {
  const bool has_frame =
      (message.type == MessageType::kInputFrame || message.type == MessageType::kHedgedFrame) &&
      message.body.size() > sizeof(InputFrameHeader);
  // A message that arrives while tokens remain is within the limit, even if it uses up the last of them.
  if (!read_limiter_.has_tokens(now) && !std::exchange(is_throttled_, true)) {
    has_been_throttled_ = true;
    context_.metrics.throttled_connections.Increment();
    connection_->set_reading_enabled(false);
  }
  read_limiter_.consume_tokens(has_frame ? 1 : kEmptyMessageCost, message.body.size());
}

void ClientSession::evict_publisher(const wire::Error& error) {
  published_stream_ = nullptr;
  acknowledger_.reset();
  fail_on_error(error);
}

// This may run inside a Stream method, so it leaves the subscriptions for sweep() to remove.
void ClientSession::fail_on_error(const std::optional<wire::Error>& error) {
  if (!error || std::exchange(has_failed_, true)) {
    return;
  }
  context_.metrics.count_client_error(error->code());
  spdlog::info("client {} failed with {}: {}", connection_->get_peer_address(),
               wire::ErrorCode_Name(error->code()), error->description());
  detach_publisher(false);
  send_proto(*connection_, MessageType::kError, *error);
  idle_duration_ = {};
}

void ClientSession::sweep(TimePoint now) {
  if (is_closed()) {
    return;
  }
  if (is_closing_) {
    close();
    return;
  }
  subscriptions_->sweep();
  if (subscriptions_->is_slow() && !has_failed_) {
    fail_on_error(
        make_error(wire::SLOW_SUBSCRIBER,
                   fmt::format("the subscriber is too far behind, with {} bytes queued at the relay",
                               connection_->get_queued_bytes())));
  }
  idle_duration_ += kSweepPeriod;
  Duration timeout = kIdleTimeout;
  if (has_failed_) {
    const std::size_t queued_bytes = connection_->get_queued_bytes();
    if (subscriptions_->is_slow() && queued_bytes < std::exchange(last_queued_bytes_, queued_bytes)) {
      idle_duration_ = {};
    }
    // A slow subscriber keeps its reservation while its queue occupies memory.
    timeout = subscriptions_->is_slow() ? kFailedTimeout : 1s;
  } else {
    if (published_stream_ != nullptr ? is_throttled_ : !subscriptions_->empty()) {
      idle_duration_ = {};
    }
    if (is_throttled_) {
      send_acknowledgment();  // Otherwise a publisher would take the pause for a relay failure.
      is_throttled_ = !read_limiter_.has_tokens(now);
      connection_->set_reading_enabled(!is_throttled_);
    }
  }
  if (idle_duration_ > timeout) {
    close();
  }
}

void ClientSession::stop_accepting_hedges() {
  if (Stream* stream =
          std::exchange(accepts_hedges_, false) ? streams_.find_stream(standby_stream_.value()) : nullptr) {
    stream->detach_hedge_connection(*connection_);
  }
}

void ClientSession::detach_publisher(bool has_moved) {
  acknowledger_.reset();
  if (published_stream_ != nullptr) {
    std::exchange(published_stream_, nullptr)->detach_publisher(has_moved);
  }
}

void ClientSession::close() {
  stop_accepting_hedges();
  detach_publisher(false);
  is_closing_ = true;
  subscriptions_->tear_down();
  if (subscriptions_->empty()) {
    subscriptions_.reset();
    connection_.reset();
  }
}

}  // namespace privacy_relay::relay
