#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/stream/stream_grant.h"
#include "foundation/base/backoff.h"
#include "protocol/hedging.h"

namespace privacy_relay {

// A publisher's connection to a relay that does not carry its stream. It carries hedged frames, and removes
// the TLS handshake from a move, when all publishers of the failed relay would start theirs at once. See
// journal/standby-connection.md.
class StandbyConnection : private ConnectionHandler {
 public:
  static constexpr Duration kMinRetryDelay = 20ms;

  // A probe only asks whether the relay would accept the stream, and sends no token.
  enum class Purpose : std::uint8_t { kStandby, kProbe };

  class Delegate {
   public:
    virtual ~Delegate() = default;
    virtual void on_standby_pong(const wire::Pong& pong) = 0;
    virtual void on_hedge_result(const HedgeResultHeader& result, TimePoint arrival_time) = 0;
    // Follows each Pong and each failure.
    virtual void on_standby_change() = 0;
  };

  // `grant` must outlive it.
  StandbyConnection(Runtime& runtime, const StreamGrant& grant, Delegate& delegate,
                    Purpose purpose = Purpose::kStandby);

  // Keeps a connection to `address`, or none if it is empty. It connects after a random delay, unless this is
  // a hedging publisher's first standby: admission has spread those.
  void set_address(const std::string& address);
  // Connects or pings without that delay, unless an attempt is in progress. Repeated calls back off.
  void request_pong();
  // A connection that has been idle may be half open, for example after the publisher has changed its
  // network.
  void replace_silent_connection();
  // Forgets the backoff, the failure and the number of Pongs.
  void reset_attempts();
  // Requires has_stream(). The caller must set the handler, and a Pong may still arrive. No new connection is
  // made until the next set_address().
  [[nodiscard]] std::unique_ptr<Connection> take_connection();

  // By the last Pong on this connection.
  [[nodiscard]] bool has_stream() const { return pong_.has_stream(); }
  [[nodiscard]] bool is_ready() const { return pong_.is_ready(); }
  [[nodiscard]] bool accepts_hedges() const { return pong_.accepts_hedges(); }
  // True after `pong_count` Pongs since reset_attempts(). If that is 0, the last Ping must have its Pong.
  [[nodiscard]] bool is_confirmed(int pong_count) const {
    return pong_count_ >= std::max<std::int64_t>(pong_count, state_ == State::kIdle ? 0 : 1);
  }
  // True if the last attempt to connect has failed.
  [[nodiscard]] bool is_unreachable() const { return failure_.has_value(); }
  [[nodiscard]] bool has_outcome() const { return failure_ || pong_count_ > 0; }
  // Why the stream cannot move to the relay.
  [[nodiscard]] std::string describe_outcome() const;
  // The shortest on this connection.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_.value_or(Duration{}); }

  // Requires has_stream().
  void send_probe(std::uint32_t probe_number) { send_ping(probe_number); }
  // Requires accepts_hedges().
  void send_hedge(HedgedFrameHeader header, const Buffer& frame);
  [[nodiscard]] std::size_t get_unanswered_hedge_count() const { return unanswered_hedge_count_; }
  // For how long a hedge has been unanswered without any result, also on earlier connections.
  [[nodiscard]] Duration get_hedge_silence(TimePoint now) const {
    return now - hedge_progress_time_.value_or(now);
  }

 private:
  enum class State : std::uint8_t { kDisconnected, kConnecting, kAwaitingPong, kIdle };

  void on_connected(Connection& connection) override;
  void on_message(Connection& connection, const Message& message) override;
  void on_closed(Connection& connection, const std::string& reason) override;
  void schedule_connection(Duration min_delay);
  void start_attempt();
  void send_ping(std::uint32_t probe_number = 0);

  Runtime& runtime_;
  const StreamGrant& grant_;
  Delegate& delegate_;
  Purpose purpose_;
  std::string address_;
  std::unique_ptr<Connection> connection_;
  State state_ = State::kDisconnected;
  wire::Pong pong_;
  std::int64_t pong_count_ = 0;
  std::optional<std::string> failure_;
  Backoff backoff_;
  TimePoint retry_time_ = TimePoint::min();  // The earliest for request_pong().
  TimePoint ping_time_;
  std::uint32_t ping_probe_number_ = 0;
  std::optional<Duration> round_trip_;  // Absent until the connection has had a Pong.
  std::size_t unanswered_hedge_count_ = 0;
  std::optional<TimePoint> hedge_progress_time_;
  bool is_first_address_ = true;
  std::unique_ptr<Timer> timer_;
};

}  // namespace privacy_relay
