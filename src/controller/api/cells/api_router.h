#pragma once

#include "controller/api/cells/cell_client.h"
#include "foundation/security/authorizer.h"

namespace privacy_relay::controller {

// Makes one controller's HTTP API that of the deployment. It forwards a request to the cell of its creator or
// node, and merges the cells' lists. See docs/design/cells.md.
class ApiRouter {
 public:
  // Every argument must outlive the router.
  ApiRouter(EventLoop& loop, HttpServer& server, const CellRouter& router, const Config& config,
            const Authorizer& authorizer, CellClient& client);
  ApiRouter(const ApiRouter&) = delete;
  ApiRouter& operator=(const ApiRouter&) = delete;
  ~ApiRouter();

 private:
  using Dispatch = HttpServer::DeferredHandler;

  void route_request(const HttpRequest& request, const HttpReply& reply, const Dispatch& dispatch);
  void send_to_cell(CellId cell, HttpRequest request, HttpReply reply, const Dispatch& dispatch);
  void split_import(const HttpRequest& request, const HttpReply& reply, const Dispatch& dispatch);
  // Each returns false, and does nothing, for a request of another kind.
  bool merge_list(const HttpRequest& request, const HttpReply& reply, const Dispatch& dispatch);
  bool route_node_change(const HttpRequest& request, const HttpReply& reply, const Dispatch& dispatch);

  EventLoop& loop_;
  HttpServer& server_;
  const CellRouter& router_;
  const Config& config_;
  const Authorizer& authorizer_;
  CellClient& client_;
};

}  // namespace privacy_relay::controller
