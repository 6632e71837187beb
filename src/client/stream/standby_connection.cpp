#include "client/stream/standby_connection.h"

#include <algorithm>
#include <utility>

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

StandbyConnection::StandbyConnection(Runtime& runtime, const StreamGrant& grant, Delegate& delegate)
    : runtime_(runtime),
      grant_(grant),
      delegate_(delegate),
      timer_(runtime.create_timer([this] { on_timer(); })) {}

void StandbyConnection::set_address(const std::string& address, bool needs_hedges) {
  if (address != address_) {
    address_ = address;
    schedule_connection(kMinConnectDelay);
    if (!address.empty() && (std::exchange(is_first_address_, false) || needs_hedges) && grant_.is_hedging) {
      timer_->arm_at(runtime_.now());
    }
  }
}

std::unique_ptr<Connection> StandbyConnection::take_connection(const std::string& address) {
  if (address != address_) {
    return nullptr;
  }
  std::unique_ptr<Connection> connection = std::move(connection_);
  set_address({});
  return state_ == State::kConnecting ? nullptr : std::move(connection);
}

void StandbyConnection::offer_connection(const std::string& address, std::unique_ptr<Connection> connection) {
  if (address_.empty() || (address == address_ && !connection_)) {
    address_ = address;
    connection_ = std::move(connection);
    connection_->set_handler(*this);
    send_ping(grant_.get_token(grant_.creator));
  }
}

// A slow handshake is left to the Runtime's timeout. With nothing queued, dropping the connection aborts it.
void StandbyConnection::on_connected(Connection& /*connection*/) {
  send_ping(grant_.get_token(grant_.creator));
}

void StandbyConnection::on_message(Connection& connection, const Message& message) {
  if (const auto pong =
          message.type == MessageType::kPong ? parse_proto<wire::Pong>(message) : std::nullopt) {
    if (std::exchange(state_, State::kIdle) == State::kAwaitingPong) {
      const Duration delay = message.arrival_time - ping_time_;
      round_trip_ = pong_.has_stream() ? std::min(round_trip_, delay) : delay;
    }
    pong_ = *pong;
    delegate_.on_standby_pong(*pong, message.arrival_time);
  } else if (const auto result = message.type == MessageType::kHedgeResult
                                     ? parse_header<HedgeResultHeader>(message)
                                     : std::nullopt) {
    unanswered_hedge_count_ -= std::min<std::size_t>(unanswered_hedge_count_, 1);
    hedge_progress_time_ = message.arrival_time;
    delegate_.on_hedge_result(*result, message.arrival_time);
  } else {
    on_closed(connection, {});
  }
}

void StandbyConnection::on_closed(Connection& /*connection*/, const std::string& /*reason*/) {
  schedule_connection(kConnectJitter);
}

void StandbyConnection::schedule_connection(Duration min_delay) {
  connection_.reset();
  pong_.Clear();
  unanswered_hedge_count_ = 0;
  if (address_.empty()) {
    timer_->cancel();
  } else {
    timer_->arm_at(runtime_.now() + min_delay +
                   Duration(runtime_.generate_random() % kConnectJitter.count()));
  }
}

void StandbyConnection::on_timer() {
  if (!connection_) {
    connection_ = runtime_.connect(address_, Role::kRelay, *this);
    state_ = State::kConnecting;
  } else if (state_ == State::kIdle) {
    send_ping({});
  } else {
    schedule_connection(kMinConnectDelay);
  }
}

void StandbyConnection::send_ping(const std::string& token, std::uint32_t probe_number) {
  wire::Ping ping;
  ping.set_stream_id(grant_.placement.stream_id());
  ping.set_token(token);
  ping.set_stream_token(token.empty() ? "" : grant_.stream_token);
  ping.set_sends_hedges(grant_.is_hedging && !token.empty());
  ping.set_probe_number(probe_number);
  send_proto(*connection_, MessageType::kPing, ping);
  // A probe does not postpone the timeout of an earlier Ping.
  if (std::exchange(state_, State::kAwaitingPong) != State::kAwaitingPong || probe_number == 0) {
    ping_time_ = runtime_.now();
    timer_->arm_at(ping_time_ + kPingPeriod);
  }
}

void StandbyConnection::send_hedge(const HedgedFrameHeader& header, const Buffer& frame) {
  if (unanswered_hedge_count_++ == 0) {
    hedge_progress_time_ = runtime_.now();
  }
  send_header(*connection_, MessageType::kHedgedFrame, header, frame);
}

}  // namespace privacy_relay
