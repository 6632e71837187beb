#pragma once

#include "controller/admission/ended_streams.h"
#include "controller/admission/stream_end_log.h"
#include "controller/admission/stream_installer.h"
#include "controller/admission/stream_ledger.h"
#include "controller/leases/lease_holders.h"
#include "foundation/base/metrics.h"

namespace privacy_relay::controller {

// Keeps the stream table and the relays in agreement: it learns streams and failovers from the relays'
// reports, and replaces relays that can no longer serve.
class PlacementReconciler {
 public:
  enum class Cause : std::uint8_t {
    kEnded,     // By its publisher, or because it was never opened.
    kTimedOut,  // Its publisher may be offline or on another relay, and may resume.
    kReplaced,  // Final, even if the replacement ends first.
  };

  PlacementReconciler(Runtime& runtime, std::uint64_t term, AdmittedStreams& table,
                      RelayAllocations& allocations, StreamInstaller& installer, StreamEndLog& ends,
                      StreamLedger& ledger, const registry::LeaseHolders& lease_holders,
                      const Metrics& metrics);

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
  // Forgets the removed streams that cannot resume and that no relay can have.
  void expire_removed_streams();
  void remove_stream(AdmittedStream& stream, Cause cause);
  // Two leaders have granted one request, and the publisher uses the other grant.
  void remove_duplicate_grant(AdmittedStream& stream);
  // Makes room for another stream of `creator`. A publisher that has the released grant can resume it.
  void release_successor(CreatorId creator);
  // Gives a stream whose publisher is still there a new primary if both relays are lost.
  void resume_stream(AdmittedStream& stream);

  [[nodiscard]] const EndedStreams& get_ended_streams() const { return ended_streams_; }
  // True if a relay that has sent no inventory may be serving streams of an earlier term.
  [[nodiscard]] bool has_unreported_lease_holder() const {
    const auto& addresses = lease_holders_.get_addresses();
    return !addresses || !std::ranges::includes(reported_relays_, *addresses);
  }
  // The total rate of the streams that earlier leaders admitted, as far as they have become known.
  [[nodiscard]] double get_adopted_frames_per_second() const { return adopted_frames_per_second_; }
  // The total rate of the expired orphans that a relay which is cut off from this leader may serve again.
  [[nodiscard]] double get_orphaned_frames_per_second() const;

 private:
  struct OrphanedLoad {
    double frames_per_second = 0;
    TimePoint expiry;
  };

  void apply_status(RelayAllocation& relay, AdmittedStream& stream, const wire::StreamStatus& status);
  [[nodiscard]] bool is_relay_reachable(const std::string& address) const;
  // Makes the end of the creator's older streams final, also of those that are not admitted at the moment.
  // It is also the only lasting record of a stream that gets no end.
  void record_opening(const wire::Placement& placement);
  // Removes the creator's other stream if it is older than `opened`, or a second grant of the same request.
  void remove_replaced_stream(const AdmittedStream& opened);
  // Returns null, and releases the stream on `relay`, if it is known to have ended.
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
  StreamEndLog& ends_;
  StreamLedger& ledger_;
  const registry::LeaseHolders& lease_holders_;
  std::set<std::string> reported_relays_;  // The addresses that have sent an inventory in this term.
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
