#include "controller/admission/request_forwarder.h"

#include <utility>

#include "protocol/codec.h"

namespace privacy_relay::controller {
namespace {

// Outlasts the leader's pacing of grants.
constexpr Duration kResponseTimeout = 3s;
constexpr Duration kMaintenancePeriod = 250ms;
constexpr std::size_t kMaxPendingCount = 10'000;
constexpr std::size_t kMaxQueuedBytes = std::size_t{1} << 20U;

}  // namespace

RequestForwarder::RequestForwarder(Runtime& runtime, const std::vector<std::string>& peer_addresses,
                                   std::function<std::optional<std::string>()> get_leader_address)
    : runtime_(runtime),
      get_leader_address_(std::move(get_leader_address)),
      timer_(runtime, kMaintenancePeriod, [this] {
        expire_requests();
        follow_leader();
        send_ping();
        open_spare_connections();
      }) {
  for (const std::string& address : peer_addresses) {
    spare_connections_[address] = nullptr;
  }
}

void RequestForwarder::forward_request(const ClientRequest& request, const wire::PlacementResponse& refusal,
                                       Respond respond) {
  if (!clock_offset_ || requests_.size() >= kMaxPendingCount ||
      connection_->get_queued_bytes() > kMaxQueuedBytes) {
    respond(refusal);
    return;
  }
  const Duration timeout = kResponseTimeout + (request.accepts_pending() ? kMaxPendingWait : Duration{});
  requests_[++last_forward_id_] = {runtime_.now() + timeout, refusal, std::move(respond)};
  // The AdmissionQueue keeps such a client waiting, and drops its request if it disconnects.
  const TimePoint waiting_time = request.accepts_pending() ? runtime_.now() : request.arrival_time;
  const auto queue_ticks =
      std::min<std::int64_t>((waiting_time - request.arrival_time) / kQueueTick, UINT8_MAX);
  send_header(*connection_, MessageType::kForwardedRequest,
              ForwardHeader{last_forward_id_, request.get_type(), request.credential,
                            static_cast<std::uint8_t>(queue_ticks), waiting_time + *clock_offset_},
              serialize_proto(request.get_proto()));
}

void RequestForwarder::on_connected(Connection& connection) {
  connection.limit_retransmission(kResponseTimeout);
}

void RequestForwarder::on_message(Connection& connection, const Message& message) {
  const auto header = parse_header<ForwardHeader>(message);
  const auto response =
      header && message.type == MessageType::kForwardedResponse
          ? parse_proto<wire::PlacementResponse>({header->type, message.body.slice(sizeof(*header))})
          : std::nullopt;
  if (!header || !response || &connection != connection_.get()) {
    on_closed(connection, {});
    return;
  }
  answer_time_ = message.arrival_time;
  clock_offset_ = header->leader_time - message.arrival_time;
  if (const auto entry = requests_.extract(header->forward_id)) {
    // The response to a request that was too old is empty.
    const bool is_answer = response->has_placement() || response->has_error();
    entry.mapped().respond(is_answer ? *response : entry.mapped().refusal);
  }
}

void RequestForwarder::on_closed(Connection& connection, const std::string& /*reason*/) {
  if (&connection == connection_.get()) {
    disconnect();
    return;
  }
  for (auto& [address, spare] : spare_connections_) {
    if (spare.get() == &connection) {
      spare.reset();
      return;
    }
  }
}

void RequestForwarder::expire_requests() {
  const TimePoint now = runtime_.now();
  absl::erase_if(requests_, [now](const auto& entry) {
    const PendingRequest& request = entry.second;
    if (now >= request.deadline) {
      request.respond(request.refusal);
    }
    return now >= request.deadline;
  });
}

void RequestForwarder::follow_leader() {
  const std::string address = get_leader_address_().value_or("");
  if (address != address_) {
    disconnect();
    address_ = address;
    if (const auto spare = spare_connections_.find(address); spare != spare_connections_.end()) {
      connection_ = std::move(spare->second);
    }
    change_time_ = runtime_.now();
    send_ping();
  }
}

void RequestForwarder::send_ping() {
  if (!connection_ && !address_.empty()) {
    connection_ = runtime_.connect(address_, Role::kController, *this);
  }
  if (connection_ && connection_->get_queued_bytes() <= kMaxQueuedBytes) {
    send_header(*connection_, MessageType::kForwardedRequest, ForwardHeader{.type = MessageType::kPing});
  }
}

void RequestForwarder::open_spare_connections() {
  for (auto& [address, spare] : spare_connections_) {
    if (!spare && address != address_) {
      spare = runtime_.connect(address, Role::kController, *this);
    }
  }
}

void RequestForwarder::disconnect() {
  connection_.reset();
  clock_offset_.reset();
  for (const auto& [forward_id, request] : std::exchange(requests_, {})) {
    request.respond(request.refusal);
  }
}

}  // namespace privacy_relay::controller
