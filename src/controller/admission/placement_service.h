#pragma once

#include <functional>
#include <memory>
#include <string>

#include "controller/admission/stream_locator.h"
#include "controller/registry/registry.h"
#include "controller/streams/end_writer.h"
#include "foundation/base/frame_format.h"
#include "foundation/security/authorizer.h"

namespace privacy_relay::controller {

// Validates and authorizes the clients' placement requests, and passes them to the leader.
class PlacementService {
 public:
  // It does nothing once the client has disconnected.
  using Respond = std::function<void(const wire::PlacementResponse&)>;

  // `leader` is null while this controller does not lead.
  PlacementService(const Runtime& runtime, const Election& election, const std::unique_ptr<Leader>& leader,
                   registry::Registry& registry, StreamRecords& records, EndWriter& ends,
                   StreamLocator& locator, const Authorizer& authorizer, FrameFormat format,
                   std::string ticket_key, Metrics metrics);

  // These return false if no token's quota has paid for the request.
  [[nodiscard]] bool handle_request(const wire::AdmitRequest& request, TimePoint arrival_time,
                                    Respond respond);
  [[nodiscard]] bool handle_request(const wire::ResumeRequest& request, TimePoint arrival_time,
                                    Respond respond);
  [[nodiscard]] bool handle_request(const wire::LocateRequest& request, TimePoint arrival_time,
                                    Respond respond);

 private:
  // What a request offers for one action on one creator.
  struct Credentials {
    Action action{};
    CreatorId creator{};
    std::string_view token;
    StreamId stream{};
    std::string_view stream_token;
  };

  void admit_stream(const wire::AdmitRequest& request, const Leader::Reply& reply);
  void resume_stream(const wire::TicketContent& ticket, const wire::ResumeRequest& request,
                     Leader::Credential credential, const Leader::Reply& reply);
  void readmit_stream(const wire::TicketContent& ticket, Leader::Credential credential,
                      const wire::StreamRecord& record, const Leader::Reply& reply);
  void end_stream(const wire::TicketContent& ticket, const wire::ResumeRequest& request,
                  const Leader::Reply& reply);
  // Wraps `respond`, to set the request_id and count the outcome.
  [[nodiscard]] std::function<void(wire::PlacementResponse)> count_response(const char* request_name,
                                                                            std::uint64_t request_id,
                                                                            Respond respond);
  [[nodiscard]] Leader::Reply create_reply(const char* request_name, std::uint64_t request_id,
                                           bool includes_ticket, Respond respond);
  // Charges the token's quota. Returns nullopt after it has sent a refusal.
  [[nodiscard]] std::optional<Leader::Credential> authorize_request(const Credentials& credentials,
                                                                    const Leader::Reply& reply);

  const Runtime& runtime_;
  const Election& election_;
  const std::unique_ptr<Leader>& leader_;
  registry::Registry& registry_;
  StreamRecords& records_;
  EndWriter& ends_;
  StreamLocator& locator_;
  const Authorizer& authorizer_;
  FrameFormat format_;
  std::string ticket_key_;
  Metrics metrics_;
  RequestQuotas quotas_;
  std::size_t pending_face_count_ = 0;
};

}  // namespace privacy_relay::controller
