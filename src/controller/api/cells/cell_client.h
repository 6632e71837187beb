#pragma once

#include <nlohmann/json.hpp>

#include "client/api/failover_http_client.h"
#include "controller/frontend/cell_router.h"
#include "foundation/http/http_server.h"

namespace privacy_relay::controller {

// One cell's answer to a GET.
struct CellView {
  CellId cell{};
  nlohmann::ordered_json body;
  std::string error;  // Not empty if the cell has not answered with 200.
};

// Passes HTTP requests to the controllers of other cells, with their clients' tokens.
class CellClient {
 public:
  CellClient(EventLoop& loop, const CellRouter& router, std::size_t controller_index, const Metrics& metrics);

  // Makes one attempt, because only the client knows whether a write may be repeated.
  void forward_request(CellId cell, const HttpRequest& request, const HttpReply& reply);
  // Sends the GET `request` to every cell, and through `dispatch` to this one. `on_views` runs once, and
  // `reply` only if that finds a body invalid.
  void fetch_views(const HttpRequest& request, const HttpReply& reply,
                   const HttpServer::DeferredHandler& dispatch,
                   std::function<void(const std::vector<CellView>&)> on_views);

 private:
  struct Cell {
    std::size_t controller_offset = 0;  // From this controller's index, so that each uses another one.
    std::optional<TimePoint> unanswered_since;
    std::size_t face_request_count = 0;  // These have their own limit, so they cannot block force-black.
    std::size_t other_request_count = 0;
  };

  void fetch_view(const CellAddresses& cell, HttpRequest request, std::function<void(HttpResult)> on_result);

  EventLoop& loop_;
  const CellRouter& router_;
  std::size_t controller_index_;
  prometheus::Counter& forward_counter_;
  std::map<CellId, Cell> cells_;
  HttpClient client_;
  // By their addresses, so that a reload of the configuration cancels no call.
  std::map<std::vector<std::string>, FailoverHttpClient> view_clients_;
};

}  // namespace privacy_relay::controller
