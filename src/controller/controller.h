// One controller: worker health, leader election, admission and the face registry behind one listener.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "controller/shards/shard_transport.h"
#include "controller/status.h"
#include "foundation/base/metrics.h"
#include "foundation/config/config.h"
#include "foundation/security/authorizer.h"
#include "protocol/registry.pb.h"
#include "protocol/runtime.h"
#include "store/client/store.h"

namespace privacy_relay::registry {
class LocalRecord;
class Registry;
}  // namespace privacy_relay::registry

namespace privacy_relay::controller {

class CellRouter;
struct ClientRequest;
class Overrides;
class RequestAuthorizer;
class ShardService;
class StreamRecords;

// Whether a peer with this role has its connection on the controller's own thread.
[[nodiscard]] constexpr bool is_node_role(Role role) {
  return role == Role::kRelay || role == Role::kWorker || role == Role::kController;
}

struct ControllerOptions {
  std::size_t index = 0;     // Into Config::controllers.
  bool is_listening = true;  // On its configured address. Otherwise FrontendThreads accept for it.
  std::string ticket_key;    // Equal on all controllers.
  std::string face_key;      // Equal on all controllers; passed to the Registry.
  // The highest term that an earlier process saw. A store that was rolled back has a lower one.
  std::uint64_t recorded_term = 0;
  std::function<void(std::uint64_t term)> on_elected = [](std::uint64_t) {};
  registry::LocalRecord* local_record = nullptr;  // See RegistryOptions.
  std::string replaced_address;                   // See RegistryOptions.
  std::uint64_t disk_id = 0;                      // See RegistryOptions.
  // Gets each RelayLoad.stream_reports.
  std::function<void(const std::string& relay_address, const std::string& reports)> on_stream_reports;
  bool has_events = false;  // Starts and ends are written to the outbox; see docs/reference/events.md.
  // Gets each refusal of an authorized AdmitRequest that its client does not retry.
  std::function<void(CreatorId, const wire::Error&)> on_refusal;
  ShardTransport shard_transport;  // Only a move of shards to another cell needs it.
};

class Controller {
 public:
  // `runtime`, `store` and `authorizer` must outlive the controller, and `store` must
  // not invoke a callback after the controller is destroyed.
  Controller(Runtime& runtime, store::Store& store, const Authorizer& authorizer, const Config& config,
             const ControllerOptions& options, const Metrics& metrics);
  ~Controller();

  // For FrontendThreads.
  void add_connection(std::unique_ptr<Connection> connection);
  void submit_request(ClientRequest request);
  [[nodiscard]] RequestAuthorizer& get_request_authorizer();

  [[nodiscard]] bool is_leader() const;
  [[nodiscard]] ControllerStatus get_status() const;
  [[nodiscard]] std::vector<WorkerSummary> list_workers() const;
  [[nodiscard]] std::vector<RelaySummary> list_relays() const;
  // Changes when a relay or worker connects or disconnects.
  [[nodiscard]] std::uint64_t get_membership_version() const;
  void set_departure_observer(DepartureObserver observer);
  // False if running nodes may be missing from the lists, because this controller is new or was cut off.
  [[nodiscard]] bool has_complete_membership() const;
  // Returns at most `limit` streams with an ID above `after`, in ID order. Empty unless this is the leader.
  [[nodiscard]] std::vector<StreamSummary> list_streams(StreamId after, std::size_t limit) const;

  [[nodiscard]] registry::Registry& get_registry();
  [[nodiscard]] CellRouter& get_cell_router();
  // Of every cell. They change when the configuration is reloaded.
  [[nodiscard]] const std::vector<CellAddresses>& get_cell_http_addresses() const;
  [[nodiscard]] Overrides& get_overrides();
  [[nodiscard]] StreamRecords& get_stream_records();
  [[nodiscard]] ShardService& get_shard_service();

  // Makes a leader look at the creator's record, which starts the expiry of an open stream that no relay has.
  void reconcile_creator(CreatorId creator);
  // Reports a term that another controller has seen. A leader with a lower one steps down.
  void observe_term(std::uint64_t term);
  // Stops admitting and lets another controller take over without waiting for a timeout.
  void resign_leadership(std::function<void()> on_done);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace privacy_relay::controller
