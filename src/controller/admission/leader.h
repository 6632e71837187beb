#pragma once

#include <functional>
#include <optional>
#include <set>

#include "controller/admission/capacity_policy.h"
#include "controller/admission/grant_pacer.h"
#include "controller/admission/outlier_detector.h"
#include "controller/admission/placement_reconciler.h"
#include "controller/admission/rebalancer.h"
#include "controller/election.h"
#include "controller/membership/health_monitor.h"
#include "foundation/base/request_quotas.h"

namespace privacy_relay::controller {

// Admission (P5) for one term. Its state is soft: it is rebuilt from the relays before the first grant.
class Leader {
 public:
  // Exactly one of the two arguments is not null.
  using Reply = std::function<void(const wire::Assignment*, const wire::Error*)>;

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
  void handle_load(const RelayMember& node);
  void handle_inventory(const RelayMember& node, const wire::RelayInventory& inventory);
  void handle_status(const RelayMember& node, const wire::StreamStatus& status);

  // Returns the error with which admit_stream() would refuse the request now, if the pool is its cause.
  [[nodiscard]] std::optional<wire::Error> find_pool_refusal(const wire::AdmitRequest& request);
  // The requests must be valid and authorized.
  void admit_stream(const wire::AdmitRequest& request, const Reply& reply);
  void resume_stream(const wire::TicketContent& ticket, Credential credential, const Reply& reply);
  // Call it before resume_stream(), which then replaces a listed standby. A listed primary hands over.
  void record_unusable_relays(StreamId id, const wire::ResumeRequest& request);
  // Releases a stream whose frame count has become known, if it is still admitted.
  void end_stream(StreamId id);
  // A new leader may have adopted them before it read their replacement from the store.
  void remove_replaced_streams(CreatorId creator);
  void locate_stream(CreatorId creator, StreamId followed_stream, Credential credential, const Reply& reply);
  // The oldest ended stream that `request` asks for, or 0. See LocateRequest.previous_stream_id.
  [[nodiscard]] StreamId find_missed_stream(const wire::LocateRequest& request) const;
  [[nodiscard]] StreamId get_last_stream_id() const { return StreamId{last_stream_id_}; }

  // Includes the capacity reserved for streams that no relay has reported yet.
  [[nodiscard]] double get_admitted_frames_per_second() const;
  // The part of it that relays may know of, which the next leader must reserve.
  [[nodiscard]] double get_installed_frames_per_second() const {
    return get_admitted_frames_per_second() - pacer_.get_deferred_frames_per_second();
  }
  void fill_status(ControllerStatus& status) const;
  void fill_status(RelaySummary& status);
  [[nodiscard]] std::vector<StreamSummary> list_streams(StreamId after, std::size_t limit) const;

 private:
  void register_relay(const RelayMember& node);
  void on_tick();
  void on_slow_tick();
  void expire_unusable_lists();
  void announce_election();
  [[nodiscard]] bool has_all_inventories();
  [[nodiscard]] bool may_be_outdated(StreamId requested_stream) const;
  [[nodiscard]] bool is_capacity_known() const;
  // True if stream `id`, which is not admitted, may resume or may be on an unreachable relay. An `id` of 0
  // stands for any stream of `creator`.
  [[nodiscard]] bool may_continue(CreatorId creator, StreamId id) const;
  // Returns the newer stream of `creator` that keeps stream `id`, which is not admitted, from resuming.
  [[nodiscard]] StreamRecord* find_replacement(CreatorId creator, StreamId id) const;
  // The load of the previous leader that no inventory has listed yet.
  [[nodiscard]] double get_unreported_frames_per_second() const;
  [[nodiscard]] double get_frame_capacity() const { return capacity_.get_total() / dispatches_per_frame_; }
  [[nodiscard]] double get_mean_quorum_size() const {
    return std::max(dispatches_per_frame_, capacity_.get_quorum_size());
  }
  [[nodiscard]] double get_frame_limit() const {
    return get_admission_limit(capacity_) /
           std::max(get_mean_quorum_size(), capacity_.get_predicted_quorum_size());
  }
  // The part of get_frame_limit() that the measurements so far support, for a stream that adds `added_rate`.
  [[nodiscard]] double get_supported_frame_limit(double added_rate) const;
  [[nodiscard]] double get_frame_shedding_capacity() const {
    return get_shedding_capacity(capacity_) / get_mean_quorum_size();
  }
  // Below this load, an even spread gives every frame its own canary.
  [[nodiscard]] double sum_quiet_frames_per_second();
  // True if every frame would be black, because its own canary would end after the deadline.
  [[nodiscard]] bool are_own_canaries_late();
  // False if an even load would make relays quiet, and the pool has no room for their canaries.
  [[nodiscard]] bool may_spread_load();
  [[nodiscard]] StreamRoom estimate_room() const;
  void announce_to(const RelayMember& node);
  void create_stream(wire::Assignment assignment, RelayPair pair, bool is_deferred, const Reply& reply);
  void reply_when_installed(StreamRecord& stream, const Reply& reply);

  Runtime& runtime_;
  Election::Term term_;
  double dispatches_per_frame_;
  HealthMonitor& health_;
  PoolCapacity& capacity_;
  const StreamEndLog& ends_;
  std::string ticket_key_;
  std::vector<std::string> unannounced_relays_;  // Addresses of relays that do not know this term yet.
  TimePoint announced_at_;
  std::optional<TimePoint> rebuilt_at_;
  std::uint64_t last_stream_id_;
  Duration announced_peer_delay_{};
  double recent_frame_limit_ = 0;         // What get_frame_limit() may soon return to.
  double settled_frames_per_second_ = 0;  // The admitted load, without most of the recent grants.

  std::set<std::pair<TimePoint, StreamId>> unusable_list_expiries_;

  registry::LeaseHolders lease_holders_;
  StreamLedger ledger_;
  AdmittedStreams table_;
  RelayAllocations allocations_;
  StreamInstaller installer_;
  PlacementReconciler reconciler_;
  Rebalancer rebalancer_;
  OutlierDetector outliers_;
  GrantPacer pacer_;
  LoadShedder shedder_;
  RequestQuotas grant_quotas_;  // By creator.
  PeriodicTimer tick_timer_;
  PeriodicTimer slow_tick_timer_;
  PeriodicTimer outlier_timer_;
};

}  // namespace privacy_relay::controller
