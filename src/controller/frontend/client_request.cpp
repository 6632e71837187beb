#include "controller/frontend/client_request.h"

#include <absl/strings/ascii.h>

#include "protocol/codec.h"

namespace privacy_relay::controller {
namespace {

// In the order of the alternatives of ClientRequest::message.
constexpr std::array kRequestTypes = {MessageType::kAdmitRequest, MessageType::kResumeRequest,
                                      MessageType::kLocateRequest};
constexpr std::array kRequestNames = {"admit", "resume", "locate"};

std::size_t get_request_index(MessageType type) {
  return std::ranges::find(kRequestTypes, type) - kRequestTypes.begin();
}

template <typename Request>
std::optional<ClientRequest> parse_request(const Message& message) {
  std::optional<Request> request = parse_proto<Request>(message);
  return request ? std::optional(ClientRequest{std::move(*request), message.arrival_time}) : std::nullopt;
}

}  // namespace

MessageType ClientRequest::get_type() const {
  return kRequestTypes.at(message.index());
}

const google::protobuf::MessageLite& ClientRequest::get_proto() const {
  return std::visit([](const auto& proto) -> const google::protobuf::MessageLite& { return proto; }, message);
}

std::uint64_t ClientRequest::get_request_id() const {
  return std::visit([](const auto& proto) { return proto.request_id(); }, message);
}

CreatorId ClientRequest::get_creator() const {
  return CreatorId{get_type() == MessageType::kResumeRequest
                       ? ticket.creator_id()
                       : std::visit([](const auto& proto) { return proto.creator_id(); }, message)};
}

bool ClientRequest::accepts_pending() const {
  const auto* admission = std::get_if<wire::AdmitRequest>(&message);
  const auto* resume = std::get_if<wire::ResumeRequest>(&message);
  return (admission != nullptr && admission->accepts_pending()) ||
         (resume != nullptr && resume->accepts_pending());
}

std::optional<ClientRequest> parse_client_request(const Message& message) {
  switch (message.type) {
    case MessageType::kAdmitRequest:
      return parse_request<wire::AdmitRequest>(message);
    case MessageType::kResumeRequest:
      return parse_request<wire::ResumeRequest>(message);
    case MessageType::kLocateRequest:
      return parse_request<wire::LocateRequest>(message);
    default:
      return std::nullopt;
  }
}

RequestCounters::RequestCounters(Metrics metrics) : metrics_(std::move(metrics)) {
  for (const MessageType type : kRequestTypes) {
    grant_counters_.at(get_request_index(type)) = &get_counter(type, "granted");
    not_leader_counters_.at(get_request_index(type)) = &get_counter(type, "not_leader");
    // Prometheus cannot see the first increment of a series that did not exist before it.
    for (const char* outcome : {"unavailable", "no_capacity", "unknown_stream", "abandoned"}) {
      std::ignore = get_counter(type, outcome);
    }
  }
}

void RequestCounters::count_response(MessageType type, const wire::PlacementResponse& response) {
  const wire::ErrorCode code = response.error().code();
  if (!response.has_error() || code == wire::NOT_LEADER) {
    (response.has_error() ? not_leader_counters_ : grant_counters_).at(get_request_index(type))->Increment();
  } else {
    get_counter(type, absl::AsciiStrToLower(wire::ErrorCode_Name(code))).Increment();
  }
}

void RequestCounters::count_abandoned_request(MessageType type) {
  get_counter(type, "abandoned").Increment();
}

prometheus::Counter& RequestCounters::get_counter(MessageType type, const std::string& outcome) const {
  return metrics_.add_counter("placement_requests_total", "Admit, resume and locate requests.",
                              {{"request", kRequestNames.at(get_request_index(type))}, {"outcome", outcome}});
}

}  // namespace privacy_relay::controller
