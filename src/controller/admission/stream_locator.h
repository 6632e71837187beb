#pragma once

#include <absl/container/btree_map.h>

#include "controller/admission/leader.h"
#include "controller/admission/request_forwarder.h"
#include "controller/streams/end_writer.h"

namespace privacy_relay::controller {

// Answers LocateRequests from the stream records, on any controller. Only the leader knows the placements; a
// follower answers NOT_LEADER if it needs one, and its session forwards the request.
class StreamLocator {
 public:
  struct Lookup {
    wire::LocateRequest request;  // Authorized.
    Leader::Credential credential{};
    TimePoint arrival_time;
    // The response has no request_id yet.
    std::function<void(wire::PlacementResponse)> respond;
  };

  // `leader` is null while this controller does not lead.
  StreamLocator(Runtime& runtime, const Election& election, const std::unique_ptr<Leader>& leader,
                StreamRecords& records, const EndWriter& ends, const HealthMonitor& health,
                const RequestForwarder& forwarder);

  void locate_stream(Lookup lookup);
  // Answers the watches of a creator whose record has changed.
  void handle_change(CreatorId creator);

 private:
  using LookupPointer = std::shared_ptr<const Lookup>;
  using WatchKey = std::pair<CreatorId, std::uint64_t>;  // With a serial number.

  void load_record(const LookupPointer& lookup);
  void read_record(const LookupPointer& lookup);
  // `is_fresh` is true if `record` has just been read through consensus.
  void answer_lookup(const LookupPointer& lookup, const wire::StreamRecord* record, bool is_fresh);
  void answer_next_stream(const LookupPointer& lookup, const wire::StreamRecord& record, bool is_fresh);
  [[nodiscard]] wire::PlacementResponse describe_stream(const Lookup& lookup,
                                                        const wire::StreamRecord& record, StreamId id) const;
  // While no leader can answer: the relays that subscribe to the creator's record, in any order and with
  // generation 0. The first one that has the stream tells the subscriber its placement.
  [[nodiscard]] std::optional<wire::Placement> infer_placement(CreatorId creator, StreamId id) const;
  // Returns false if the lookup must be answered now.
  [[nodiscard]] bool add_watch(const LookupPointer& lookup);
  void expire_watches();

  Runtime& runtime_;
  const Election& election_;
  const std::unique_ptr<Leader>& leader_;
  StreamRecords& records_;
  const EndWriter& ends_;
  const HealthMonitor& health_;
  const RequestForwarder& forwarder_;
  absl::btree_map<WatchKey, LookupPointer> watches_;
  absl::btree_set<std::pair<TimePoint, WatchKey>> watch_deadlines_;
  std::uint64_t last_watch_serial_ = 0;
  PeriodicTimer watch_timer_;
};

}  // namespace privacy_relay::controller
