#pragma once

#include <optional>

#include "controller/admission/capacity_policy.h"
#include "controller/admission/grant_pacer.h"
#include "controller/admission/placement_reconciler.h"
#include "controller/membership/health_monitor.h"

namespace privacy_relay::controller {

// Decides for one term how much load the worker pool admits, when admitted streams start, and which are shed.
class PoolAdmission {
 public:
  static constexpr Duration kTickPeriod = 10ms;

  struct Context {
    const Runtime& runtime;
    HealthMonitor& health;
    PoolCapacity& capacity;
    AdmittedStreams& table;
    RelayAllocations& allocations;
    const PlacementReconciler& reconciler;
  };

  // `previous_frames_per_second` is what the previous leader had admitted.
  PoolAdmission(const Context& context, double previous_frames_per_second, double dispatches_per_frame);
  PoolAdmission(const PoolAdmission&) = delete;
  PoolAdmission& operator=(const PoolAdmission&) = delete;
  ~PoolAdmission();

  void add_relay(const RelayMember& node);
  // Call it every kTickPeriod.
  void measure_capacity() { capacity_.update(runtime_.now(), health_.get_membership()); }
  // Call it once the table holds the relays' inventories.
  void finish_rebuild() { rebuilt_at_ = runtime_.now(); }
  // Call it every kTickPeriod after finish_rebuild(). Returns true if the relays need a new announcement.
  [[nodiscard]] bool update_limits();
  void fill_announcement(wire::LeaderAnnouncement& announcement) const;
  // True while the announcement has a value that expires on the relays unless it is repeated every second.
  [[nodiscard]] bool needs_repeated_announcement() const { return table_.get_first_shed_id().has_value(); }

  // Returns nullopt if the pool has room for the stream.
  [[nodiscard]] std::optional<wire::Error> find_refusal(const wire::AdmitRequest& request);
  [[nodiscard]] bool has_room_to_resume(CreatorId creator, double frames_per_second) const;
  // A resumed stream takes its share of the load that is reserved for the previous leader's streams.
  void record_resume(double frames_per_second) { previous_frames_per_second_ -= frames_per_second; }
  // Returns false if the new stream may start now. Otherwise take_due_stream() returns it later.
  [[nodiscard]] bool defer_stream(StreamId id, double frames_per_second);
  [[nodiscard]] std::optional<StreamId> take_due_stream() { return pacer_.take_due_stream(runtime_.now()); }

  [[nodiscard]] bool is_capacity_known() const;
  // Includes the capacity reserved for streams that no relay has reported yet.
  [[nodiscard]] double get_admitted_frames_per_second() const;
  // The part of it that relays may know of, which the next leader must reserve.
  [[nodiscard]] double get_installed_frames_per_second() const {
    return get_admitted_frames_per_second() - pacer_.get_deferred_frames_per_second();
  }
  // The load of the previous leader that no inventory has listed yet.
  [[nodiscard]] double get_unreported_frames_per_second() const;
  [[nodiscard]] double get_mean_quorum_size() const {
    return std::max(dispatches_per_frame_, capacity_.get_quorum_size());
  }
  [[nodiscard]] double get_frame_limit() const {
    return get_admission_limit(capacity_) /
           std::max(get_mean_quorum_size(), capacity_.get_predicted_quorum_size());
  }

 private:
  [[nodiscard]] double get_frame_capacity() const { return capacity_.get_total() / dispatches_per_frame_; }
  // The part of get_frame_limit() that the measurements so far support, for a stream that adds `added_rate`.
  [[nodiscard]] double get_supported_frame_limit(double added_rate) const;
  [[nodiscard]] double get_frame_shedding_capacity() const {
    return get_shedding_capacity(capacity_) / get_mean_quorum_size();
  }
  // True if every frame would be black, because its own canary would end after the deadline.
  [[nodiscard]] bool are_own_canaries_late();

  const Runtime& runtime_;
  HealthMonitor& health_;
  PoolCapacity& capacity_;
  AdmittedStreams& table_;
  RelayAllocations& allocations_;
  const PlacementReconciler& reconciler_;
  double previous_frames_per_second_;
  double dispatches_per_frame_;
  std::optional<TimePoint> rebuilt_at_;
  double recent_frame_limit_ = 0;         // What get_frame_limit() may soon return to.
  double settled_frames_per_second_ = 0;  // The admitted load, without most of the recent grants.
  GrantPacer pacer_;
  LoadShedder shedder_;
};

}  // namespace privacy_relay::controller
