#pragma once

#include <memory>
#include <optional>

#include "relay/stream/acknowledger.h"
#include "relay/stream/subscription_table.h"
#include "relay/stream/substream_server.h"

namespace privacy_relay::relay {

// One client connection: at most one publisher, and any number of subscriptions.
class ClientSession : private ConnectionHandler, private PublisherPort {
 public:
  // `substreams` takes the connection over if the client shares it. It is null for a substream, which can
  // neither be shared again nor subscribe.
  ClientSession(RelayContext& context, StreamTable& streams, std::unique_ptr<Connection> connection,
                SubstreamServer* substreams);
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
  void on_output() override;
  void evict_publisher(const wire::Error& error) override;

  // These return false if the message is malformed or unexpected.
  [[nodiscard]] bool handle_control_message(const Message& message);
  [[nodiscard]] bool handle_input_frame(const Message& message, TimePoint now);
  [[nodiscard]] bool handle_hedged_frame(const Message& message, TimePoint now);

  // The frames that waited during a stall of this relay all have the arrival_time of the newest. Returns how
  // much earlier `message` arrived.
  [[nodiscard]] Duration measure_wait(const Message& message, std::uint64_t send_microseconds, TimePoint now);
  // Returns true if it has failed the connection.
  [[nodiscard]] bool refuse_forbidden_input(const Buffer& input);
  void mark_authenticated();
  void answer_ping(const wire::Ping& ping);
  [[nodiscard]] std::optional<std::string> find_publish_denial(const std::string& token,
                                                               const std::string& stream_token,
                                                               CreatorId creator, const Stream* stream) const;
  void open_publisher(const wire::PublishOpen& open);
  void send_acknowledgment();
  // Charges a message that no token's quota has paid for.
  void limit_read_rate(const Message& message, TimePoint now);
  // Sends `error` and stops serving the client, if there is an error.
  void fail_on_error(const std::optional<wire::Error>& error);
  void detach_publisher(bool has_moved);
  void stop_accepting_hedges();
  void close();

  RelayContext& context_;
  StreamTable& streams_;
  SubstreamServer* substreams_;
  std::unique_ptr<Connection> connection_;
  std::optional<SubscriptionTable> subscriptions_;  // Refers to connection_.

  bool is_authenticated_ = false;
  Stream* published_stream_ = nullptr;
  // The stream whose publisher keeps this connection for a later move.
  std::optional<StreamId> standby_stream_;
  std::uint64_t standby_connection_number_ = 0;
  bool accepts_hedges_ = false;  // Of standby_stream_.
  TimePoint acknowledgment_time_;
  std::optional<Acknowledger> acknowledger_;  // While published_stream_ has a hedging publisher.
  RateLimiter read_limiter_;
  SenderClock sender_clock_;
  bool has_frame_stamps_ = false;
  bool is_throttled_ = false;
  bool has_been_throttled_ = false;

  // After an error the connection stays open until the client closes it or stops reading. Closing it with
  // unread input would reset it, and the client would lose the error.
  bool has_failed_ = false;
  bool is_closing_ = false;  // Until every subscription has been removed.
  std::size_t last_queued_bytes_ = 0;
  Duration idle_duration_{};
};

}  // namespace privacy_relay::relay
