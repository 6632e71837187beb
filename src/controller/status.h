// Read-only views of a controller's state, for the HTTP API and for tests.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "foundation/base/metrics.h"
#include "foundation/base/types.h"
#include "protocol/admission.pb.h"
#include "protocol/health.pb.h"

namespace privacy_relay::controller {

// Pool capacity and load are in dispatches per second. Only the leader knows streams and admitted load.
struct ControllerStatus {
  bool is_leader = false;
  bool is_admitting = false;
  std::uint64_t term = 0;
  std::string store_error;  // Empty if the store answered this controller's last periodic request.
  std::size_t healthy_worker_count = 0;
  std::size_t quarantined_worker_count = 0;
  std::size_t worker_count = 0;
  std::size_t ready_relay_count = 0;
  std::size_t relay_count = 0;
  bool are_relays_silent = false;  // Some are connected, and none has reported recently.
  std::size_t stream_count = 0;
  std::size_t shed_stream_count = 0;
  double capacity = 0;
  double admission_limit = 0;
  double admitted_load = 0;
  // On the leader: how many more streams of the mean admitted rates fit, and what limits that: "workers",
  // "relay_frames", "relay_bytes", "relay_connections", "relay_count", "store" or "election".
  std::size_t room_stream_count = 0;
  std::string binding_limit;

  // For the views. ready_relay_count outlasts a silence of all relays, because the controller may be paused.
  [[nodiscard]] std::size_t count_reporting_ready_relays() const {
    return are_relays_silent ? 0 : ready_relay_count;
  }
};

struct WorkerSummary {
  wire::WorkerHello hello;
  wire::WorkerState state = wire::WORKER_PROBATION;
  std::uint32_t quarantine_count = 0;  // Since this controller started, for all processes with this name.
  std::string quarantine_cause;        // Of the most recent quarantine.
  double capacity = 0;
};

struct RelaySummary {
  wire::RelayEndpoint endpoint;
  wire::RelayLoad load;
  bool is_ready = false;
  bool is_draining = false;
  std::size_t primary_stream_count = 0;
  std::size_t standby_stream_count = 0;
  std::string ejection_reason;  // Only on the leader, while the relay is ejected.
  std::string http_address;
};

// Gets the role and the name of a relay or worker that has drained after SIGTERM and disconnected.
using DepartureObserver = std::function<void(const std::string& role, const std::string& name)>;

struct StreamSummary {
  wire::Assignment assignment;
  bool is_active = false;
  bool is_shed = false;
  bool has_live_relay = false;  // Its primary has reported recently.
};

void export_status_gauges(const ControllerStatus& status, const Metrics& metrics);

}  // namespace privacy_relay::controller
