#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "controller/frontend/client_request.h"
#include "protocol/runtime.h"

namespace privacy_relay::controller {

// The header of kForwardedRequest, which the client's message body follows, and of kForwardedResponse, which
// a PlacementResponse follows. Clients choose their request IDs, so those cannot identify the receiver.
struct ForwardHeader {
  std::uint32_t forward_id = 0;
  MessageType type{};
  Credential credential = Credential::kNone;  // What the follower has checked.
  std::uint8_t queue_ticks = 0;  // How long the request has waited on the follower, in units of kQueueTick.
  // On the leader's clock. In a request it is a time at which the client was still waiting for the follower;
  // in a response it is the time of sending. A request of type kPing only asks for that time.
  TimePoint leader_time;
};

inline constexpr Duration kQueueTick = 20ms;

// After this long a client has tried another controller. A late AdmitRequest could then reserve
// capacity that nobody uses, so the leader refuses every older request but a lookup.
inline constexpr Duration kMaxForwardedAge = 500ms;
// How long a request with accepts_pending may be queued instead. It outlasts an election.
inline constexpr Duration kMaxPendingWait = 3s;

// Passes a follower's placement requests to the leader over one connection. A client then needs one TLS
// handshake instead of one for each controller that it tries, and the controllers share those handshakes.
class RequestForwarder : private ConnectionHandler {
 public:
  using Respond = std::function<void(const wire::PlacementResponse&)>;

  // `get_leader_address` returns nullopt while no other controller is known to lead.
  RequestForwarder(Runtime& runtime, const std::vector<std::string>& peer_addresses,
                   std::function<std::optional<std::string>()> get_leader_address);

  // Passes the leader's response to `respond`, or `refusal` if there is none in time.
  void forward_request(const ClientRequest& request, const wire::PlacementResponse& refusal, Respond respond);
  // Connects to the leader if it has changed. That also happens periodically.
  void follow_leader();

  // True if the leader has answered within the last second. It is pinged four times as often.
  [[nodiscard]] bool is_leader_responsive() const { return runtime_.now() - 1s < answer_time_; }
  [[nodiscard]] bool can_forward() const { return clock_offset_ && is_leader_responsive(); }
  // Of the leader's last answer, or of the last change of leader if that is later.
  [[nodiscard]] TimePoint get_contact_time() const { return std::max(answer_time_, change_time_); }

 private:
  struct PendingRequest {
    TimePoint deadline;
    wire::PlacementResponse refusal;
    Respond respond;
  };

  void on_connected(Connection& connection) override;
  void on_message(Connection& connection, const Message& message) override;
  void on_closed(Connection& connection, const std::string& reason) override;
  void expire_requests();
  void send_ping();
  void open_spare_connections();
  void disconnect();

  Runtime& runtime_;
  std::function<std::optional<std::string>()> get_leader_address_;
  std::string address_;
  std::unique_ptr<Connection> connection_;
  // Idle ones to the other controllers, by address; null until the next attempt. In a storm, a handshake with
  // the next leader would wait behind those of its clients.
  std::map<std::string, std::unique_ptr<Connection>> spare_connections_;
  // At most the leader's clock minus this controller's. Empty until the leader has answered.
  std::optional<Duration> clock_offset_;
  absl::btree_map<std::uint32_t, PendingRequest> requests_;
  TimePoint answer_time_ = TimePoint::min();
  TimePoint change_time_ = runtime_.now();
  std::uint32_t last_forward_id_ = 0;
  PeriodicTimer timer_;
};

}  // namespace privacy_relay::controller
