#include "client/stream/standby_connection.h"

#include <algorithm>
#include <utility>

#include "client/stream/silence_detector.h"
#include "protocol/codec.h"

namespace privacy_relay {
namespace {

// A relay failure changes the standby of hundreds of streams. Their handshakes start after the moves are
// complete, and are spread over kConnectJitter.
constexpr Duration kMinConnectDelay = 250ms;
constexpr Duration kConnectJitter = 2s;
// Also the timeout of a Pong. The relay closes the connection after 10 s without a Ping.
constexpr Duration kPingPeriod = 4s;

}  // namespace

StandbyConnection::StandbyConnection(Runtime& runtime, const StreamGrant& grant, Delegate& delegate,
                                     Purpose purpose)
    : runtime_(runtime),
      grant_(grant),
      delegate_(delegate),
      purpose_(purpose),
      backoff_(kMinRetryDelay, 2 * kMinConnectDelay),
      timer_(runtime.create_timer([this] { start_attempt(); })) {}

void StandbyConnection::set_address(const std::string& address) {
  if (address != address_) {
    address_ = address;
    hedge_progress_time_.reset();
    reset_attempts();
    schedule_connection(kMinConnectDelay);
    if (!address.empty() && std::exchange(is_first_address_, false) && grant_.is_hedging) {
      request_pong();
    }
  }
}

void StandbyConnection::request_pong() {
  if (address_.empty() || state_ == State::kConnecting || state_ == State::kAwaitingPong) {
    return;
  }
  if (runtime_.now() >= retry_time_) {
    start_attempt();
  } else {
    timer_->arm_at(retry_time_);
  }
}

void StandbyConnection::replace_silent_connection() {
  if (state_ == State::kAwaitingPong && round_trip_ && pong_count_ == 0 &&
      runtime_.now() - ping_time_ >= *round_trip_ + SilenceDetector::kMinPongTimeout) {
    schedule_connection({});
    start_attempt();
  }
}

void StandbyConnection::reset_attempts() {
  backoff_.reset();
  retry_time_ = TimePoint::min();
  failure_.reset();
  pong_count_ = 0;
}

std::unique_ptr<Connection> StandbyConnection::take_connection() {
  std::unique_ptr<Connection> connection = std::move(connection_);
  set_address({});
  return connection;
}

std::string StandbyConnection::describe_outcome() const {
  return failure_.value_or(pong_count_ == 0 ? "no answer"
                           : has_stream()   ? "not ready"
                                            : "it does not have the stream");
}

// A slow handshake is left to the Runtime's timeout: restarting it would only move it to the end of an
// overloaded relay's queue. With nothing queued, dropping the connection aborts it.
void StandbyConnection::on_connected(Connection& /*connection*/) {
  send_ping();
}

void StandbyConnection::on_message(Connection& connection, const Message& message) {
  if (const auto pong =
          message.type == MessageType::kPong ? parse_proto<wire::Pong>(message) : std::nullopt) {
    // Several probes can be in flight, and ping_time_ is that of one.
    if (std::exchange(state_, State::kIdle) == State::kAwaitingPong &&
        pong->probe_number() == ping_probe_number_) {
      round_trip_ = std::min(round_trip_.value_or(Duration::max()), message.arrival_time - ping_time_);
    }
    pong_ = *pong;
    failure_.reset();
    // The Pongs of one backlog count once.
    if (runtime_.now() >= retry_time_) {
      ++pong_count_;
      retry_time_ = runtime_.now() + backoff_.take_delay();
    }
    delegate_.on_standby_pong(*pong);
    delegate_.on_standby_change();
  } else if (const auto result = message.type == MessageType::kHedgeResult
                                     ? parse_header<HedgeResultHeader>(message)
                                     : std::nullopt) {
    unanswered_hedge_count_ -= std::min<std::size_t>(unanswered_hedge_count_, 1);
    hedge_progress_time_ = unanswered_hedge_count_ > 0 ? std::optional(message.arrival_time) : std::nullopt;
    if (result->outcome == HedgeOutcome::kRefused && state_ == State::kIdle) {
      send_ping();  // If the relay has been replaced, its Pong names the successor.
    }
    delegate_.on_hedge_result(*result, message.arrival_time);
  } else {
    on_closed(connection, parse_error(message).description());
  }
}

void StandbyConnection::on_closed(Connection& /*connection*/, const std::string& reason) {
  // The end of a connection that has worked says nothing about the relay yet.
  failure_ = round_trip_ ? std::nullopt : std::optional(reason);
  retry_time_ = runtime_.now() + (failure_ ? backoff_.take_delay() : Duration{});
  schedule_connection(kConnectJitter);
  delegate_.on_standby_change();
}

void StandbyConnection::schedule_connection(Duration min_delay) {
  connection_.reset();
  state_ = State::kDisconnected;
  pong_.Clear();
  round_trip_.reset();
  unanswered_hedge_count_ = 0;
  if (address_.empty()) {
    timer_->cancel();
  } else {
    timer_->arm_at(runtime_.now() + min_delay +
                   Duration(runtime_.generate_random() % kConnectJitter.count()));
  }
}

void StandbyConnection::start_attempt() {
  if (state_ == State::kDisconnected) {
    timer_->cancel();
    connection_ = runtime_.connect(address_, Role::kRelay, *this);
    state_ = State::kConnecting;
  } else if (state_ == State::kIdle) {
    send_ping();
  } else {
    schedule_connection(kMinConnectDelay);
  }
}

void StandbyConnection::send_ping(std::uint32_t probe_number) {
  wire::Ping ping;
  ping.set_stream_id(grant_.placement.stream_id());
  // A relay ignores the token until it has the stream.
  if (purpose_ == Purpose::kStandby && !has_stream()) {
    ping.set_token(grant_.get_token(grant_.creator));
    ping.set_stream_token(grant_.stream_token);
    ping.set_sends_hedges(grant_.is_hedging);
  }
  ping.set_probe_number(probe_number);
  ping.set_send_microseconds(runtime_.now().time_since_epoch() / 1us);
  send_proto(*connection_, MessageType::kPing, ping);
  // A probe does not postpone the timeout of an earlier Ping.
  if (std::exchange(state_, State::kAwaitingPong) != State::kAwaitingPong) {
    ping_time_ = runtime_.now();
    ping_probe_number_ = probe_number;
    timer_->arm_at(ping_time_ + kPingPeriod);
  }
}

void StandbyConnection::send_hedge(HedgedFrameHeader header, const Buffer& frame) {
  if (unanswered_hedge_count_++ == 0) {
    hedge_progress_time_ = runtime_.now();
  }
  header.send_microseconds = runtime_.now().time_since_epoch() / 1us;
  send_header(*connection_, MessageType::kHedgedFrame, header, frame);
}

}  // namespace privacy_relay
