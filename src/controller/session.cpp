#include "controller/session.h"

#include <spdlog/spdlog.h>

namespace privacy_relay::controller {
namespace {

constexpr std::size_t kMaxNodeQueuedBytes = std::size_t{32} << 20U;
constexpr std::size_t kMaxWorkerQueuedBytes = std::size_t{4} << 20U;
constexpr std::size_t kMaxNameBytes = 255;
// A hello is copied into directory entries or placements, with its unknown fields.
constexpr std::size_t kMaxHelloBytes = 2048;
constexpr Duration kLateLeaseRequestAge = 100ms;

bool is_valid_name(const std::string& name) {
  return !name.empty() && name.size() <= kMaxNameBytes;
}

}  // namespace

Session::Session(const SessionContext& context, std::uint64_t id, std::unique_ptr<Connection> connection)
    : context_(context), id_(id), connection_(std::move(connection)) {
  connection_->set_handler(*this);
}

void Session::send(MessageType type, const Buffer& body) {
  if (!close_timer_ &&
      !close_if_overflowing(relay_ != nullptr ? kMaxNodeQueuedBytes : kMaxWorkerQueuedBytes)) {
    connection_->send(type, {}, body);
  }
}

bool Session::close_if_overflowing(std::size_t max_queued_bytes) {
  if (connection_->get_queued_bytes() <= max_queued_bytes) {
    return false;
  }
  context_.send_overflow_counter.Increment();
  close("the peer has stopped reading");
  return true;
}

void Session::close(const std::string& reason) {
  if (!close_timer_) {
    close_timer_ = context_.runtime.create_timer([this, reason] { on_closed(*connection_, reason); });
    close_timer_->arm_at(context_.runtime.now());
  }
}

void Session::on_message(Connection& connection, const Message& message) {
  if (close_timer_) {
    return;
  }
  if (message.type == MessageType::kError) {
    context_.rejected_message_counter.Increment();
    return;
  }
  // A controller's status page subscribes to streams like a client.
  if (!std::exchange(has_received_message_, true) && connection.get_peer_role() == Role::kController &&
      get_message_group(message.type) == MessageGroup::kAdmission &&
      message.type != MessageType::kForwardedRequest) {
    context_.frontend.add_connection(std::move(connection_), message);
    context_.destroy_session(*this);
    return;
  }
  // Registry messages and forwarded requests are answered without send().
  if (close_if_overflowing(kMaxNodeQueuedBytes)) {
    return;
  }
  if (message.type == MessageType::kLeaseRequest &&
      context_.runtime.now() - message.arrival_time > kLateLeaseRequestAge) {
    context_.late_lease_request_counter.Increment();
  }
  if (get_message_group(message.type) == MessageGroup::kRegistry) {
    if (!context_.registry.on_message(connection, message)) {
      close("malformed or unauthorized registry message");
    } else if (message.type == MessageType::kRelayLeave && relay_ != nullptr) {
      context_.health.handle_leave(*relay_);
    }
    return;
  }
  const Role role = connection.get_peer_role();
  const bool is_valid = role == Role::kRelay    ? handle_relay_message(message)
                        : role == Role::kWorker ? handle_worker_message(message)
                                                : handle_forwarded_request(message);
  if (!is_valid) {
    context_.rejected_message_counter.Increment();
    send_malformed_error(connection, message);
    close("malformed or unexpected message");
  }
}

void Session::on_closed(Connection& connection, const std::string& reason) {
  if (relay_ != nullptr) {
    spdlog::info("relay {} disconnected: {}", relay_->hello.endpoint().node_name(), reason);
  } else if (worker_ != nullptr) {
    spdlog::debug("worker {} disconnected: {}", worker_->hello.name(), reason);
  }
  unregister_node();
  context_.registry.on_closed(connection);
  context_.destroy_session(*this);
}

bool Session::handle_relay_message(const Message& message) {
  if (relay_ == nullptr) {
    const auto hello = parse_proto<wire::RelayHello>(message);
    return message.type == MessageType::kRelayHello && message.body.size() <= kMaxHelloBytes && hello &&
           register_relay(*hello);
  }
  switch (message.type) {
    case MessageType::kHealthReport:
      return handle_proto<wire::HealthReport>(message, [&](const auto& report) {
        context_.health.handle_report(*relay_, report, message.arrival_time);
      });
    case MessageType::kRelayLoad:
      return handle_proto<wire::RelayLoad>(message, [this](const auto& load) {
        context_.health.handle_load(*relay_, load);
        if (context_.on_stream_reports && !load.stream_reports().empty()) {
          context_.on_stream_reports(relay_->hello.endpoint().address(), load.stream_reports());
        }
        if (context_.leader) {
          context_.leader->handle_load(*relay_);
        }
      });
    case MessageType::kPlacementReport:
      return handle_proto<wire::PlacementReport>(
          message, [this](const auto& report) { context_.placements.apply_report(*relay_, report); });
    case MessageType::kReleaseConfirmation:
      return handle_proto<wire::ReleaseConfirmation>(message, [this](const auto& confirmation) {
        if (context_.leader) {
          context_.leader->handle_release_confirmation(*relay_, confirmation);
        }
      });
    case MessageType::kStreamEnds:
      return handle_proto<wire::StreamEnds>(message, [this](const auto& ends) { record_ends(ends); });
    case MessageType::kRelayInventory:
      return handle_proto<wire::RelayInventory>(message, [this](const auto& inventory) {
        context_.election.observe_term(inventory.term());
        if (context_.leader) {
          context_.leader->handle_inventory(*relay_, inventory);
        }
      });
    case MessageType::kStreamStatus:
      return handle_proto<wire::StreamStatus>(message, [this](const auto& status) {
        if (context_.leader) {
          context_.leader->handle_status(*relay_, status);
        }
      });
    default:
      return false;
  }
}

bool Session::handle_worker_message(const Message& message) {
  if (worker_ == nullptr) {
    const auto hello = parse_proto<wire::WorkerHello>(message);
    return message.type == MessageType::kWorkerHello && message.body.size() <= kMaxHelloBytes && hello &&
           register_worker(*hello);
  }
  return message.type == MessageType::kWorkerHeartbeat &&
         handle_proto<wire::WorkerHeartbeat>(message, [this](const auto& heartbeat) {
           context_.health.handle_heartbeat(*worker_, heartbeat);
         });
}

void Session::record_ends(const wire::StreamEnds& ends) {
  for (const wire::StreamEnd& end : ends.ends()) {
    context_.stream_ends.add_end(end, [weak_session = weak_from_this()](const wire::StreamEnd& stored_end) {
      if (const std::shared_ptr<Session> session = weak_session.lock()) {
        session->send_proto(MessageType::kStreamEnd, stored_end);
      }
    });
  }
}

bool Session::handle_forwarded_request(const Message& message) {
  const auto header = parse_header<ForwardHeader>(message);
  if (message.type != MessageType::kForwardedRequest || !header ||
      header->credential > Credential::kStreamToken) {
    return false;
  }
  context_.election.observe_follower();
  const auto respond = [weak_session = weak_from_this(),
                        id = header->forward_id](const wire::PlacementResponse& response) {
    if (const std::shared_ptr<Session> session = weak_session.lock()) {
      send_header(*session->connection_, MessageType::kForwardedResponse,
                  ForwardHeader{.forward_id = id, .leader_time = session->context_.runtime.now()},
                  serialize_proto(response));
    }
  };
  // A lookup reserves nothing, and may have been watched on the follower for long.
  if (header->type == MessageType::kPing ||
      (header->type != MessageType::kLocateRequest &&
       header->leader_time < context_.runtime.now() - kMaxForwardedAge)) {
    respond({});
    return true;
  }
  std::optional<ClientRequest> request =
      parse_client_request({header->type, message.body.slice(sizeof(ForwardHeader)),
                            header->leader_time - header->queue_ticks * kQueueTick});
  if (!request) {
    return false;
  }
  request->credential = header->credential;
  request->respond = respond;
  if (const auto refusal = context_.authorizer.authorize_request(*request, context_.runtime.now())) {
    respond(*refusal);
  } else {
    context_.queue.add_request(std::move(*request));
  }
  return true;
}

bool Session::register_relay(const wire::RelayHello& hello) {
  const bool has_capacity = hello.max_frames_per_second() > 0 && hello.max_bytes_per_second() > 0;
  if (!is_valid_name(hello.endpoint().address()) || !is_valid_name(hello.endpoint().node_name()) ||
      !has_capacity) {
    return false;
  }
  if (const RelayMember* previous = context_.health.get_membership().find_relay(hello.endpoint().address())) {
    evict_peer(*previous->peer);
  }
  relay_ = &context_.health.add_relay(*this, hello);
  send(MessageType::kPlacementReportRequest, {});
  if (context_.leader) {
    context_.leader->add_relay(*relay_);
  }
  return true;
}

bool Session::register_worker(const wire::WorkerHello& hello) {
  if (!is_valid_name(hello.name()) || !is_valid_name(hello.address()) || hello.slot_count() == 0) {
    return false;
  }
  if (const WorkerMember* previous = context_.health.find_worker_by_name(hello.name())) {
    if (previous->hello.address() != hello.address() && !context_.health.is_silent(*previous)) {
      const std::string description = fmt::format("the worker name {} of {} is in use by the worker at {}",
                                                  hello.name(), hello.address(), previous->hello.address());
      spdlog::warn("{}", description);
      send_error(*connection_, wire::UNAVAILABLE, description);
      close(description);
      return true;
    }
    evict_peer(*previous->peer);
  }
  if (context_.health.get_membership().workers.contains(hello.incarnation())) {
    return false;
  }
  worker_ = &context_.health.add_worker(*this, hello);
  return true;
}

void Session::unregister_node() {
  if (const RelayMember* relay = std::exchange(relay_, nullptr)) {
    if (context_.leader) {
      context_.leader->remove_relay(*relay);
    }
    context_.placements.remove_relay(*relay);
    context_.health.remove_relay(*relay);
  }
  if (const WorkerMember* worker = std::exchange(worker_, nullptr)) {
    context_.health.remove_worker(*worker);
  }
}

void Session::evict_peer(Peer& peer) {
  auto& session = dynamic_cast<Session&>(peer);
  session.unregister_node();
  session.close("replaced by a newer connection");
}

}  // namespace privacy_relay::controller
