#pragma once

#include "controller/api/overview/controller_monitor.h"
#include "controller/controller.h"

namespace privacy_relay::controller::overview {

// Serves GET /v1/overview and DELETE /v1/missing-nodes/{role}/{name}.
class OverviewService {
 public:
  // The arguments must outlive the service, and `server` and `store` must not invoke it after its
  // destruction.
  OverviewService(EventLoop& loop, HttpServer& server, Controller& controller, store::Store& store,
                  const Config& config, std::size_t controller_index, const TokenAuthority& authority,
                  const Metrics& metrics);
  ~OverviewService();

 private:
  // Adds a route for administrators that the leader answers, whichever controller receives the request.
  // Without a reachable leader, this controller's `handler` answers.
  void add_leader_route(const std::string& method, const std::string& pattern,
                        HttpServer::DeferredHandler handler);
  void sample_nodes();
  [[nodiscard]] ClusterView get_view(const std::string& stream_search) const;

  EventLoop& loop_;
  HttpServer& server_;
  Controller& controller_;
  std::size_t controller_index_;
  const TokenAuthority& authority_;
  ControllerMonitor controller_monitor_;
  store::StoreMonitor store_monitor_;
  NodeRoster roster_;
  prometheus::Gauge& missing_node_gauge_;
  std::uint64_t membership_version_ = 0;  // Of the nodes that roster_ has.
  FrameRateMeter frame_rate_meter_;
  PeriodicTimer sample_timer_;
};

}  // namespace privacy_relay::controller::overview
