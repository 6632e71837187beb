#pragma once

#include <functional>
#include <memory>

#include "client/stream/resend_queue.h"
#include "client/stream/standby_connection.h"
#include "protocol/hedging.h"

namespace privacy_relay {

// Sends a publisher's frames to its standby too, if the current relay does not verify them in time.
class Hedger {
 public:
  // `on_behind` runs for each frame that is due while an earlier one is overdue.
  Hedger(Runtime& runtime, const ResendQueue& frames, StandbyConnection& standby, double frames_per_second,
         double bytes_per_second, std::function<void()> on_behind);

  // The publisher has opened `epoch`. Nothing is hedged until its relay has sent a VerifiedAcknowledgment.
  void reset(Epoch epoch);
  // Call it before the ResendQueue drops the acknowledged frames.
  void record_acknowledgment(const VerifiedAcknowledgmentHeader& header, TimePoint arrival_time);
  void record_result(const HedgeResultHeader& result, TimePoint arrival_time);
  // Call it after each new frame, acknowledgment and result.
  void send_due_hedges();

  // True if every subscriber can be expected to get the frames that the current relay does not deliver.
  [[nodiscard]] bool is_covering(TimePoint now);
  // True if the current relay is behind, and the last hedge was verified first and in time.
  [[nodiscard]] bool is_winning() const { return phase_ == Phase::kBehind && is_last_won_; }

 private:
  // kInactive ──▶ kOnTime ◀──▶ kBehind
  enum class Phase : std::uint8_t {
    kInactive,
    kOnTime,  // A frame is hedged once it is overdue.
    kBehind,  // Two frames were overdue at once, so every frame is hedged without a delay.
  };

  [[nodiscard]] Duration get_hedge_delay() const;
  [[nodiscard]] bool is_permitted(TimePoint now);
  void record_losses(double count);
  // Hedges or skips frame next_sequence_. Returns false if that has to wait.
  [[nodiscard]] bool advance_hedges(TimePoint now);

  Runtime& runtime_;
  const ResendQueue& frames_;
  StandbyConnection& standby_;
  std::function<void()> on_behind_;
  std::unique_ptr<Timer> timer_;
  std::size_t max_unanswered_count_;
  RateLimiter budget_;
  RateLimiter loss_budget_;

  Phase phase_ = Phase::kInactive;
  Epoch epoch_{};
  SequenceNumber next_sequence_{};    // The first frame that may still be hedged.
  SequenceNumber provisional_end_{};  // Of the last acknowledgment with a provisional black frame.
  SequenceNumber won_end_{};          // Follows the last frame that the standby verified first.
  TimePoint progress_time_;           // Of the last acknowledgment of a new frame.
  // From a frame's publication to its acknowledgment, smoothed as in RFC 6298.
  Duration latency_ = kMaxAcknowledgmentDelay;
  Duration latency_deviation_{};
  RingQueue<std::pair<SequenceNumber, TimePoint>> unconfirmed_wins_;  // With the time of each result.
  double loss_cost_ = 1;
  // By the last result.
  bool is_last_won_ = false;
  bool is_move_needed_ = false;
};

}  // namespace privacy_relay
