// The relays and workers that are connected to this controller. Only HealthMonitor writes these records.
#pragma once

#include <map>
#include <string>

#include "controller/peer.h"
#include "protocol/admission.pb.h"
#include "protocol/health.pb.h"

namespace privacy_relay::controller {

struct RelayMember {
  Peer* peer = nullptr;
  wire::RelayHello hello;
  wire::RelayLoad load;
  wire::SubsetState subset;  // Empty while the relay is not live.
  TimePoint connection_time;
  TimePoint last_report_time;
  std::uint64_t directory_version = 0;  // Of the last directory entry that the relay has been sent.
  bool is_live = true;
  bool is_drain_requested = false;
  bool has_left = false;  // It has drained after SIGTERM.

  [[nodiscard]] const std::string& get_address() const { return hello.endpoint().address(); }
  [[nodiscard]] const std::string& get_worker_pool() const { return hello.endpoint().worker_pool(); }
  [[nodiscard]] bool can_take_streams() const { return is_live && load.is_ready() && !is_drain_requested; }
};

struct WorkerMember {
  Peer* peer = nullptr;
  wire::WorkerHello hello;
  TimePoint last_heartbeat_time;
  bool is_draining = false;  // By its own announcement.
  // WORKER_QUARANTINED or WORKER_DRAINING while an override or its own drain keeps the worker out of use.
  wire::WorkerState forced_state = wire::WORKER_UNSPECIFIED;
  bool has_open_quarantine = false;                  // It has been quarantined, and not been healthy since.
  wire::WorkerState state = wire::WORKER_PROBATION;  // The forced state, or else that at the relays.
};

// Pointers to a record stay valid until it is erased.
struct Membership {
  std::map<std::string, RelayMember> relays;      // By address.
  std::map<std::uint64_t, WorkerMember> workers;  // By incarnation.

  [[nodiscard]] const RelayMember* find_relay(const std::string& address) const {
    const auto entry = relays.find(address);
    return entry == relays.end() ? nullptr : &entry->second;
  }
};

}  // namespace privacy_relay::controller
