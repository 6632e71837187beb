#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "foundation/config/config.h"
#include "foundation/http/http_server.h"
#include "foundation/security/authorizer.h"
#include "relay/audit/audit.pb.h"

namespace privacy_relay::controller {

// Serves /v1/creators/{creator}/audit. One thread asks the relays and checks their evidence, for one query at
// a time. All arguments must outlive it.
class AuditRoutes {
 public:
  AuditRoutes(EventLoop& loop, HttpServer& server, const Authorizer& authorizer, const Config& config);

 private:
  void handle_query(const HttpRequest& request, const HttpReply& reply);
  void run_queries(const std::stop_token& stop_token);

  EventLoop& loop_;
  const Authorizer& authorizer_;
  const Config& config_;
  // In the order of the queries. Only the loop's thread uses it.
  std::shared_ptr<std::deque<HttpReply>> replies_ = std::make_shared<std::deque<HttpReply>>();
  std::mutex mutex_;
  std::condition_variable_any has_query_;
  std::deque<audit::Query> queries_;
  std::jthread thread_;
};

}  // namespace privacy_relay::controller
