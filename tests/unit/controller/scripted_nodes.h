// Relays and workers that speak only the control protocol, so that a test decides what they report.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/admission.pb.h"
#include "protocol/controller_links.h"
#include "protocol/health.pb.h"
#include "relay/stream/placement_reporter.h"
#include "support/simulated_runtime.h"

namespace privacy_relay::controller {

class ScriptedWorker {
 public:
  static constexpr std::uint32_t kSlotCount = 8;

  ScriptedWorker(SimulatedRuntime& host, const std::vector<std::string>& controllers);

  void announce_drain() {
    heartbeat_.set_is_draining(true);
    send_heartbeat();
  }

  SimulatedRuntime& runtime;
  const std::uint64_t incarnation;
  wire::WorkerState observed_state = wire::WORKER_HEALTHY;  // What the relays report.
  Duration service_time = 10ms;
  std::uint64_t frames_per_heartbeat = 50;

 private:
  void send_heartbeat();

  ControllerLinks links_;
  wire::WorkerHeartbeat heartbeat_;
  PeriodicTimer heartbeat_timer_;
};

class ScriptedRelay : private ControllerLinks::Observer {
 public:
  // Adds the observations of the relay's subset.
  using ReportFunction = std::function<void(wire::HealthReport&)>;

  ScriptedRelay(SimulatedRuntime& host, const std::vector<std::string>& controllers,
                const std::string& domain, double max_frames_per_second, ReportFunction fill_report,
                const std::string& zone = "", const std::string& worker_pool = "");

  // Reports that a publisher has opened the stream here, or has ended it with one frame.
  void set_stream_state(std::uint64_t stream_id, wire::StreamState state, std::uint32_t epoch);
  // Reports the end of a stream to every controller.
  void send_end(const wire::Placement& placement, std::uint64_t end_sequence);

  SimulatedRuntime& runtime;
  std::function<void(wire::PoolReport&)> fill_pool_report = [](wire::PoolReport&) {};
  bool is_ready = true;
  bool is_readiness_unstable = false;
  double frames_per_second_limit = 0;
  bool is_saturated = false;
  bool lacks_faces = false;  // Of the streams that are assigned from now on.
  bool confirms_releases = true;
  double loop_utilization = 0;
  wire::CanaryDelay canary_delay;
  wire::RelayLoad initial_load;  // Has the fields of each report that no other member sets.

  std::map<std::uint64_t, wire::StreamStatus> streams;
  std::map<std::uint64_t, wire::ReleaseReason> releases;
  std::set<std::uint64_t> handed_over_streams;
  std::set<std::uint64_t> stored_ends;
  wire::LeaderAnnouncement announcement;  // The last one that it has accepted.

 private:
  void on_link_message(std::size_t controller_index, const Message& message) override;
  void on_link_down(std::size_t controller_index) override;
  [[nodiscard]] bool accept_term(std::size_t controller_index, std::uint64_t term);
  void send_report();

  ControllerLinks links_;
  relay::PlacementReporter placements_{links_};
  ReportFunction fill_report_;
  std::uint64_t term_ = 0;
  std::optional<std::size_t> leader_index_;
  PeriodicTimer report_timer_;
};

}  // namespace privacy_relay::controller
