#pragma once

#include <functional>
#include <map>
#include <memory>

#include "client/stream/hedge_backoff.h"
#include "client/stream/publisher_link.h"
#include "client/stream/standby_connection.h"
#include "protocol/hedging.h"

namespace privacy_relay {

// Sends a publisher's frames to its standby too, if the current relay does not verify them in time.
class Hedger {
 public:
  // `on_behind` runs repeatedly while an unacknowledged frame is near its deadline.
  Hedger(Runtime& runtime, const ResendQueue& frames, const PublisherLink& link, StandbyConnection& standby,
         double frames_per_second, double bytes_per_second, std::function<void()> on_behind);

  // The publisher has opened `epoch`. Nothing is hedged until its relay has sent a VerifiedAcknowledgment.
  void reset(Epoch epoch);
  // Call it before the ResendQueue drops the acknowledged frames.
  void record_acknowledgment(const VerifiedAcknowledgmentHeader& header, TimePoint arrival_time);
  void record_result(const HedgeResultHeader& result, TimePoint arrival_time);
  // Call it after each new frame, acknowledgment and result, and each change of the standby.
  void send_due_hedges();

  // True if a late frame would be hedged, and every subscriber would accept the copy.
  [[nodiscard]] bool can_cover(TimePoint now) { return is_permitted(now) && !has_plain_watch_; }
  // True if every subscriber can be expected to get the frames that the current relay does not deliver.
  [[nodiscard]] bool is_covering(TimePoint now);
  // True if the standby has just won a hedge, or the current relay has verified no frame for a while.
  [[nodiscard]] bool is_current_relay_losing(TimePoint now) const {
    return (phase_ == Phase::kBehind && is_last_won_) ||
           (provisional_end_ == frames_.get_first_sequence() && now - verified_time_ > 4 * kFrameDeadline);
  }

 private:
  // kInactive ──▶ kOnTime ◀──▶ kBehind
  enum class Phase : std::uint8_t {
    kInactive,
    kOnTime,  // No frame is overdue.
    kBehind,  // A frame is overdue, so every frame is hedged without a delay.
  };

  [[nodiscard]] Duration get_hedge_delay() const;
  [[nodiscard]] bool is_permitted(TimePoint now);
  [[nodiscard]] bool is_standby_silent(TimePoint now) const;
  // Hedges or skips frame next_sequence_. Returns false if that has to wait.
  [[nodiscard]] bool advance_hedges(TimePoint now);

  Runtime& runtime_;
  const ResendQueue& frames_;
  const PublisherLink& link_;
  StandbyConnection& standby_;
  std::function<void()> on_behind_;
  std::unique_ptr<Timer> timer_;
  std::size_t max_unanswered_count_;
  RateLimiter budget_;
  std::shared_ptr<HedgeBackoff> backoff_;

  double credit_ = 0;  // See HedgeBackoff::add_tokens().
  Phase phase_ = Phase::kInactive;
  Epoch epoch_{};
  SequenceNumber next_sequence_{};             // The first frame that may still be hedged.
  SequenceNumber provisional_end_{};           // Of the last acknowledgment with a provisional black frame.
  SequenceNumber won_end_{};                   // Follows the last frame that the standby verified first.
  TimePoint progress_time_;                    // Of the last acknowledgment of a new frame.
  TimePoint verified_time_;                    // Of the last one without a provisional black frame.
  TimePoint due_time_ = TimePoint::max();      // Of timer_.
  TimePoint failure_time_ = TimePoint::min();  // Of the last failure that was charged.
  // From a frame's publication to its acknowledgment, smoothed as in RFC 6298.
  Duration latency_ = kMaxAcknowledgmentDelay;
  Duration latency_deviation_{};
  RingQueue<std::pair<SequenceNumber, TimePoint>> unconfirmed_wins_;  // With the time of each result.
  std::map<SequenceNumber, TimePoint> deadlines_;                     // Of the unanswered hedges.
  // By the last result.
  bool is_last_won_ = false;
  bool is_last_refused_ = false;
  bool has_plain_watch_ = false;
};

}  // namespace privacy_relay
