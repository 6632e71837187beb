#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "controller/admission/released_placements.h"
#include "controller/admission/stream_installer.h"
#include "controller/admission/unopened_grants.h"
#include "controller/leases/lease_holders.h"
#include "controller/streams/stream_records.h"

namespace privacy_relay::controller {

// Keeps the leader's streams and the stream records in agreement. It records grants, openings and expiries,
// lets the relays show a stream once no earlier one can be shown, and releases the streams that are closed.
class StreamLifetimes {
 public:
  // As long as a publisher tries to resume.
  static constexpr Duration kResumeDuration = 60s;
  // As long as a relay can keep its lease without the controllers, by default.
  static constexpr Duration kMaxOutageDuration = 180s;

  struct Context {
    Runtime& runtime;
    StreamRecords& records;
    AdmittedStreams& table;
    RelayAllocations& allocations;
    StreamInstaller& installer;
    const registry::LeaseHolders& lease_holders;
    std::function<bool()> is_sole_leader;
  };

  StreamLifetimes(Context context, std::uint64_t term);

  // Call it once the table holds the relays' inventories. The streams of earlier terms can resume from now
  // on.
  void finish_rebuild() { rebuilt_at_ = context_.runtime.now(); }
  // Call it once the records know every stream of an earlier release. Until then no grant is recorded.
  void finish_import() { is_import_complete_ = true; }

  // Call it after a stream of `creator` has been added or opened, and after its record has changed.
  void reconcile_creator(CreatorId creator);
  // Drops the streams of the shards that the cell no longer serves, and lets those of new shards resume.
  void handle_shard_change();
  // Call it when StreamRecords::is_confirmed() may have changed.
  void check_confirmations();
  // Releases a stream that its record has not closed. It can resume for a while, if it may have been opened.
  void release_stream(AdmittedStream& stream);
  // Call it for a stream that is not admitted. Returns true, and releases it on `relay`, if it is closed.
  [[nodiscard]] bool release_if_closed(const RelayAllocation& relay, const wire::StreamStatus& status);
  // For a stream that is open and not admitted. If it returns false, the stream is about to expire, or may be
  // on a relay that this leader cannot reach.
  [[nodiscard]] bool may_resume(CreatorId creator, StreamId id);
  // Like may_resume(), and restarts kResumeDuration, because the request may have to wait for a relay or for
  // room.
  [[nodiscard]] bool accept_resume_request(CreatorId creator, StreamId id);

  [[nodiscard]] ReleasedPlacements& get_released_placements() { return released_placements_; }
  [[nodiscard]] UnopenedGrants& get_unopened_grants() { return unopened_grants_; }
  // True if a relay that this leader cannot reach may be serving streams.
  [[nodiscard]] bool has_unreachable_lease_holder() const;

 private:
  // A stream that may be open in its record, and is not admitted.
  struct AbsentStream {
    CreatorId creator{};
    TimePoint release_time =
        TimePoint::min();  // Or of the last resume request. The minimum if there was none in this term.
    bool is_unopened = false;
    std::vector<std::string> unreachable_relays;  // Those of its placement, at the release.
    bool is_expiring = false;                     // The write is in flight.
  };

  void drop_streams(CreatorId creator);
  void reconcile_stream(AdmittedStream& stream, const wire::StreamRecord& record);
  void write_opening(const AdmittedStream& stream);
  // Returns the callback for a request on behalf of `creator`'s streams, of which there is one at a time.
  [[nodiscard]] StreamRecords::Callback start_request(CreatorId creator);
  void remove_stream(AdmittedStream& stream, wire::ReleaseReason reason);
  AbsentStream& track_stream(CreatorId creator, StreamId id);
  void on_tick();
  void write_expiry(StreamId id, AbsentStream& stream);
  [[nodiscard]] Duration get_absence(const AbsentStream& stream) const;
  [[nodiscard]] bool is_unopened(StreamId id);
  [[nodiscard]] bool is_relay_reachable(const std::string& address) const;
  [[nodiscard]] std::vector<std::string> list_unreachable_relays(const AdmittedStream& stream) const;

  Context context_;
  std::uint64_t term_;
  std::optional<TimePoint> rebuilt_at_;
  TimePoint shard_change_time_ = TimePoint::min();
  bool is_import_complete_ = false;
  absl::btree_map<StreamId, AbsentStream> absent_streams_;
  absl::btree_set<CreatorId> requesting_creators_;
  absl::btree_set<CreatorId> due_creators_;          // They are reconciled on the next tick.
  absl::btree_set<CreatorId> unconfirmed_creators_;  // Their stream waits for is_confirmed().
  ReleasedPlacements released_placements_;
  UnopenedGrants unopened_grants_{context_.runtime, context_.records, context_.is_sole_leader};
  PeriodicTimer tick_timer_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace privacy_relay::controller
