#include "client/stream/hedger.h"

#include <algorithm>
#include <utility>

namespace privacy_relay {
namespace {

// Scheduling jitter that is not evidence of a late relay. A hedge also needs this much time to be useful.
constexpr Duration kMinMargin = 15ms;
// A hedge is lost unless the standby verifies it in time and first. Each win makes up for one loss.
constexpr double kLossesPerSecond = 0.5;
constexpr Duration kLossBurst = 16s;
// Each loss that leaves the budget empty doubles the cost of the next.
constexpr double kMaxLossCost = 8;

}  // namespace

Hedger::Hedger(Runtime& runtime, const ResendQueue& frames, StandbyConnection& standby,
               double frames_per_second, double bytes_per_second, std::function<void()> on_behind)
    : runtime_(runtime),
      frames_(frames),
      standby_(standby),
      on_behind_(std::move(on_behind)),
      timer_(runtime.create_timer([this] { send_due_hedges(); })),
      max_unanswered_count_(1 + static_cast<std::size_t>(std::min(
                                    1e6, std::max(1.0, frames_per_second * to_seconds(kFrameDeadline))))),
      budget_(create_hedge_budget(frames_per_second, bytes_per_second, runtime.now())),
      loss_budget_(kLossesPerSecond, 1, kLossBurst, runtime.now()) {}

void Hedger::reset(Epoch epoch) {
  epoch_ = epoch;
  phase_ = Phase::kInactive;
  is_move_needed_ = false;
  unconfirmed_wins_ = {};
  timer_->cancel();
}

void Hedger::record_acknowledgment(const VerifiedAcknowledgmentHeader& header, TimePoint arrival_time) {
  const SequenceNumber first_sequence = frames_.get_first_sequence();
  const SequenceNumber end = std::min(header.next_sequence, frames_.get_next_sequence());
  const bool was_active = phase_ != Phase::kInactive;
  phase_ = was_active ? phase_ : Phase::kOnTime;
  if (end <= first_sequence) {
    return;
  }
  progress_time_ = arrival_time;
  if (header.provisional_sequence < end) {
    provisional_end_ = end;
    next_sequence_ = std::max({next_sequence_, first_sequence, header.provisional_sequence});
    while (next_sequence_ < end && advance_hedges(runtime_.now())) {
    }
  } else if (const Duration latency = arrival_time - frames_.get_record(first_sequence).publish_time;
             was_active && (first_sequence >= won_end_ || latency < kFrameDeadline - 2 * kMinMargin)) {
    // A frame that needed its hedge says nothing about the usual latency, and one stall says little.
    const Duration sample = std::min(latency, get_hedge_delay() + kMinMargin);
    latency_deviation_ += (std::chrono::abs(sample - latency_) - latency_deviation_) / 4;
    latency_ += (sample - latency_) / 8;
  }
  // The current relay holds its acknowledgments, and the standby does not. Behind one queue they are equal.
  for (; !unconfirmed_wins_.empty() && unconfirmed_wins_[0].first < end; unconfirmed_wins_.pop_front()) {
    if (header.provisional_sequence >= end &&
        arrival_time - unconfirmed_wins_[0].second < kMaxAcknowledgmentDelay) {
      is_last_won_ = false;
      phase_ = Phase::kOnTime;
      record_losses(1 + loss_cost_);
    }
  }
  if (end == frames_.get_next_sequence() ||
      arrival_time < frames_.get_record(end).publish_time + get_hedge_delay()) {
    phase_ = Phase::kOnTime;
  }
}

void Hedger::record_result(const HedgeResultHeader& result, TimePoint arrival_time) {
  const bool is_pending = result.sequence >= frames_.get_first_sequence();
  // On a saturated uplink a hedge can be first and still useless, which only this clock shows.
  const bool is_first =
      is_pending ? result.sequence < frames_.get_next_sequence() &&
                       arrival_time <= frames_.get_record(result.sequence).publish_time + kFrameDeadline
                 : result.sequence < provisional_end_;
  is_last_won_ = result.outcome == HedgeOutcome::kVerified && is_first;
  won_end_ = is_last_won_ ? result.sequence + 1 : won_end_;
  record_losses(is_last_won_ ? -1 : loss_cost_);
  if (is_last_won_ && is_pending) {
    unconfirmed_wins_.push_back({result.sequence, arrival_time});
  }
  is_move_needed_ = result.outcome == HedgeOutcome::kRefused || result.plain_watch_count > 0;
}

void Hedger::record_losses(double count) {
  loss_budget_.consume_tokens(count, 0);
  loss_cost_ = loss_budget_.has_tokens(runtime_.now()) ? 1 : std::min(2 * loss_cost_, kMaxLossCost);
}

void Hedger::send_due_hedges() {
  if (phase_ == Phase::kInactive) {
    return;
  }
  const TimePoint now = runtime_.now();
  const SequenceNumber first_sequence = frames_.get_first_sequence();
  next_sequence_ = std::max(next_sequence_, first_sequence);
  while (next_sequence_ < frames_.get_next_sequence()) {
    if (phase_ == Phase::kOnTime) {
      // While acknowledgments keep arriving, the relay is working through a burst, or the uplink is.
      const TimePoint due_time = std::max(frames_.get_record(next_sequence_).publish_time + get_hedge_delay(),
                                          progress_time_ + 3 * kMinMargin);
      if (now < due_time) {
        timer_->arm_at(due_time);
        return;
      }
      phase_ = next_sequence_ > first_sequence ? Phase::kBehind : phase_;
    }
    if (phase_ == Phase::kBehind) {
      on_behind_();
    }
    if (!advance_hedges(now)) {
      break;
    }
  }
  timer_->cancel();
}

bool Hedger::advance_hedges(TimePoint now) {
  const ResendQueue::Record& record = frames_.get_record(next_sequence_);
  const Duration age = now - record.publish_time;
  // Without a transmission, the payload was withheld from the current relay too.
  if (record.transmission && !record.frame.empty() && age + kMinMargin < kFrameDeadline &&
      is_permitted(now)) {
    if (standby_.get_unanswered_hedge_count() >= max_unanswered_count_) {
      return false;
    }
    budget_.consume_tokens(1, record.frame.size());
    standby_.send_hedge({next_sequence_, to_wire_microseconds(age), epoch_}, record.frame);
  }
  next_sequence_ = next_sequence_ + 1;
  return true;
}

Duration Hedger::get_hedge_delay() const {
  return latency_ + std::clamp(4 * latency_deviation_, kMinMargin, 2 * kMinMargin);
}

bool Hedger::is_permitted(TimePoint now) {
  return phase_ != Phase::kInactive && standby_.accepts_hedges() &&
         !frames_.get_uplink().get_bytes_per_second() && budget_.has_tokens(now) &&
         loss_budget_.has_tokens(now);
}

bool Hedger::is_covering(TimePoint now) {
  // If neither relay answers for long, the publisher's own network may have changed.
  return is_permitted(now) && !is_move_needed_ && standby_.get_hedge_silence(now) < 2 * kFrameDeadline;
}

}  // namespace privacy_relay
