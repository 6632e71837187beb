#pragma once

#include <algorithm>
#include <optional>

#include "foundation/base/types.h"

namespace privacy_relay {

// Decides when a publisher pings its relay, and when the relay counts as silent.
//
// A relay acknowledges about every 100 ms while frames arrive, but not after the last frame before a pause,
// so missing acknowledgments alone prove nothing. Silence is measured from a ping. That also keeps a
// publisher that was itself suspended from blaming the relay.
//
// Each silence doubles the timeout for a while. Otherwise every publisher of an overloaded relay would start
// a TLS handshake several times a second, and the handshakes would sustain the overload.
// The timeout is never below 1.5 times the shortest round trip of the connection.
class SilenceDetector {
 public:
  static constexpr Duration kAcknowledgmentTimeout = 110ms;
  static constexpr Duration kMinPongTimeout = 90ms;
  static constexpr Duration kMaxPongTimeout = 3s;
  // The timeout halves after each such period without silence.
  static constexpr Duration kRecoveryPeriod = 2s;

  // Returns true if this moves get_deadline() earlier.
  bool record_send(TimePoint now) {
    const bool is_first = !unanswered_since_;
    unanswered_since_ = unanswered_since_.value_or(now);
    return is_first;
  }
  void record_ping(TimePoint now) { ping_time_ = now; }
  // Call it when the first request is sent on a connection.
  void record_open(TimePoint now) {
    open_time_.reset();
    record_answer(now);
    record_send(now);
    open_time_ = now;
  }
  // `latency` is the time that the relay took to answer some request, which bounds the round trip.
  void record_latency(Duration latency) { round_trip_ = std::min(round_trip_, latency); }
  void record_answer(TimePoint now) {
    if (open_time_) {
      round_trip_ = std::min(now - *open_time_, kMaxPongTimeout);
      open_time_.reset();
    }
    if (get_silence(now) >= Duration{}) {
      pong_timeout_ = std::min(2 * get_pong_timeout(), kMaxPongTimeout);
      timeout_change_time_ = now;
    } else if (now - timeout_change_time_ >= kRecoveryPeriod) {
      pong_timeout_ = std::max(pong_timeout_ / 2, kMinPongTimeout);
      timeout_change_time_ = now;
    }
    unanswered_since_.reset();
    ping_time_.reset();
    answer_time_ = now;
  }

  // `idle_period` is the time between pings while nothing else is sent.
  [[nodiscard]] bool is_ping_due(TimePoint now, Duration idle_period) const {
    return !ping_time_ && now >= get_deadline(idle_period);
  }
  // Negative until the relay counts as silent.
  [[nodiscard]] Duration get_silence(TimePoint now) const {
    return now - ping_time_.value_or(now) - get_pong_timeout();
  }
  // When a ping becomes due or, after a ping, when the relay becomes silent.
  [[nodiscard]] TimePoint get_deadline(Duration idle_period) const {
    if (ping_time_) {
      return *ping_time_ + get_pong_timeout();
    }
    return unanswered_since_ ? *unanswered_since_ + kAcknowledgmentTimeout : answer_time_ + idle_period;
  }

 private:
  [[nodiscard]] Duration get_pong_timeout() const { return std::max(pong_timeout_, round_trip_ * 3 / 2); }

  std::optional<TimePoint> open_time_;  // Until the first answer on the connection.
  Duration round_trip_{};
  std::optional<TimePoint> unanswered_since_;
  std::optional<TimePoint> ping_time_;
  TimePoint answer_time_;
  Duration pong_timeout_ = kMinPongTimeout;
  TimePoint timeout_change_time_;
};

}  // namespace privacy_relay
