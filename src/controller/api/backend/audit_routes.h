#pragma once

#include <deque>

#include "foundation/config/config.h"
#include "foundation/http/http_server.h"
#include "foundation/process/job_threads.h"
#include "foundation/security/authorizer.h"

namespace privacy_relay::controller {

// Serves /v1/creators/{creator}/audit. One thread asks the relays and checks their evidence, for one query at
// a time. All arguments must outlive it.
class AuditRoutes {
 public:
  AuditRoutes(EventLoop& loop, HttpServer& server, const Authorizer& authorizer, const Config& config);

 private:
  void handle_query(const HttpRequest& request, const HttpReply& reply);

  EventLoop& loop_;
  const Authorizer& authorizer_;
  const Config& config_;
  // In the order of the queries. Only the loop's thread uses it.
  std::deque<HttpReply> replies_;
  JobThreads thread_;
};

}  // namespace privacy_relay::controller
