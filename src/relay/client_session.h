#pragma once

#include <memory>
#include <optional>

#include "relay/overload_guard.h"
#include "relay/subscription_table.h"

namespace privacy_relay {

// One client connection: at most one publisher, and any number of subscriptions.
class ClientSession : private ConnectionHandler, private PublisherPort {
 public:
  ClientSession(RelayContext& context, StreamTable& streams, OverloadGuard& overload_guard,
                std::unique_ptr<Connection> connection);
  ClientSession(const ClientSession&) = delete;
  ClientSession& operator=(const ClientSession&) = delete;
  ~ClientSession() override;

  void sweep(TimePoint now);
  // The owner destroys a closed session.
  [[nodiscard]] bool is_closed() const { return !connection_; }

 private:
  void on_message(Connection& connection, const Message& message) override;
  void on_closed(Connection& connection, const std::string& reason) override;
  void list_working_set(WorkingSet& working_set) const override;
  void send_publish_update(const wire::PublishUpdate& update) override;
  void evict_publisher(const wire::Error& error) override;

  // These return false if the message is malformed or unexpected.
  [[nodiscard]] bool handle_control_message(const Message& message);
  [[nodiscard]] bool handle_input_frame(const Message& message, TimePoint now);

  void answer_ping(const wire::Ping& ping);
  void open_publisher(const wire::PublishOpen& open);
  void send_acknowledgment(TimePoint now);
  void limit_read_rate(const Message& message, TimePoint now);
  // Sends `error` and stops serving the client, if there is an error.
  void fail_on_error(const std::optional<wire::Error>& error);
  void detach_publisher(bool has_moved);
  void close();

  RelayContext& context_;
  StreamTable& streams_;
  OverloadGuard& overload_guard_;
  std::unique_ptr<Connection> connection_;
  std::optional<SubscriptionTable> subscriptions_;  // Refers to connection_.

  Stream* published_stream_ = nullptr;
  // The stream whose publisher keeps this connection for a later move.
  std::optional<StreamId> standby_stream_;
  TimePoint acknowledgment_time_;
  RateLimiter read_limiter_;
  bool is_throttled_ = false;

  // After an error the connection stays open until the client closes it or stops reading. Closing it with
  // unread input would reset it, and the client would lose the error.
  bool has_failed_ = false;
  std::size_t last_queued_bytes_ = 0;
  Duration idle_duration_{};
};

}  // namespace privacy_relay
