#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "client/controller_session.h"
#include "client/stream_grant.h"
#include "protocol/client.pb.h"

namespace privacy_relay {

// Makes a stream's end known to its other relays and to a majority of the controllers, for subscribers that
// lose the primary before its last frame.
class EndNotifier : private ConnectionHandler {
 public:
  // `on_done` runs once, from a timer, and may destroy the notifier. Without a notice that is immediate.
  EndNotifier(Runtime& runtime, ControllerSession& controllers, const StreamGrant& grant,
              std::function<void()> on_done);

  // `connection` leads to `relay`, or is nullptr. A relay that does not answer within a second is skipped.
  void notify_relay(const wire::RelayEndpoint& relay, std::unique_ptr<Connection> connection,
                    const wire::PublishOpen& notice);
  // `primary` is the connection on which a relay has confirmed the end, or nullptr. That relay normally
  // informs the controllers, which saves each of them a handshake. Otherwise the notifier does.
  void notify_controllers(SequenceNumber end_sequence, std::unique_ptr<Connection> primary);

 private:
  void on_message(Connection& connection, const Message& message) override;
  void on_closed(Connection& connection, const std::string& reason) override;
  void update_state();
  void send_reports();

  Runtime& runtime_;
  ControllerSession& controllers_;
  const StreamGrant& grant_;
  std::function<void()> on_done_;
  std::unique_ptr<Timer> timer_;
  TimePoint start_time_;
  std::vector<std::unique_ptr<Connection>> relay_connections_;
  std::unique_ptr<Connection> primary_;
  std::optional<SequenceNumber> unrecorded_end_;
  std::vector<std::unique_ptr<PlacementRequest>> requests_;
  std::set<std::size_t> answered_controllers_;
  TimePoint next_report_time_;
};

}  // namespace privacy_relay
