#pragma once

#include <memory>
#include <string>

#include "client/stream/stream_grant.h"

namespace privacy_relay {

// A publisher's idle connection to its standby relay. It removes the TLS handshake from a move, when all
// publishers of the failed relay would start theirs at once. See journal/standby-connection.md.
class StandbyConnection : private ConnectionHandler {
 public:
  // `grant` must outlive it.
  StandbyConnection(Runtime& runtime, const StreamGrant& grant);

  // Keeps a connection to `address`, or none if it is empty. It connects after a random delay.
  void set_address(const std::string& address);
  // Returns the connection if it leads to `address` and its handshake is complete; otherwise nullptr. The
  // caller must set its handler. A Pong may still arrive on it, and it may be half open. No new connection
  // to `address` is made until the next set_address().
  [[nodiscard]] std::unique_ptr<Connection> take_connection(const std::string& address);
  // Keeps an established connection of an abandoned probe, unless it already has a connection or
  // another address.
  void offer_connection(const std::string& address, std::unique_ptr<Connection> connection);
  // True if the connection leads to `address`, whose relay has the stream and has answered every Ping.
  [[nodiscard]] bool is_confirmed(const std::string& address) const {
    return address == address_ && connection_ && state_ == State::kIdle && has_stream_;
  }
  // Requires is_confirmed().
  void measure_round_trip() { send_ping({}); }
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }
  // The arrival of the last Pong with is_ready.
  [[nodiscard]] TimePoint get_ready_time() const { return ready_time_; }

 private:
  enum class State : std::uint8_t { kConnecting, kAwaitingPong, kIdle };

  void on_connected(Connection& connection) override;
  void on_message(Connection& connection, const Message& message) override;
  void on_closed(Connection& connection, const std::string& reason) override;
  void schedule_connection(Duration min_delay);
  void on_timer();
  void send_ping(const std::string& token);

  Runtime& runtime_;
  const StreamGrant& grant_;
  std::string address_;
  std::unique_ptr<Connection> connection_;
  State state_ = State::kConnecting;
  bool has_stream_ = false;  // From the last Pong.
  TimePoint ping_time_;
  Duration round_trip_{};
  TimePoint ready_time_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace privacy_relay
