#pragma once

#include <algorithm>
#include <optional>

#include "protocol/gray_relay.h"

namespace privacy_relay::relay {

// Whether this relay's streams should leave because it is gray. The leader decides while it answers.
// Otherwise the relay judges itself against the peers' delay that was last announced, which covers an outage
// of the controllers and a partition of this relay alike.
class Ejection {
 public:
  // `period` is the time between calls of record_delay(). A stall of the relay is one period of silence.
  explicit Ejection(Duration period) : period_(period) {}

  void record_delay(TimePoint now, const wire::CanaryDelay& delay) {
    health_ = get_relay_health(delay, peer_delay_);
    gray_time_ = is_gray() ? std::min(gray_time_, now) : TimePoint::max();
    suspicion_time_ = is_suspect() ? std::min(suspicion_time_, now) : TimePoint::max();
    is_confirmed_ = gray_time_ <= now - kMinGrayDuration && suspicion_time_ <= now - kOwnConfirmation;
    has_usable_worker_ = delay.has_usable_worker();
    if (silence_) {
      *silence_ += period_;
    }
  }
  // The leader answers each report of a suspect or ejected relay.
  void record_report() { silence_ = is_suspect() || is_ejected_ ? silence_.value_or(Duration()) : silence_; }
  void record_announcement(const wire::LeaderAnnouncement& announcement) {
    silence_.reset();
    suspicion_time_ = TimePoint::max();
    is_ejected_ = announcement.is_ejected();
    if (announcement.peer_delay_microseconds() > 0) {
      peer_delay_ = announcement.peer_delay_microseconds() * 1us;
    }
  }

  [[nodiscard]] RelayHealth get_health() const { return health_; }
  [[nodiscard]] bool is_gray() const { return health_ == RelayHealth::kGray; }
  // True if some canaries are late. A gray relay is suspect.
  [[nodiscard]] bool is_suspect() const { return health_ != RelayHealth::kHealthy; }
  // By the last announcement.
  [[nodiscard]] bool is_ejected() const { return is_ejected_; }
  // Other relays may then be leaving for trouble that this one has too.
  [[nodiscard]] bool is_suspect_without_leader() const { return is_suspect() && !has_leader(); }
  [[nodiscard]] bool should_redirect() const {
    return (!has_leader() && is_gray() && (is_confirmed_ || !has_usable_worker_)) ||
           (is_ejected_ && silence_ < kOwnConfirmation);
  }

 private:
  static constexpr Duration kAnswerTimeout = 100ms;
  // The standbys must have become suspect by then if they share the trouble.
  static constexpr Duration kOwnConfirmation = 750ms;
  // Periodic stalls make a relay gray up to a second after they have made it suspect.
  static constexpr Duration kMinGrayDuration = 200ms;

  [[nodiscard]] bool has_leader() const { return silence_ < kAnswerTimeout; }

  Duration period_;
  Duration peer_delay_ = kFrameDeadline;
  std::optional<Duration> silence_;              // Since the first unanswered report.
  TimePoint suspicion_time_ = TimePoint::max();  // No earlier than the last announcement.
  TimePoint gray_time_ = TimePoint::max();
  bool is_confirmed_ = false;
  RelayHealth health_ = RelayHealth::kHealthy;
  bool has_usable_worker_ = false;
  bool is_ejected_ = false;
};

}  // namespace privacy_relay::relay
