#pragma once

#include <memory>
#include <string>

#include "client/stream/stream_grant.h"
#include "protocol/hedging.h"

namespace privacy_relay {

// A publisher's connection to its standby relay. It carries hedged frames, and removes the TLS handshake from
// a move, when all publishers of the failed relay would start theirs at once. See
// journal/standby-connection.md.
class StandbyConnection : private ConnectionHandler {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    virtual void on_standby_pong(const wire::Pong& pong, TimePoint arrival_time) = 0;
    virtual void on_hedge_result(const HedgeResultHeader& result, TimePoint arrival_time) = 0;
  };

  // `grant` must outlive it.
  StandbyConnection(Runtime& runtime, const StreamGrant& grant, Delegate& delegate);

  // Keeps a connection to `address`, or none if it is empty. It connects after a random delay, unless hedges
  // are needed now, or this is a hedging publisher's first standby: admission has spread those.
  void set_address(const std::string& address, bool needs_hedges = false);
  // Returns the connection if it leads to `address` and its handshake is complete; otherwise nullptr. The
  // caller must set its handler. A Pong may still arrive on it, and it may be half open. No new connection
  // to `address` is made until the next set_address().
  [[nodiscard]] std::unique_ptr<Connection> take_connection(const std::string& address);
  // Keeps an established connection of an abandoned probe, unless it already has a connection or
  // another address.
  void offer_connection(const std::string& address, std::unique_ptr<Connection> connection);
  // True if the connection leads to `address`, whose relay has said that it has the stream.
  [[nodiscard]] bool has_stream(const std::string& address) const {
    return connection_ && pong_.has_stream() && address == address_;
  }
  // True if that relay has also answered the last Ping.
  [[nodiscard]] bool is_confirmed(const std::string& address) const {
    return has_stream(address) && state_ == State::kIdle;
  }
  // Requires has_stream().
  void send_probe(std::uint32_t probe_number) { send_ping({}, probe_number); }
  // The shortest on this connection.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }

  [[nodiscard]] bool accepts_hedges() const { return connection_ && pong_.accepts_hedges(); }
  // Requires accepts_hedges().
  void send_hedge(const HedgedFrameHeader& header, const Buffer& frame);
  [[nodiscard]] std::size_t get_unanswered_hedge_count() const { return unanswered_hedge_count_; }
  // For how long a hedge has been unanswered without any result.
  [[nodiscard]] Duration get_hedge_silence(TimePoint now) const {
    return unanswered_hedge_count_ == 0 ? Duration{} : now - hedge_progress_time_;
  }

 private:
  enum class State : std::uint8_t { kConnecting, kAwaitingPong, kIdle };

  void on_connected(Connection& connection) override;
  void on_message(Connection& connection, const Message& message) override;
  void on_closed(Connection& connection, const std::string& reason) override;
  void schedule_connection(Duration min_delay);
  void on_timer();
  void send_ping(const std::string& token, std::uint32_t probe_number = 0);

  Runtime& runtime_;
  const StreamGrant& grant_;
  Delegate& delegate_;
  std::string address_;
  std::unique_ptr<Connection> connection_;
  State state_ = State::kConnecting;
  wire::Pong pong_;  // The last one on this connection.
  TimePoint ping_time_;
  Duration round_trip_{};
  std::size_t unanswered_hedge_count_ = 0;
  TimePoint hedge_progress_time_;
  bool is_first_address_ = true;
  std::unique_ptr<Timer> timer_;
};

}  // namespace privacy_relay
