#pragma once

#include "base/metrics.h"
#include "controller/admission/ended_streams.h"
#include "controller/admission/stream_end_log.h"
#include "controller/admission/stream_installer.h"

namespace privacy_relay::controller {

// Keeps the stream table and the relays in agreement: it learns streams and failovers from the relays'
// reports, and replaces relays that can no longer serve.
class PlacementReconciler {
 public:
  PlacementReconciler(Runtime& runtime, std::uint64_t term, AdmittedStreams& table,
                      RelayAllocations& allocations, StreamInstaller& installer, const StreamEndLog& ends,
                      const Metrics& metrics);

  void handle_inventory(RelayAllocation& relay, const wire::RelayInventory& inventory);
  void handle_status(RelayAllocation& relay, const wire::StreamStatus& status);
  void handle_connection(const RelayMember& node);
  void handle_disconnection(RelayAllocation& relay);
  // Repairs a bounded number of the streams whose relays have failed or returned.
  void repair_streams();
  // Ends the streams whose primary is gone and whose publisher has not moved or asked to resume.
  void expire_orphans();
  void remove_stream(StreamRecord& stream, EndedStreams::Cause cause);
  // Gives a stream whose publisher is still there a new pair if both relays are lost.
  void resume_stream(StreamRecord& stream);

  [[nodiscard]] EndedStreams& get_ended_streams() { return ended_streams_; }
  [[nodiscard]] const EndedStreams& get_ended_streams() const { return ended_streams_; }
  // The total rate of the streams that earlier leaders admitted, as far as they have become known.
  [[nodiscard]] double get_adopted_frames_per_second() const { return adopted_frames_per_second_; }
  // The total rate of the expired orphans that a relay which is cut off from this leader may still serve.
  [[nodiscard]] double get_orphaned_frames_per_second() const;

 private:
  struct OrphanedLoad {
    double frames_per_second = 0;
    TimePoint expiry;
  };

  OrphanedLoad& get_orphaned_load(const RelayAllocation& relay);
  void apply_status(RelayAllocation& relay, StreamRecord& stream, const wire::StreamStatus& status);
  // Returns null, and releases the stream on `relay`, if it is known to have ended.
  StreamRecord* adopt_stream(RelayAllocation& relay, const wire::StreamStatus& status);
  void adopt_placement(StreamRecord& stream, const wire::Placement& placement);
  void detect_availability_changes();
  void repair_stream(StreamRecord& stream);

  Runtime& runtime_;
  std::uint64_t term_;
  AdmittedStreams& table_;
  RelayAllocations& allocations_;
  StreamInstaller& installer_;
  const StreamEndLog& ends_;
  EndedStreams ended_streams_;
  absl::btree_set<StreamId> repair_queue_;
  absl::btree_map<StreamId, TimePoint> orphaned_since_;
  std::map<std::string, OrphanedLoad> orphaned_loads_;  // By relay address.
  double adopted_frames_per_second_ = 0;
  prometheus::Counter& failover_counter_;
  prometheus::Counter& standby_replacement_counter_;
  prometheus::Counter& orphan_counter_;
};

}  // namespace privacy_relay::controller
