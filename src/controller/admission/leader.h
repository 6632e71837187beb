#pragma once

#include <functional>
#include <optional>

#include "controller/admission/placement_errors.h"
#include "controller/admission/placement_reconciler.h"
#include "controller/admission/pool_admission.h"
#include "controller/admission/stream_movement.h"
#include "controller/election.h"
#include "controller/membership/health_monitor.h"
#include "foundation/base/request_quotas.h"

namespace privacy_relay::controller {

// Admission (P5) for one term. Its state is soft: it is rebuilt from the relays before the first grant.
class Leader {
 public:
  using Reply = PlacementReply;

  // What has authorized a request.
  enum class Credential : std::uint8_t { kToken, kStreamToken };

  // The parts of the controller that outlive a term.
  struct Context {
    Runtime& runtime;
    store::Store& store;
    const registry::RegistryOptions& registry_options;
    HealthMonitor& health;
    PoolCapacity& capacity;
    StreamEndLog& ends;
    std::string ticket_key;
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

  // Returns the error with which admit_stream() would refuse the request now, if the pool is its cause.
  [[nodiscard]] std::optional<wire::Error> find_pool_refusal(const wire::AdmitRequest& request);
  // The requests must be valid and authorized.
  void admit_stream(const wire::AdmitRequest& request, const Reply& reply);
  void resume_stream(const wire::TicketContent& ticket, Credential credential, const Reply& reply);
  // Call it before resume_stream(), which then replaces a listed standby. A listed primary hands over.
  void record_unusable_relays(const wire::TicketContent& ticket, const wire::ResumeRequest& request);
  // Releases a stream whose frame count has become known, if it is still admitted.
  void end_stream(StreamId id);
  // A new leader may have adopted them before it read their replacement from the store.
  void remove_replaced_streams(CreatorId creator);
  void locate_stream(CreatorId creator, StreamId followed_stream, Credential credential, const Reply& reply);
  // The oldest ended stream that `request` asks for, or 0. See LocateRequest.previous_stream_id.
  [[nodiscard]] StreamId find_missed_stream(const wire::LocateRequest& request) const;
  [[nodiscard]] StreamId get_last_stream_id() const { return StreamId{last_stream_id_}; }

  [[nodiscard]] const PoolAdmission& get_pool() const { return pool_; }
  void fill_status(ControllerStatus& status) const;
  void fill_status(RelaySummary& status);
  [[nodiscard]] std::vector<StreamSummary> list_streams(StreamId after, std::size_t limit) const;

 private:
  void register_relay(const RelayMember& node);
  void on_tick();
  void on_slow_tick();
  void announce_election();
  [[nodiscard]] bool has_all_inventories();
  [[nodiscard]] bool may_be_outdated(StreamId requested_stream) const;
  // True if stream `id`, which is not admitted, may resume or may be on an unreachable relay. An `id` of 0
  // stands for any stream of `creator`.
  [[nodiscard]] bool may_continue(CreatorId creator, StreamId id) const;
  // Returns the newer stream of `creator` that keeps stream `id`, which is not admitted, from resuming.
  [[nodiscard]] AdmittedStream* find_replacement(CreatorId creator, StreamId id) const;
  [[nodiscard]] StreamRoom estimate_room() const;
  void announce_to(const RelayMember& node);
  void create_stream(wire::Assignment assignment, RelayPair pair, bool is_deferred, const Reply& reply);
  void reply_when_installed(AdmittedStream& stream, const Reply& reply);

  Runtime& runtime_;
  Election::Term term_;
  HealthMonitor& health_;
  const StreamEndLog& ends_;
  std::string ticket_key_;
  std::vector<std::string> unannounced_relays_;  // Addresses of relays that do not know this term yet.
  TimePoint announced_at_;
  bool is_rebuilt_ = false;
  std::uint64_t last_stream_id_;

  registry::LeaseHolders lease_holders_;
  StreamLedger ledger_;
  AdmittedStreams table_;
  RelayAllocations allocations_;
  StreamInstaller installer_;
  PlacementReconciler reconciler_;
  StreamMovement movement_;
  PoolAdmission pool_;
  RequestQuotas grant_quotas_;  // By creator.
  PeriodicTimer tick_timer_;
  PeriodicTimer slow_tick_timer_;
};

}  // namespace privacy_relay::controller
