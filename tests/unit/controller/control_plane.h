// Three real controllers with scripted relays and workers on a simulated network.
#pragma once

#include <deque>

#include "controller/controller.h"
#include "controller/events/event_service.h"
#include "controller/overrides.h"
#include "support/memory_store.h"
#include "support/permissive_authorizer.h"
#include "support/recording_peer.h"
#include "support/simulated_network.h"
#include "unit/controller/scripted_nodes.h"

namespace privacy_relay::controller {

struct ControlPlaneOptions {
  std::size_t relay_count = 4;
  std::size_t worker_count = 10;  // Each serves 800 frames/s.
  std::size_t domain_count = 2;
  double relay_frames_per_second = 1e6;
  VerifierKind verifier = VerifierKind::kChecker;
  std::uint64_t seed = 1;
  std::size_t relays_per_zone = 0;  // Zones are named "0", "1" and so on. 0 gives no relay a zone.
  std::vector<WorkerPoolConfig> worker_pools;
  std::vector<std::string> pools_by_worker;  // With `worker_pools`.
  AdmissionConfig admission;
  EventsConfig events;
  // If set, it is the webhooks' receiver, and returns whether it accepts them.
  std::function<bool(const std::vector<events::Event>&)> receive_events;
};

class ControlPlane {
 public:
  static constexpr std::size_t kControllerCount = 3;

  // Returns once the leader admits.
  explicit ControlPlane(const ControlPlaneOptions& options = {});

  // Each also restarts a node that was killed.
  void start_controller(std::size_t index);
  void start_relay(std::size_t index);
  void start_worker(std::size_t index);
  void kill_controller(std::size_t index);

  // Returns the running controller that leads the highest term. Throws if there is none within 10 s.
  std::size_t wait_for_leader();
  [[nodiscard]] ControllerStatus get_leader_status() { return controllers[wait_for_leader()]->get_status(); }
  [[nodiscard]] std::vector<StreamSummary> list_streams();
  [[nodiscard]] ScriptedRelay& get_relay(const wire::RelayEndpoint& endpoint);
  // Evaluates `condition` every 10 ms.
  [[nodiscard]] bool wait_until(const std::function<bool()>& condition, Duration timeout);
  Overrides::Outcome set_override(std::size_t controller_index, Overrides::Entry entry, bool is_present);

  // Sends all requests at once, and returns the responses in their order of arrival.
  template <typename Request>
  std::vector<wire::PlacementResponse> send_requests(std::size_t controller_index, MessageType type,
                                                     const std::vector<Request>& requests) {
    RecordingConnection& client = client_.connect(get_addresses()[controller_index], Role::kController);
    for (const Request& request : requests) {
      send_proto(*client.connection, type, request);
    }
    std::ignore = network.run_until([&] { return client.messages.size() == requests.size(); }, 5s);
    client.connection.reset();
    return client.get_protos<wire::PlacementResponse>(MessageType::kPlacementResponse);
  }
  [[nodiscard]] wire::AdmitRequest create_admit_request(std::uint64_t creator_id,
                                                        double frames_per_second = 30);
  wire::PlacementResponse send_admit_request(const wire::AdmitRequest& request);
  wire::PlacementResponse send_resume_request(const wire::PlacementResponse& grant);
  void open_stream(const wire::Placement& placement) {
    get_relay(placement.primary()).set_stream_state(placement.stream_id(), wire::STREAM_ACTIVE, 1);
    network.run_for(10ms);
  }
  // Requests streams for `count` new creators from the leader, opens the granted ones and returns them.
  std::vector<wire::PlacementResponse> admit_streams(std::size_t count);
  [[nodiscard]] std::vector<std::string> get_addresses() const { return config_.get_controller_addresses(); }

  SimulatedNetwork network;
  MemoryStoreBackend store;
  std::optional<std::size_t> controller_without_store;  // The index of one that cannot reach the store.
  std::vector<SimulatedRuntime*> controller_hosts;

 private:
  // One relay's share of the results of the running workers.
  void fill_pool_report(const std::string& worker_pool, wire::PoolReport& report) const;
  void fill_report(std::size_t relay_index, wire::HealthReport& report) const;

  ControlPlaneOptions options_;
  Config config_;
  PermissiveAuthorizer authorizer_;
  std::vector<std::unique_ptr<store::Store>> store_clients_;
  RecordingPeer client_;
  std::uint64_t last_request_id_ = 0;
  std::uint64_t last_creator_id_ = 1000;

 public:
  std::vector<std::unique_ptr<Controller>> controllers;
  std::array<std::optional<events::EventService>, kControllerCount> event_services;
  std::vector<std::unique_ptr<ScriptedWorker>> workers;
  std::vector<std::unique_ptr<ScriptedRelay>> relays;
};

}  // namespace privacy_relay::controller
