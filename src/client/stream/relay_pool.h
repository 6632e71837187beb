#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "foundation/base/backoff.h"
#include "protocol/client.pb.h"
#include "protocol/client_messages.h"
#include "protocol/runtime.h"

namespace privacy_relay {

// The client's end of one subscription on a RelayLink. A callback must not release a link.
class LinkObserver {
 public:
  virtual ~LinkObserver() = default;
  virtual void on_update(const wire::SubscriptionUpdate& update) = 0;
  virtual void on_output(const OutputFrameHeader& header, const Message& message) = 0;
  // The subscription no longer exists. `error` is set if the relay gave a reason for closing the connection.
  virtual void on_link_lost(const std::optional<wire::Error>& error) = 0;
  // RelayLink::is_responsive() has become false.
  virtual void on_link_silent() = 0;
};

class RelayPool;

// The connection to one relay that all subscriptions of a Subscriber share.
class RelayLink : private ConnectionHandler {
 public:
  RelayLink(RelayPool& pool, std::string address);
  RelayLink(const RelayLink&) = delete;
  RelayLink& operator=(const RelayLink&) = delete;
  ~RelayLink() override;

  // Connects if necessary. Returns the subscription ID, which it sets in `request`.
  [[nodiscard]] std::uint32_t subscribe(wire::Subscribe request, LinkObserver& observer);
  // Messages for this ID that are still in transit are dropped. Does nothing if the link has lost it.
  void unsubscribe(std::uint32_t subscription_id);
  void set_reading_enabled(bool is_enabled);
  // Pings now if the link has been silent for as long as one that receives frames may be.
  void check_liveness_early();

  [[nodiscard]] bool is_responsive() const;
  // The address and the cause of the last failure, for an error message.
  [[nodiscard]] std::string describe_failure() const { return address_ + ": " + failure_cause_; }
  // When subscriptions should be retried after a failure. They share it, so they share one attempt.
  [[nodiscard]] TimePoint get_reconnect_time() const { return reconnect_time_; }

 private:
  struct Entry {
    LinkObserver* observer = nullptr;
    bool is_watch = false;
  };

  void on_connected(Connection& connection) override;
  void on_message(Connection& connection, const Message& message) override;
  void on_closed(Connection& connection, const std::string& reason) override;
  [[nodiscard]] LinkObserver* find_observer(std::uint32_t subscription_id) const;
  [[nodiscard]] std::unique_ptr<Connection> connect();
  void record_input();
  LinkObserver* remove_subscription(std::uint32_t subscription_id);
  void check_liveness();
  void ping_if_silent_for(Duration delay);
  void disconnect(const std::optional<wire::Error>& error);

  RelayPool& pool_;
  std::string address_;
  std::unique_ptr<Connection> connection_;
  bool is_connected_ = false;
  // Opened while connection_ is silent, which it stays for ever if this host's address has changed. The first
  // of the two to receive a message is kept.
  std::unique_ptr<Connection> replacement_;
  TimePoint connect_time_;  // Of the newest connection.
  Duration pong_timeout_;
  std::string failure_cause_ = "no answer";
  absl::btree_map<std::uint32_t, Entry> subscriptions_;
  std::uint32_t last_subscription_id_ = 0;
  std::size_t receiver_count_ = 0;
  // Counted in timer periods, so that a pause of this process is not taken for silence of the relay.
  Duration silence_{};
  std::optional<Duration> ping_silence_;  // The value of silence_ when the unanswered ping was sent.
  std::uint64_t received_bytes_ = 0;      // Of connection_, when silence_ was last reset.
  Backoff backoff_;
  TimePoint reconnect_time_;
  PeriodicTimer liveness_timer_;
};

// A Subscriber's links. A link is closed when its last user releases it.
class RelayPool {
 public:
  explicit RelayPool(Runtime& runtime) : runtime_(runtime) {}

  [[nodiscard]] std::shared_ptr<RelayLink> acquire_link(const std::string& address);
  void set_reading_enabled(bool is_enabled);
  [[nodiscard]] bool is_reading_enabled() const { return is_reading_enabled_; }
  // The last time at which reading was disabled. Silence until then says nothing about a relay.
  [[nodiscard]] TimePoint get_last_pause_time() const {
    return is_reading_enabled_ ? resume_time_ : runtime_.now();
  }

 private:
  friend class RelayLink;

  Runtime& runtime_;
  std::map<std::string, std::weak_ptr<RelayLink>> links_;
  bool is_reading_enabled_ = true;
  TimePoint resume_time_;
};

}  // namespace privacy_relay
