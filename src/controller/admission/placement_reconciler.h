#pragma once

#include "controller/admission/stream_lifetimes.h"
#include "foundation/base/metrics.h"

namespace privacy_relay::controller {

// Keeps the stream table and the relays in agreement: it learns streams and failovers from the relays'
// reports, and replaces relays that can no longer serve.
class PlacementReconciler {
 public:
  PlacementReconciler(Runtime& runtime, std::uint64_t term, AdmittedStreams& table,
                      RelayAllocations& allocations, StreamInstaller& installer, StreamLifetimes& lifetimes,
                      const registry::LeaseHolders& lease_holders, const Metrics& metrics);

  void handle_inventory(RelayAllocation& relay, const wire::RelayInventory& inventory);
  void handle_status(RelayAllocation& relay, const wire::StreamStatus& status);
  void handle_connection(const RelayMember& node);
  void handle_disconnection(RelayAllocation& relay);
  // Repairs a bounded number of the streams whose relays have failed or returned.
  void repair_streams();
  // Call it every second. Schedules a repair of the streams whose standby has not got the face since the
  // previous call, or would refuse some of their viewers.
  void check_standbys();
  // Ends the streams whose primary is gone and has no lease, unless the publisher has moved or asked to
  // resume.
  void expire_orphans();
  // Makes room for another stream of `creator`. A publisher that has the released grant can resume it.
  void release_successor(CreatorId creator);
  // True if `relay` can add `load` to its own streams and those that it is about to take over. Unlike a new
  // stream, a resumed one may use the reserve for failovers.
  [[nodiscard]] bool has_room_to_resume(const RelayAllocation& relay, const StreamLoad& load) const;
  // Gives a stream whose publisher is still there a new primary if both relays are lost and one has room.
  void resume_stream(AdmittedStream& stream);

  // The total rate of the streams that earlier leaders admitted, as far as they have become known.
  [[nodiscard]] double get_adopted_frames_per_second() const { return adopted_frames_per_second_; }
  // The total rate of the expired orphans that a relay which is cut off from this leader may serve again.
  [[nodiscard]] double get_orphaned_frames_per_second(const std::string& worker_pool) const;

 private:
  struct OrphanedLoad {
    double frames_per_second = 0;
    TimePoint expiry;
    std::string worker_pool;
  };

  void handle_stream_status(RelayAllocation& relay, AdmittedStream& stream, const wire::StreamStatus& status);
  // It may release the stream.
  void apply_status(RelayAllocation& relay, AdmittedStream& stream, const wire::StreamStatus& status);
  // Two leaders may have granted one request.
  void release_duplicate_grant(const AdmittedStream& opened);
  // Returns null, and releases the stream on `relay`, if it has ended or its record has closed it.
  AdmittedStream* adopt_stream(RelayAllocation& relay, const wire::StreamStatus& status);
  void adopt_placement(AdmittedStream& stream, const wire::Placement& placement);
  void detect_availability_changes();
  void repair_stream(AdmittedStream& stream);
  void repair_standby(AdmittedStream& stream);
  void replace_standby(AdmittedStream& stream, RelayAllocation& replacement);
  // Withdraws the candidates that are on `relay`, or were selected for it as the primary.
  void withdraw_candidates(const RelayAllocation& relay);

  Runtime& runtime_;
  std::uint64_t term_;
  AdmittedStreams& table_;
  RelayAllocations& allocations_;
  StreamInstaller& installer_;
  StreamLifetimes& lifetimes_;
  const registry::LeaseHolders& lease_holders_;
  absl::btree_set<StreamId> repair_queue_;
  absl::btree_map<StreamId, TimePoint> orphaned_since_;
  std::map<std::string, OrphanedLoad> orphaned_loads_;  // By relay address.
  double adopted_frames_per_second_ = 0;
  prometheus::Counter& failover_counter_;
  prometheus::Counter& standby_replacement_counter_;
  prometheus::Counter& orphan_counter_;
};

}  // namespace privacy_relay::controller
