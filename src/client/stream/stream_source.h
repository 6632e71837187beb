#pragma once

#include <utility>

#include "client/stream/stream_cursor.h"

namespace privacy_relay {

// The subscription on one relay, and what that relay last said about the stream.
class StreamCursor::Source : public LinkObserver {
 public:
  enum class State : std::uint8_t { kFirstAttempt, kAccepted, kFailed };

  Source(StreamCursor& cursor, std::shared_ptr<RelayLink> relay_link)
      : link(std::move(relay_link)), cursor_(cursor) {}
  Source(const Source&) = delete;
  Source& operator=(const Source&) = delete;
  ~Source() override { unsubscribe(); }

  void unsubscribe() { link->unsubscribe(std::exchange(subscription_id, 0)); }
  [[nodiscard]] bool is_usable() const { return state == State::kAccepted && link->is_responsive(); }

  std::shared_ptr<RelayLink> link;
  std::uint32_t subscription_id = 0;  // 0 while there is no subscription.
  State state = State::kFirstAttempt;
  TimePoint retry_time;
  wire::SubscriptionUpdate status;
  TimePoint epoch_time;                   // When status.epoch() last changed.
  std::optional<TimePoint> removal_time;  // Of its watch, once the relay has left the placement.

 private:
  void on_update(const wire::SubscriptionUpdate& update) override { cursor_.handle_update(*this, update); }
  void on_output(const OutputFrameHeader& header, const Message& message) override {
    cursor_.handle_output(*this, header, message);
  }
  void on_link_lost(const std::optional<wire::Error>& error) override {
    cursor_.handle_failure(*this, error);
    retry_time = link->get_reconnect_time();
  }
  void on_link_silent() override { cursor_.schedule_update(); }

  StreamCursor& cursor_;
};

}  // namespace privacy_relay
