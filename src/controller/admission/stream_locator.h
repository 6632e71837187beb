#pragma once

#include <absl/container/btree_map.h>

#include "controller/admission/leader.h"

namespace privacy_relay::controller {

// Answers LocateRequests from the stream records, on any controller. Only the relays of a stream are known to
// the leader alone; a follower then answers NOT_LEADER, and its session forwards the request.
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
                StreamRecords& records);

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
  // Returns false if the lookup must be answered now.
  [[nodiscard]] bool add_watch(const LookupPointer& lookup);
  void expire_watches();

  Runtime& runtime_;
  const Election& election_;
  const std::unique_ptr<Leader>& leader_;
  StreamRecords& records_;
  absl::btree_map<WatchKey, LookupPointer> watches_;
  absl::btree_set<std::pair<TimePoint, WatchKey>> watch_deadlines_;
  std::uint64_t last_watch_serial_ = 0;
  PeriodicTimer watch_timer_;
};

}  // namespace privacy_relay::controller
