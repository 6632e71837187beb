#pragma once

#include <string>
#include <vector>

#include "controller/api/overview/frame_rates.h"
#include "controller/api/overview/node_roster.h"
#include "controller/api/overview/stream_rows.h"
#include "controller/status.h"
#include "store/client/store_monitor.h"

namespace privacy_relay::controller::overview {

struct ControllerHealth {
  std::string http_address;
  std::string error;  // Why it has no status; empty if it answered.
  bool is_leader = false;
  std::uint64_t term = 0;
  bool is_registry_ready = false;
  std::string registry_alarm;
  std::vector<std::string> registry_waits;
  std::string store_error;
};

// What one controller knows. Only the leader's has streams and capacity.
struct ClusterView {
  std::size_t controller_index = 0;
  ControllerStatus status;
  std::vector<ControllerHealth> controllers;
  store::StoreHealth store;
  std::vector<RelaySummary> relays;
  std::vector<StreamRow> streams;  // Those that a request searched for.
  std::vector<MissingNode> missing_nodes;
  FrameRates frame_rates;
};

}  // namespace privacy_relay::controller::overview
