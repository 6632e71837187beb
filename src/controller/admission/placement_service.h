#pragma once

#include <functional>
#include <memory>
#include <string>

#include "controller/admission/leader.h"
#include "controller/admission/stream_end_backup.h"
#include "controller/admission/stream_end_log.h"
#include "protocol/authorizer.h"
#include "registry/registry.h"

namespace privacy_relay {

// Validates and authorizes the clients' placement requests, and passes them to the leader.
class PlacementService {
 public:
  // It does nothing once the client has disconnected.
  using Respond = std::function<void(const wire::PlacementResponse&)>;

  // `leader` is null while this controller does not lead.
  PlacementService(const Runtime& runtime, const std::unique_ptr<Leader>& leader, Registry& registry,
                   StreamEndLog& ends, StreamEndBackup& backup, const Authorizer& authorizer,
                   std::string ticket_key, Metrics metrics);

  void handle_request(const wire::AdmitRequest& request, Respond respond);
  void handle_request(const wire::ResumeRequest& request, Respond respond);
  void handle_request(const wire::LocateRequest& request, Respond respond);
  // Takes an end of any age, from a relay, another controller or the store.
  void record_end(const wire::StreamEnd& end);
  // Takes the report of a stream that has just ended, and also adds it to the backup.
  void record_new_end(const wire::StreamEnd& end);

 private:
  void resume_stream(const wire::TicketContent& ticket, const Leader::Reply& reply);
  [[nodiscard]] Leader::Reply create_reply(const char* request_name, std::uint64_t request_id,
                                           bool includes_ticket, Respond respond);
  [[nodiscard]] std::optional<wire::Error> find_access_error(const std::string& token, Action action,
                                                             std::uint64_t creator_id) const;

  const Runtime& runtime_;
  const std::unique_ptr<Leader>& leader_;
  Registry& registry_;
  StreamEndLog& ends_;
  StreamEndBackup& backup_;
  const Authorizer& authorizer_;
  std::string ticket_key_;
  Metrics metrics_;
  std::size_t pending_face_count_ = 0;
};

}  // namespace privacy_relay
