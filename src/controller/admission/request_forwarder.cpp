#include "controller/admission/request_forwarder.h"

#include <utility>

#include "protocol/codec.h"

namespace privacy_relay {
namespace {

// After this long the client has tried another controller. A late AdmitRequest could then replace a newer
// stream of the creator, so none is forwarded or retransmitted beyond it.
constexpr Duration kMaxRequestAge = 500ms;
// Outlasts the leader's pacing of grants.
constexpr Duration kResponseTimeout = 3s;
constexpr Duration kMaintenancePeriod = 250ms;
constexpr std::size_t kMaxPendingCount = 10'000;
constexpr std::size_t kMaxQueuedBytes = std::size_t{1} << 20U;

}  // namespace

RequestForwarder::RequestForwarder(Runtime& runtime,
                                   std::function<std::optional<std::string>()> get_leader_address)
    : runtime_(runtime),
      get_leader_address_(std::move(get_leader_address)),
      timer_(runtime, kMaintenancePeriod, [this] {
        expire_requests();
        follow_leader();
      }) {}

void RequestForwarder::forward_request(const Message& request, const wire::PlacementResponse& refusal,
                                       Respond respond) {
  const TimePoint now = runtime_.now();
  if (!is_connected_ || now - request.arrival_time > kMaxRequestAge || requests_.size() >= kMaxPendingCount ||
      connection_->get_queued_bytes() > kMaxQueuedBytes) {
    respond(refusal);
    return;
  }
  requests_[++last_forward_id_] = {now + kResponseTimeout, refusal, std::move(respond)};
  send_header(*connection_, MessageType::kForwardedRequest, ForwardHeader{last_forward_id_, request.type},
              request.body);
  connection_->set_delivery_deadline(now + kMaxRequestAge);
}

void RequestForwarder::on_connected(Connection& connection) {
  is_connected_ = true;
  connection.limit_retransmission(kResponseTimeout);
}

void RequestForwarder::on_message(Connection& /*connection*/, const Message& message) {
  const auto header = parse_header<ForwardHeader>(message);
  const auto response =
      header && message.type == MessageType::kForwardedResponse
          ? parse_proto<wire::PlacementResponse>({header->type, message.body.slice(sizeof(*header))})
          : std::nullopt;
  if (!header || !response) {
    disconnect();
  } else if (const auto entry = requests_.extract(header->forward_id)) {
    entry.mapped().respond(*response);
  }
}

void RequestForwarder::on_closed(Connection& /*connection*/, const std::string& /*reason*/) {
  disconnect();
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
  }
  if (!connection_ && !address_.empty()) {
    connection_ = runtime_.connect(address_, Role::kController, *this);
  }
}

void RequestForwarder::disconnect() {
  connection_.reset();
  is_connected_ = false;
  for (const auto& [forward_id, request] : std::exchange(requests_, {})) {
    request.respond(request.refusal);
  }
}

}  // namespace privacy_relay
