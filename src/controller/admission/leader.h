#pragma once

#include <functional>
#include <optional>

#include "controller/admission/placement_errors.h"
#include "controller/admission/placement_reconciler.h"
#include "controller/admission/stream_movement.h"
#include "controller/admission/worker_pools.h"
#include "controller/election.h"
#include "controller/frontend/client_request.h"
#include "controller/membership/health_monitor.h"
#include "controller/shards/stream_counts.h"
#include "controller/streams/end_log_import.h"
#include "foundation/base/request_quotas.h"

namespace privacy_relay::controller {

// Admission (P5) for one term. Its state is soft: it is rebuilt from the relays before the first grant.
class Leader {
 public:
  using Reply = PlacementReply;

  // The parts of the controller that outlive a term.
  struct Context {
    Runtime& runtime;
    store::Store& store;
    const registry::RegistryOptions& registry_options;
    HealthMonitor& health;
    PoolCapacities& capacities;
    StreamRecords& records;
    std::function<bool()> is_sole_leader;  // See Election.
    std::string ticket_key;
    std::vector<WorkerPoolConfig> worker_pools;
  };

  Leader(const Context& context, const Election::Term& term, double dispatches_per_frame,
         const Metrics& metrics);
  // Fails the pending replies.
  ~Leader();

  // A relay that knows a higher term answers with it.
  void announce_to_all();
  void add_relay(const RelayMember& node);
  void remove_relay(const RelayMember& node);
  void handle_load(const RelayMember& node) { movement_.handle_load(node); }
  void handle_inventory(const RelayMember& node, const wire::RelayInventory& inventory);
  void handle_status(const RelayMember& node, const wire::StreamStatus& status);
  void handle_release_confirmation(const RelayMember& node, const wire::ReleaseConfirmation& confirmation) {
    lifetimes_.get_unopened_grants().record_confirmation(node.hello.endpoint().address(), confirmation);
  }

  // Returns the error with which admit_stream() would refuse the request now, if the pool is its cause.
  [[nodiscard]] std::optional<wire::Error> find_pool_refusal(const wire::AdmitRequest& request);
  // The requests must be valid and authorized. `record` is the creator's.
  void admit_stream(const wire::AdmitRequest& request, const wire::StreamRecord& record, const Reply& reply);
  // Requires has_stream().
  void resume_stream(StreamId id, const Reply& reply);
  // For a stream that `record` has not closed.
  void readmit_stream(const wire::TicketContent& ticket, Credential credential,
                      const wire::StreamRecord& record, const Reply& reply);
  // Call it before resume_stream(), which then replaces a listed standby. A listed primary hands over.
  void record_unusable_relays(const wire::TicketContent& ticket, const wire::ResumeRequest& request);

  // See StreamRecords::Observer.
  void handle_record_change(CreatorId creator) { lifetimes_.reconcile_creator(creator); }
  void handle_shard_change() { lifetimes_.handle_shard_change(); }
  void check_confirmations() { lifetimes_.check_confirmations(); }
  // True once it has the relays' inventories.
  [[nodiscard]] bool is_rebuilt() const { return is_rebuilt_; }
  // False while streams that an earlier release has admitted may be missing from the records.
  [[nodiscard]] bool has_stream_records() const { return has_stream_records_; }

  // True if stream `id` of `creator` is admitted or, without `id`, any of its streams.
  [[nodiscard]] bool has_stream(CreatorId creator, std::optional<StreamId> id = std::nullopt) const;
  [[nodiscard]] bool has_successor(CreatorId creator) const {
    return table_.get_creator_streams(creator).successor != nullptr;
  }
  // Requires has_stream().
  [[nodiscard]] wire::PlacementResponse locate_stream(StreamId id);
  // For a new subscriber. `open_stream` is that of the record. It may be 0 only if has_stream().
  [[nodiscard]] wire::PlacementResponse locate_newest_stream(CreatorId creator, StreamId open_stream);
  // For a stream that the record has not closed, and that may not be admitted.
  [[nodiscard]] wire::PlacementResponse locate_absent_stream(CreatorId creator, StreamId id,
                                                             bool is_recorded);
  // Returns the last placement of a stream while its relays may still have its last frames, or null.
  [[nodiscard]] const wire::Placement* find_released_placement(CreatorId creator, StreamId id);

  [[nodiscard]] const WorkerPools& get_pools() const { return pools_; }
  void fill_status(ControllerStatus& status) const;
  void fill_status(RelaySummary& status);
  // Returns nullopt while it may lack the inventories of relays.
  [[nodiscard]] std::optional<StreamCounts> count_streams_by_shard() const;
  [[nodiscard]] StreamRooms count_room() const;
  [[nodiscard]] std::vector<StreamSummary> list_streams(StreamId after, std::size_t limit) const;

 private:
  void register_relay(const RelayMember& node);
  void on_tick();
  void on_slow_tick();
  void announce_election();
  [[nodiscard]] bool has_all_inventories();
  [[nodiscard]] bool may_be_outdated(StreamId requested_stream) const;
  void check_import();
  [[nodiscard]] std::optional<wire::Error> find_readmission_refusal(const wire::TicketContent& ticket,
                                                                    Credential credential,
                                                                    const wire::StreamRecord& record,
                                                                    PoolAdmission& pool);
  [[nodiscard]] std::optional<wire::Error> find_pool_refusal(const wire::AdmitRequest& request,
                                                             PoolAdmission& pool);
  [[nodiscard]] StreamRoom estimate_room(const PoolAdmission& pool) const;
  void announce_to(const RelayMember& node);
  void create_stream(wire::Assignment assignment, RelayPair pair, bool is_deferred, const Reply& reply);
  void reply_when_installed(AdmittedStream& stream, const Reply& reply);

  Runtime& runtime_;
  Election::Term term_;
  HealthMonitor& health_;
  std::function<bool()> is_sole_leader_;
  std::string ticket_key_;
  std::vector<std::string> unannounced_relays_;  // Addresses of relays that do not know this term yet.
  TimePoint announced_at_;
  bool is_rebuilt_ = false;
  bool has_stream_records_;
  std::uint64_t last_stream_id_;

  registry::LeaseHolders lease_holders_;
  std::optional<EndLogImport> import_;  // Until has_stream_records_.
  AdmittedStreams table_;
  RelayAllocations allocations_;
  StreamInstaller installer_;
  StreamLifetimes lifetimes_;
  PlacementReconciler reconciler_;
  StreamMovement movement_;
  WorkerPools pools_;
  RequestQuotas grant_quotas_;  // By creator.
  PeriodicTimer tick_timer_;
  PeriodicTimer slow_tick_timer_;
};

}  // namespace privacy_relay::controller
