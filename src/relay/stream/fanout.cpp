#include "relay/stream/fanout.h"

#include <algorithm>
#include <utility>

namespace privacy_relay::relay {
namespace {

// About 1 ms of encryption and system calls for each iteration of the event loop.
constexpr std::size_t kSliceBytes = std::size_t{1} << 20U;
// The cost of a system call, in payload bytes.
constexpr std::size_t kWriteCostBytes = std::size_t{8} << 10U;
// The cost of visiting a subscription that has nothing to send.
constexpr std::size_t kVisitCostBytes = 64;
// On a loop with long iterations the slices grow, so that a round takes no longer than this.
constexpr Duration kMaxRoundDuration = 50ms;
// A subscription reserves at least this many messages a second, so a throttled stream waits at most 100 ms.
constexpr double kMinMessagesPerSecond = 10;
constexpr double kMessageRateTolerance = 2;
constexpr Duration kMessageBurst = 1s;
// A stream with fewer receivers may send as many messages, so that the backlog of an outage keeps its black
// reasons.
constexpr std::size_t kMinChargedReceiverCount = 250;

}  // namespace

double get_message_rate(double frames_per_second) {
  return std::max(frames_per_second, kMinMessagesPerSecond);
}

Fanout::Fanout(Runtime& runtime, const OutputWindow& window, std::function<void()> before_late_send)
    : runtime_(runtime),
      window_(window),
      before_late_send_(std::move(before_late_send)),
      round_timer_(runtime.create_timer([this] {
        before_late_send_();
        continue_round();
      })) {}

EgressCost Fanout::add_subscription(StreamSubscription& subscription) {
  before_late_send_();
  subscription.fanout = this;
  subscription.position = subscriptions_.insert(subscriptions_.end(), &subscription);
  receiver_count_ += subscription.is_watch ? 0 : 1;
  hedged_watch_count_ += subscription.cursor.next_hedged_sequence ? 1 : 0;
  ++counts_by_quota_key_[subscription.quota_key];
  send_status(subscription);
  return subscription.egress->send_frames(subscription.cursor, window_, is_throttled_);
}

void Fanout::remove_subscription(StreamSubscription& subscription) {
  if (next_position_ == subscription.position) {
    ++next_position_;
  }
  subscriptions_.erase(subscription.position);
  receiver_count_ -= subscription.is_watch ? 0 : 1;
  hedged_watch_count_ -= subscription.cursor.next_hedged_sequence ? 1 : 0;
  if (--counts_by_quota_key_[subscription.quota_key] == 0) {
    counts_by_quota_key_.erase(subscription.quota_key);
  }
  subscription.fanout = nullptr;
}

std::uint32_t Fanout::count_subscriptions(std::uint64_t quota_key) const {
  const auto entry = counts_by_quota_key_.find(quota_key);
  return entry == counts_by_quota_key_.end() ? 0 : entry->second;
}

void Fanout::set_status(wire::SubscriptionUpdate status) {
  status_ = std::move(status);
  ++status_version_;
  if (!message_limiter_) {
    message_limiter_.emplace(kMessageRateTolerance * get_message_rate(status_.frames_per_second()), 1,
                             kMessageBurst, runtime_.now());
  }
  send_frames();
}

void Fanout::send_frames() {
  if (is_round_active_) {
    return;
  }
  start_round();
  if (is_throttled_) {
    charge_messages();
  }
  if (is_throttled_) {
    schedule_slice(runtime_.now());
  } else {
    continue_round();
  }
}

void Fanout::start_round() {
  is_round_active_ = true;
  next_position_ = subscriptions_.begin();
  visited_count_ = 0;
  round_status_version_ = status_version_;
  round_end_ = window_.get_emitted_end();
}

void Fanout::continue_round() {
  // The clock is not read for a round that fits into one slice.
  const bool is_first_slice = visited_count_ == 0;
  const double due_fraction =
      is_first_slice ? 0 : to_seconds(runtime_.now() - round_start_time_) / to_seconds(kMaxRoundDuration);
  const auto due_count = static_cast<std::size_t>(due_fraction * static_cast<double>(subscriptions_.size()));
  std::size_t cost = 0;
  while (next_position_ != subscriptions_.end() && (cost < kSliceBytes || visited_count_ < due_count)) {
    cost += send_output(**next_position_++);
    ++visited_count_;
  }
  if (next_position_ == subscriptions_.end()) {
    sent_end_ = round_end_;
    is_round_active_ = false;
    if (sent_end_ == window_.get_emitted_end() && round_status_version_ == status_version_) {
      return;
    }
    start_round();
  }
  const TimePoint now = runtime_.now();
  round_start_time_ = is_first_slice ? now : round_start_time_;
  schedule_slice(now);
}

void Fanout::schedule_slice(TimePoint now) {
  const auto period =
      std::chrono::duration_cast<Duration>(1s / get_message_rate(status_.frames_per_second()));
  round_timer_->arm_at(is_throttled_ && visited_count_ == 0 ? now + period : now);
}

void Fanout::charge_messages() {
  if (message_limiter_) {
    is_throttled_ = !message_limiter_->has_tokens(runtime_.now());
    message_limiter_->consume_tokens(
        static_cast<double>(std::exchange(uncharged_message_count_, 0)) /
            static_cast<double>(std::max(receiver_count_, kMinChargedReceiverCount)),
        0);
  }
}

std::size_t Fanout::send_output(StreamSubscription& subscription) {
  const bool has_new_status = subscription.status_version != status_version_;
  if (has_new_status) {
    send_status(subscription);
  }
  const EgressCost cost = subscription.egress->send_frames(subscription.cursor, window_, is_throttled_);
  // In batches, because a charge reads the clock.
  uncharged_message_count_ += cost.message_count;
  if (uncharged_message_count_ >= kMinChargedReceiverCount) {
    charge_messages();
  }
  return cost.payload_bytes + (has_new_status || !subscription.is_watch || cost.message_count > 0
                                   ? kWriteCostBytes
                                   : kVisitCostBytes);
}

void Fanout::list_working_set(WorkingSet& working_set) const {
  // Most streams have only an egress subscription.
  if (!subscriptions_.empty()) {
    working_set.add_object(*subscriptions_.front());
  }
}

void Fanout::close(const wire::Error& error) {
  while (!subscriptions_.empty()) {
    StreamSubscription& subscription = *subscriptions_.front();
    subscription.egress->send_failure(subscription.cursor.subscription_id, error);
    remove_subscription(subscription);
  }
}

void Fanout::send_status(StreamSubscription& subscription) {
  subscription.status_version = status_version_;
  EgressCursor& cursor = subscription.cursor;
  if (cursor.has_failed) {
    return;
  }
  // Only the relay that has the publisher knows which frame is next.
  if (!subscription.is_watch && !cursor.next_sequence && status_.epoch() > 0 && !status_.is_superseded()) {
    cursor.next_sequence = window_.get_emitted_end();
  }
  status_.set_subscription_id(cursor.subscription_id);
  status_.clear_next_sequence();
  if (cursor.next_sequence) {
    status_.set_next_sequence(to_integer(*cursor.next_sequence));
  }
  subscription.egress->send_update(status_);
}

}  // namespace privacy_relay::relay
