#include "client/stream/hedger.h"

#include <algorithm>
#include <utility>

namespace privacy_relay {
namespace {

// Scheduling jitter that is not evidence of a late relay. A hedge also needs this much time to be useful.
constexpr Duration kMinMargin = 15ms;
// The last age at which a standby can be expected to verify a frame in time.
constexpr Duration kLateAge = kFrameDeadline - 2 * kMinMargin;
// Each hedge costs a token. One that is verified in time and first returns two, and one that is not verified
// in time costs this many more.
constexpr double kFailureCost = 3;

}  // namespace

Hedger::Hedger(Runtime& runtime, const ResendQueue& frames, const PublisherLink& link,
               StandbyConnection& standby, double frames_per_second, double bytes_per_second,
               std::function<void()> on_behind)
    : runtime_(runtime),
      frames_(frames),
      link_(link),
      standby_(standby),
      on_behind_(std::move(on_behind)),
      timer_(runtime.create_timer([this] { send_due_hedges(); })),
      max_unanswered_count_(1 + static_cast<std::size_t>(std::min(
                                    1e6, std::max(1.0, frames_per_second * to_seconds(kFrameDeadline))))),
      budget_(create_hedge_budget(frames_per_second, bytes_per_second, runtime.now())),
      backoff_(HedgeBackoff::acquire(runtime)) {}

void Hedger::reset(Epoch epoch) {
  epoch_ = epoch;
  phase_ = Phase::kInactive;
  is_last_refused_ = has_plain_watch_ = false;
  unconfirmed_wins_ = {};
  deadlines_.clear();
  due_time_ = TimePoint::max();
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
  verified_time_ = header.provisional_sequence < end ? verified_time_ : arrival_time;
  if (header.provisional_sequence < end) {
    provisional_end_ = end;
    phase_ = Phase::kBehind;
    next_sequence_ = std::max({next_sequence_, first_sequence, header.provisional_sequence});
    while (next_sequence_ < end && backoff_->has_spare_tokens(runtime_.now()) &&
           advance_hedges(runtime_.now())) {
    }
  } else if (const Duration latency = arrival_time - frames_.get_record(first_sequence).publish_time;
             was_active && (first_sequence >= won_end_ || latency < kLateAge)) {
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
      backoff_->add_tokens(-2, credit_);
    }
  }
  if (end == frames_.get_next_sequence() || !backoff_->has_spare_tokens(runtime_.now()) ||
      arrival_time < frames_.get_record(end).publish_time + get_hedge_delay()) {
    phase_ = Phase::kOnTime;
  }
}

void Hedger::record_result(const HedgeResultHeader& result, TimePoint arrival_time) {
  const bool is_pending = result.sequence >= frames_.get_first_sequence();
  // On a saturated uplink a hedge can be verified and still late, which only this clock shows.
  const auto deadline = deadlines_.extract(result.sequence);
  const bool is_timely =
      result.outcome == HedgeOutcome::kVerified && deadline && arrival_time <= deadline.mapped();
  is_last_won_ = is_timely && (is_pending || result.sequence < provisional_end_);
  won_end_ = is_last_won_ ? result.sequence + 1 : won_end_;
  if (is_last_won_) {
    backoff_->add_tokens(2, credit_);
  } else if (!is_timely && arrival_time - kFrameDeadline > failure_time_) {
    failure_time_ = arrival_time;  // The failures of one stall of the standby count once.
    backoff_->add_tokens(-kFailureCost, credit_);
  }
  if (is_last_won_ && is_pending) {
    unconfirmed_wins_.push_back({result.sequence, arrival_time});
  }
  is_last_refused_ = result.outcome == HedgeOutcome::kRefused;
  has_plain_watch_ = result.plain_watch_count > 0;
}

void Hedger::send_due_hedges() {
  const TimePoint now = runtime_.now();
  if (now - 3 * kMinMargin > std::exchange(due_time_, TimePoint::max())) {
    backoff_->record_stall(now);
  }
  const SequenceNumber first_sequence = frames_.get_first_sequence();
  if (phase_ == Phase::kInactive || first_sequence == frames_.get_next_sequence()) {
    timer_->cancel();
    return;
  }
  const TimePoint publish_time = frames_.get_record(first_sequence).publish_time;
  if (phase_ == Phase::kOnTime) {
    // On a noisy host, this finds the shortest delay whose needless hedges the bucket can afford.
    const Duration extension = std::max(kLateAge - get_hedge_delay(), Duration{});
    const Duration delay =
        get_hedge_delay() + from_seconds(backoff_->get_depletion(now) * to_seconds(extension));
    // While acknowledgments keep arriving, the relay is working through a burst, or the uplink is.
    const TimePoint due_time = std::max(publish_time + delay, progress_time_ + latency_ * 7 / 8);
    if (now < due_time) {
      timer_->arm_at(due_time);
      due_time_ = due_time;
      return;
    }
    phase_ = Phase::kBehind;
  }
  if (now - publish_time >= kLateAge) {
    on_behind_();
  }
  if (!link_.is_responsive() && is_standby_silent(now)) {
    return;  // The uplink may be down. Its backlog must not be overtaken, and a move resends the frames.
  }
  if (!standby_.accepts_hedges()) {
    next_sequence_ = first_sequence;  // The next standby connection gets every frame that is still in time.
    standby_.request_pong();
    return;
  }
  next_sequence_ = std::max(next_sequence_, first_sequence);
  while (next_sequence_ < frames_.get_next_sequence() && advance_hedges(now)) {
  }
}

bool Hedger::advance_hedges(TimePoint now) {
  const ResendQueue::Record& record = frames_.get_record(next_sequence_);
  const Duration age = now - record.publish_time;
  // Otherwise the payload was withheld because of the uplink, and not because the current relay sheds it.
  const bool may_send_payload = record.transmission || frames_.omits_payloads();
  if (may_send_payload && !record.frame.empty() && age + kMinMargin < kFrameDeadline && is_permitted(now)) {
    // The alternative for a silent relay is a move, which costs more than hedges that fail.
    if (standby_.get_unanswered_hedge_count() >= max_unanswered_count_ ||
        (link_.is_responsive() && !backoff_->has_tokens(now))) {
      return false;
    }
    budget_.consume_tokens(1, record.frame.size());
    backoff_->add_tokens(-1, credit_);
    // A lost connection leaves hedges without a result.
    std::erase_if(deadlines_, [now](const auto& entry) { return entry.second < now; });
    deadlines_[next_sequence_] = record.publish_time + kFrameDeadline;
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
         standby_.get_round_trip() + kMinMargin < kFrameDeadline &&
         !frames_.get_uplink().get_bytes_per_second() && budget_.has_tokens(now);
}

bool Hedger::is_covering(TimePoint now) {
  return can_cover(now) && !is_last_refused_ && !is_standby_silent(now);
}

bool Hedger::is_standby_silent(TimePoint now) const {
  return standby_.get_hedge_silence(now) >= 2 * kFrameDeadline;
}

}  // namespace privacy_relay
