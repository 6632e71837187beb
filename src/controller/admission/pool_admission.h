#pragma once

#include <optional>

#include "controller/admission/grant_pacer.h"
#include "controller/admission/placement_reconciler.h"
#include "controller/admission/pool_capacity.h"
#include "controller/membership/health_monitor.h"
#include "protocol/load_percentiles.h"

namespace privacy_relay::controller {

// Decides for one term how much load one worker pool admits, and when admitted streams start.
class PoolAdmission {
 public:
  struct Context {
    const Runtime& runtime;
    HealthMonitor& health;
    PoolCapacities& capacities;
    AdmittedStreams& table;
    RelayAllocations& allocations;
    const PlacementReconciler& reconciler;
  };

  // `previous_frames_per_second` is what the previous leader had admitted, in all pools.
  PoolAdmission(const Context& context, std::string name, double previous_frames_per_second,
                double dispatches_per_frame);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  void add_relay(const RelayMember& node);
  void measure_capacity() { capacity_.update(runtime_.now(), health_.get_membership()); }
  // Call it once the table holds the relays' inventories.
  void finish_rebuild() { rebuilt_at_ = runtime_.now(); }
  // These two return true if the relays need a new announcement. The first visits every stream.
  [[nodiscard]] bool update_percentiles();
  [[nodiscard]] bool update_median_share();
  void fill_announcement(wire::LeaderAnnouncement& announcement) const;

  // Returns nullopt if the pool has room for the stream.
  [[nodiscard]] std::optional<wire::Error> find_refusal(const wire::AdmitRequest& request);
  [[nodiscard]] bool has_room_to_resume(CreatorId creator, double frames_per_second) const;
  // A resumed stream takes its share of the load that is reserved for the previous leader's streams.
  void record_resume(double frames_per_second) { previous_frames_per_second_ -= frames_per_second; }
  // Returns false if the new stream may start now. Otherwise take_due_stream() returns it later.
  [[nodiscard]] bool defer_stream(StreamId id, double frames_per_second);
  // True once half of the time for which streams can be deferred is used.
  [[nodiscard]] bool has_pacing_backlog() const {
    return pacer_.is_full(runtime_.now() - GrantPacer::kMaxDelay / 2);
  }
  [[nodiscard]] std::optional<StreamId> take_due_stream() { return pacer_.take_due_stream(runtime_.now()); }

  [[nodiscard]] bool is_capacity_known() const;
  // Includes the capacity reserved for streams that no relay has reported yet.
  [[nodiscard]] double get_admitted_frames_per_second() const;
  // The part of it that relays have reported or been sent.
  [[nodiscard]] double get_installed_frames_per_second() const {
    return get_admitted_frames_per_second() - get_unreported_frames_per_second() -
           pacer_.get_deferred_frames_per_second();
  }
  // The load of the previous leader that no inventory has listed yet. Its pool is unknown, so each reserves
  // it.
  [[nodiscard]] double get_unreported_frames_per_second() const;
  [[nodiscard]] double get_mean_quorum_size() const {
    return std::max(dispatches_per_frame_, capacity_.get_quorum_size());
  }
  [[nodiscard]] double get_frame_limit() const {
    return capacity_.get_admission_limit() /
           std::max(get_mean_quorum_size(), capacity_.get_predicted_quorum_size());
  }

 private:
  [[nodiscard]] double get_frame_capacity() const { return capacity_.get_total() / dispatches_per_frame_; }
  // True if every frame would be black, because its own canary would end after the deadline.
  [[nodiscard]] bool are_own_canaries_late();

  std::string name_;
  const Runtime& runtime_;
  HealthMonitor& health_;
  PoolCapacity& capacity_;
  AdmittedStreams& table_;
  RelayAllocations& allocations_;
  const PlacementReconciler& reconciler_;
  double previous_frames_per_second_;
  double dispatches_per_frame_;
  std::optional<TimePoint> rebuilt_at_;
  GrantPacer pacer_;
  LoadPercentiles percentiles_;
  double median_share_ = 0;
  double mean_share_ = 1;
  TimePoint share_time_;  // Of their last announcement.
};

}  // namespace privacy_relay::controller
