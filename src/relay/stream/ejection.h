#pragma once

#include <optional>
#include <utility>

#include "protocol/gray_relay.h"

namespace privacy_relay::relay {

// This relay's view of whether it is gray. While the leader answers, that moves the streams. Otherwise the
// relay judges itself against the peers' delay that was last announced, which covers an outage of the
// controllers and a partition of this relay alike.
class Ejection {
 public:
  // `period` is the time between calls of record_delay(). A stall of the relay is one period of silence.
  explicit Ejection(Duration period) : period_(period) {}

  void record_delay(TimePoint now, const wire::CanaryDelay& delay) {
    health_ = get_relay_health(delay, peer_delay_);
    gray_timer_.record_period(now - std::exchange(record_time_, now).value_or(now), is_gray(),
                              is_recurring(delay, peer_delay_));
    has_usable_worker_ = delay.has_usable_worker();
    if (silence_) {
      *silence_ += period_;
    }
  }
  // The leader answers each report of a suspect or ejected relay.
  void record_report() { silence_ = is_suspect() || is_ejected_ ? silence_.value_or(Duration()) : silence_; }
  void record_announcement(const wire::LeaderAnnouncement& announcement) {
    silence_.reset();
    is_ejected_ = announcement.is_ejected();
    if (announcement.peer_delay_microseconds() > 0) {
      peer_delay_ = announcement.peer_delay_microseconds() * 1us;
    }
  }

  [[nodiscard]] RelayHealth get_health() const { return health_; }
  [[nodiscard]] bool is_gray() const { return health_ == RelayHealth::kGray; }
  [[nodiscard]] bool stays_gray() const { return gray_timer_.is_confirmed(); }
  // True if some canaries are late. A gray relay is suspect.
  [[nodiscard]] bool is_suspect() const { return health_ != RelayHealth::kHealthy; }
  // By the leader's last announcement.
  [[nodiscard]] bool is_ejected() const { return is_ejected_ && has_leader(); }
  // Other relays may then be leaving for trouble that this one has too.
  [[nodiscard]] bool is_suspect_without_leader() const { return is_suspect() && !has_leader(); }
  // True if all publishers should leave at once.
  [[nodiscard]] bool should_redirect() const {
    return is_gray() &&
           (has_leader() ? is_ejected_ && !has_usable_worker_ : stays_gray() || !has_usable_worker_);
  }

 private:
  static constexpr Duration kAnswerTimeout = 100ms;

  [[nodiscard]] bool has_leader() const { return silence_ < kAnswerTimeout; }

  Duration period_;
  Duration peer_delay_ = kFrameDeadline;
  std::optional<Duration> silence_;  // Since the first unanswered report.
  std::optional<TimePoint> record_time_;
  GrayTimer gray_timer_;
  RelayHealth health_ = RelayHealth::kHealthy;
  bool has_usable_worker_ = false;
  bool is_ejected_ = false;
};

}  // namespace privacy_relay::relay
