#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <list>
#include <memory>

#include "relay/stream/egress.h"

namespace privacy_relay::relay {

class Fanout;

// The messages per second that one subscription reserves.
[[nodiscard]] double get_message_rate(double frames_per_second);

// Owned by the subscriber's session, which removes it from its fanout before it destroys it.
struct StreamSubscription {
  Egress* egress = nullptr;
  Fanout* fanout = nullptr;  // Null after the fanout was closed.
  EgressCursor cursor;
  bool is_watch = false;
  double reserved_messages_per_second = 0;
  double reserved_bytes_per_second = 0;
  std::uint64_t quota_key = 0;

  // Written by Fanout.
  std::list<StreamSubscription*>::iterator position;
  std::uint64_t status_version = 0;
};

// Sends one stream's output and status to each of its subscriptions.
//
// A round sends the new status and frames to each subscription in turn. With many viewers it is spread over
// several iterations of the event loop, so that the frames of other streams do not wait for all of it.
//
// Black frames can arrive at many times the declared rate. While their messages exceed what the subscriptions
// have reserved, rounds start only at that rate, and each sends consecutive black frames as one message.
class Fanout {
 public:
  // `before_late_send` runs before frames are sent that were emitted in an earlier event. It may replace
  // them.
  Fanout(Runtime& runtime, const OutputWindow& window, std::function<void()> before_late_send);
  Fanout(const Fanout&) = delete;
  Fanout& operator=(const Fanout&) = delete;

  // Sends it the status, and the retained frames from its cursor on.
  EgressCost add_subscription(StreamSubscription& subscription);
  void remove_subscription(StreamSubscription& subscription);
  // `status` has the fields that are equal for all subscriptions.
  void set_status(wire::SubscriptionUpdate status);
  // Starts a round, or schedules one after the current round.
  void send_frames();
  // Ends every subscription with `error`.
  void close(const wire::Error& error);

  void list_working_set(WorkingSet& working_set) const;
  [[nodiscard]] std::size_t get_receiver_count() const { return receiver_count_; }
  // The watches that accept hedged frames.
  [[nodiscard]] std::size_t get_hedged_watch_count() const { return hedged_watch_count_; }
  [[nodiscard]] bool has_receiver() const { return receiver_count_ > 0; }
  [[nodiscard]] std::size_t get_subscription_count() const { return subscriptions_.size(); }
  [[nodiscard]] std::uint32_t count_subscriptions(std::uint64_t quota_key) const;
  // Output from this number on may still be due to a subscription, and must not be evicted.
  [[nodiscard]] SequenceNumber get_sent_end() const { return sent_end_; }

 private:
  void start_round();
  void continue_round();
  void schedule_slice(TimePoint now);
  void charge_messages();
  // Returns the cost in payload bytes.
  std::size_t send_output(StreamSubscription& subscription);
  void send_status(StreamSubscription& subscription);

  Runtime& runtime_;
  const OutputWindow& window_;
  std::function<void()> before_late_send_;
  wire::SubscriptionUpdate status_;
  std::uint64_t status_version_ = 1;
  std::list<StreamSubscription*> subscriptions_;
  absl::btree_map<std::uint64_t, std::uint32_t> counts_by_quota_key_;
  std::size_t receiver_count_ = 0;
  std::size_t hedged_watch_count_ = 0;

  std::optional<RateLimiter>
      message_limiter_;  // In messages for each receiver. Empty until the first status.
  std::size_t uncharged_message_count_ = 0;
  bool is_throttled_ = false;

  std::unique_ptr<Timer> round_timer_;
  bool is_round_active_ = false;
  TimePoint round_start_time_;
  std::list<StreamSubscription*>::iterator next_position_ = subscriptions_.end();
  std::size_t visited_count_ = 0;
  std::uint64_t round_status_version_ = 0;
  SequenceNumber round_end_{};  // The window's emitted end when the round started.
  SequenceNumber sent_end_{};   // The round_end_ of the last complete round.
};

}  // namespace privacy_relay::relay
