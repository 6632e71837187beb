#pragma once

#include <functional>
#include <memory>
#include <string>

#include "controller/admission/admission_queue.h"
#include "controller/controller.h"
#include "controller/frontend/client_frontend.h"

namespace privacy_relay::controller {

class Session;

// The parts of a controller that its sessions use.
struct SessionContext {
  Runtime& runtime;
  HealthMonitor& health;
  Election& election;
  const std::unique_ptr<Leader>& leader;
  RequestAuthorizer& authorizer;
  AdmissionQueue& queue;
  ClientFrontend& frontend;
  EndWriter& stream_ends;
  PlacementDirectory& placements;
  registry::Registry& registry;
  std::function<void(Session&)> destroy_session;
  prometheus::Counter& rejected_message_counter;
  prometheus::Counter& send_overflow_counter;
  prometheus::Counter& late_lease_request_counter;
  decltype(ControllerOptions::on_stream_reports) on_stream_reports;  // May be null.
};

// The connection of a relay, a worker or another controller. It checks each message against the peer's role
// and routes it.
class Session : public Peer, public ConnectionHandler, public std::enable_shared_from_this<Session> {
 public:
  Session(const SessionContext& context, std::uint64_t id, std::unique_ptr<Connection> connection);

  void send(MessageType type, const Buffer& body) override;
  void close(const std::string& reason) override;

  [[nodiscard]] std::uint64_t get_id() const { return id_; }

 private:
  void on_message(Connection& connection, const Message& message) override;
  void on_closed(Connection& connection, const std::string& reason) override;

  // Each returns false if the type is unexpected or the body is invalid.
  [[nodiscard]] bool handle_relay_message(const Message& message);
  [[nodiscard]] bool handle_worker_message(const Message& message);
  [[nodiscard]] bool handle_forwarded_request(const Message& message);
  [[nodiscard]] bool register_relay(const wire::RelayHello& hello);
  [[nodiscard]] bool register_worker(const wire::WorkerHello& hello);
  [[nodiscard]] bool close_if_overflowing(std::size_t max_queued_bytes);
  void record_ends(const wire::StreamEnds& ends);
  void unregister_node();
  // Closes the session of a record that a new connection replaces, and removes the record.
  static void evict_peer(Peer& peer);

  const SessionContext& context_;
  std::uint64_t id_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<Timer> close_timer_;  // Not null once the session is closing.
  bool has_received_message_ = false;
  const RelayMember* relay_ = nullptr;
  const WorkerMember* worker_ = nullptr;
};

}  // namespace privacy_relay::controller
