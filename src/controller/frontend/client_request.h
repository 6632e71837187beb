#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <variant>

#include "controller/records.pb.h"
#include "foundation/base/metrics.h"
#include "protocol/admission.pb.h"
#include "protocol/runtime.h"

namespace privacy_relay::controller {

// What has authorized a request. The values are part of ForwardHeader.
enum class Credential : std::uint8_t { kNone, kToken, kStreamToken };

// What the thread of a client's connection shares with the thread that decides.
struct ClientState {
  std::atomic<bool> is_closed = false;
  std::atomic<std::size_t> queued_count = 0;  // Its requests that have not left the AdmissionQueue yet.
};

// A placement request. It holds no Buffer, so it can change threads.
struct ClientRequest {
  using Respond = std::function<void(const wire::PlacementResponse&)>;

  std::variant<wire::AdmitRequest, wire::ResumeRequest, wire::LocateRequest> message;
  TimePoint arrival_time;  // At the first controller.
  Credential credential = Credential::kNone;
  wire::TicketContent ticket;           // Of an authorized ResumeRequest.
  std::shared_ptr<ClientState> client;  // Null if a follower has forwarded the request.
  Respond respond;                      // It does nothing once the client has disconnected.

  [[nodiscard]] MessageType get_type() const;
  [[nodiscard]] const google::protobuf::MessageLite& get_proto() const;
  [[nodiscard]] std::uint64_t get_request_id() const;
  // Requires that it is authorized.
  [[nodiscard]] CreatorId get_creator() const;
  [[nodiscard]] bool accepts_pending() const;
};

// Returns nullopt if the type is unexpected or the body is invalid.
[[nodiscard]] std::optional<ClientRequest> parse_client_request(const Message& message);

// The series of placement_requests_total. Thread-safe.
class RequestCounters {
 public:
  explicit RequestCounters(Metrics metrics);

  void count_response(MessageType type, const wire::PlacementResponse& response);
  // For a request that is dropped because its client has disconnected.
  void count_abandoned_request(MessageType type);

 private:
  [[nodiscard]] prometheus::Counter& get_counter(MessageType type, const std::string& outcome) const;

  Metrics metrics_;
  // By request type. Finding a series takes microseconds, and these two count nearly every request.
  std::array<prometheus::Counter*, 3> grant_counters_{};
  std::array<prometheus::Counter*, 3> not_leader_counters_{};
};

}  // namespace privacy_relay::controller
