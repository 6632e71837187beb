#pragma once

#include <list>

#include "controller/api/backend/stream_monitor.h"
#include "controller/streams/stream_records.h"
#include "foundation/http/http_server.h"
#include "foundation/security/authorizer.h"

namespace privacy_relay::controller {

// Serves /v1/creators/{creator}/streams from the stream record, so it needs no leader. All arguments must
// outlive it.
class StreamRoutes {
 public:
  // A termination waits for up to `lease` plus a margin for the relays' confirmation.
  StreamRoutes(Runtime& runtime, HttpServer& server, const Authorizer& authorizer, StreamRecords& records,
               const StreamMonitor& monitor, Duration lease);

 private:
  // It is committed, and a relay may still emit the stream.
  struct Termination {
    CreatorId creator{};
    HttpResponse response;
    HttpReply reply;
    TimePoint deadline;
  };

  void handle_list(const HttpRequest& request, const HttpReply& reply);
  void handle_termination(const HttpRequest& request, const HttpReply& reply);
  void check_terminations();

  Runtime& runtime_;
  const Authorizer& authorizer_;
  StreamRecords& records_;
  const StreamMonitor& monitor_;
  Duration confirmation_timeout_;
  std::list<Termination> terminations_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace privacy_relay::controller
