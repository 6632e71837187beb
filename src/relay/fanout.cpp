#include "relay/fanout.h"

#include <algorithm>
#include <utility>

namespace privacy_relay {
namespace {

// About 1 ms of encryption and system calls for each iteration of the event loop.
constexpr std::size_t kSliceBytes = std::size_t{1} << 20U;
// The cost of a system call, in payload bytes.
constexpr std::size_t kWriteCostBytes = std::size_t{8} << 10U;
// On a loop with long iterations the slices grow, so that a round takes no longer than this.
constexpr Duration kMaxRoundDuration = 50ms;

}  // namespace

Fanout::Fanout(Runtime& runtime, const OutputWindow& window)
    : runtime_(runtime), window_(window), round_timer_(runtime.create_timer([this] { continue_round(); })) {}

void Fanout::add_subscription(StreamSubscription& subscription) {
  subscription.fanout = this;
  subscriptions_.push_back(&subscription);
  receiver_count_ += subscription.is_watch ? 0 : 1;
  send_status(subscription);
  subscription.egress->send_frames(subscription.cursor, window_);
}

void Fanout::remove_subscription(StreamSubscription& subscription) {
  const auto position = std::find(subscriptions_.begin(), subscriptions_.end(), &subscription);
  next_index_ -= static_cast<std::size_t>(position - subscriptions_.begin()) < next_index_ ? 1 : 0;
  subscriptions_.erase(position);
  receiver_count_ -= subscription.is_watch ? 0 : 1;
  subscription.fanout = nullptr;
}

void Fanout::set_status(wire::SubscriptionUpdate status) {
  status_ = std::move(status);
  for (StreamSubscription* subscription : subscriptions_) {
    send_status(*subscription);
  }
}

void Fanout::send_frames() {
  if (!is_round_active_) {
    start_round();
    continue_round();
  }
}

void Fanout::start_round() {
  is_round_active_ = true;
  next_index_ = 0;
  round_end_ = window_.get_emitted_end();
}

void Fanout::continue_round() {
  // The clock is not read for a round that fits into one slice.
  const bool is_first_slice = next_index_ == 0;
  const double due_fraction =
      is_first_slice ? 0 : to_seconds(runtime_.now() - round_start_time_) / to_seconds(kMaxRoundDuration);
  const auto due_count = static_cast<std::size_t>(due_fraction * static_cast<double>(subscriptions_.size()));
  std::size_t cost = 0;
  while (next_index_ < subscriptions_.size() && (cost < kSliceBytes || next_index_ < due_count)) {
    StreamSubscription& subscription = *subscriptions_[next_index_++];
    cost += subscription.egress->send_frames(subscription.cursor, window_) +
            (subscription.is_watch ? 0 : kWriteCostBytes);
  }
  if (next_index_ >= subscriptions_.size()) {
    sent_end_ = round_end_;
    is_round_active_ = false;
    if (sent_end_ == window_.get_emitted_end()) {
      return;
    }
    start_round();
  }
  const TimePoint now = runtime_.now();
  round_start_time_ = is_first_slice ? now : round_start_time_;
  round_timer_->arm_at(now);
}

void Fanout::list_working_set(WorkingSet& working_set) const {
  // Most streams have only an egress subscription.
  if (!subscriptions_.empty()) {
    working_set.add_range(subscriptions_.data(), 1);
    working_set.add_object(*subscriptions_.front());
  }
}

void Fanout::close(const wire::Error& error) {
  for (StreamSubscription* subscription : std::exchange(subscriptions_, {})) {
    subscription->egress->send_failure(subscription->cursor.subscription_id, error);
    subscription->fanout = nullptr;
  }
  receiver_count_ = 0;
}

void Fanout::send_status(StreamSubscription& subscription) {
  EgressCursor& cursor = subscription.cursor;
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

}  // namespace privacy_relay
