#pragma once

#include <functional>
#include <memory>
#include <string>

#include "controller/admission/stream_locator.h"
#include "controller/registry/registry.h"
#include "controller/streams/end_writer.h"
#include "foundation/base/frame_format.h"

namespace privacy_relay::controller {

// Validates the clients' authorized placement requests, and passes them to the leader.
class PlacementService {
 public:
  using Respond = ClientRequest::Respond;

  // `leader` is null while this controller does not lead.
  PlacementService(const Election& election, const std::unique_ptr<Leader>& leader,
                   registry::Registry& registry, StreamRecords& records, EndWriter& ends,
                   StreamLocator& locator, RequestCounters& counters, FrameFormat format,
                   std::string ticket_key);

  // `respond` runs once, possibly inside this call.
  void handle_request(const ClientRequest& request, Respond respond);

  std::function<void(CreatorId, const wire::Error&)> on_refusal;  // See ControllerOptions.

 private:
  // A request whose creator's face and stream record are being loaded.
  struct Admission {
    wire::AdmitRequest request;
    Leader::Reply reply;
    int pending_load_count = 2;
    bool has_face = false;
  };

  void admit_stream(const wire::AdmitRequest& request, const Leader::Reply& reply);
  void continue_admission(const std::shared_ptr<Admission>& admission);
  void resume_stream(const wire::TicketContent& ticket, const wire::ResumeRequest& request,
                     Credential credential, const Leader::Reply& reply);
  void readmit_stream(const wire::TicketContent& ticket, Credential credential,
                      const wire::StreamRecord& record, const Leader::Reply& reply);
  void end_stream(const wire::TicketContent& ticket, const wire::ResumeRequest& request,
                  const Leader::Reply& reply);
  [[nodiscard]] Leader::Reply create_reply(bool includes_ticket,
                                           std::function<void(wire::PlacementResponse)> send_response);

  const Election& election_;
  const std::unique_ptr<Leader>& leader_;
  registry::Registry& registry_;
  StreamRecords& records_;
  EndWriter& ends_;
  StreamLocator& locator_;
  RequestCounters& counters_;
  FrameFormat format_;
  std::string ticket_key_;
};

}  // namespace privacy_relay::controller
