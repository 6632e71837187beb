#pragma once

#include <absl/container/btree_map.h>

#include "controller/admission/leader.h"
#include "controller/streams/end_writer.h"
#include "controller/streams/placement_directory.h"

namespace privacy_relay::controller {

// Answers LocateRequests from the stream records and the relays' reports, on any controller. A follower
// answers NOT_LEADER for a stream that no relay serves, and the request is then forwarded.
class StreamLocator {
 public:
  struct Lookup {
    wire::LocateRequest request;  // Authorized.
    Credential credential{};
    TimePoint arrival_time;
    // The response has no request_id yet.
    std::function<void(wire::PlacementResponse)> respond;
  };

  // `leader` is null while this controller does not lead.
  StreamLocator(Runtime& runtime, const Election& election, const std::unique_ptr<Leader>& leader,
                StreamRecords& records, const EndWriter& ends, const PlacementDirectory& placements);

  void locate_stream(Lookup lookup);
  // Answers the watches of a creator whose record or placement has changed.
  void handle_change(CreatorId creator);
  // Ends the watches for the shards that the cell no longer serves.
  void handle_shard_change();

 private:
  using LookupPointer = std::shared_ptr<const Lookup>;
  using WatchKey = std::pair<CreatorId, std::uint64_t>;  // With a serial number.
  struct Watch {
    LookupPointer lookup;
    TimePoint deadline;
  };

  void load_record(const LookupPointer& lookup);
  void read_record(const LookupPointer& lookup);
  // `is_fresh` is true if `record` has just been read through consensus.
  void answer_lookup(const LookupPointer& lookup, const wire::StreamRecord* record, bool is_fresh);
  void answer_next_stream(const LookupPointer& lookup, const wire::StreamRecord& record, bool is_fresh);
  [[nodiscard]] wire::PlacementResponse describe_stream(const Lookup& lookup,
                                                        const wire::StreamRecord& record, StreamId id) const;
  // For a `selected` stream that is open. Returns nullopt if the lookup is answered later.
  [[nodiscard]] std::optional<wire::PlacementResponse> locate_open_stream(const LookupPointer& lookup,
                                                                          const wire::StreamRecord& record,
                                                                          StreamId selected, bool is_fresh);
  [[nodiscard]] std::optional<wire::Placement> find_placement(CreatorId creator, StreamId id) const;
  // Both return false if the lookup must be answered now. `change_time_ms` is the Unix time of a change of
  // the record that the leader is about to complete.
  [[nodiscard]] bool await_completion(const LookupPointer& lookup, std::uint64_t change_time_ms);
  [[nodiscard]] bool add_watch(const LookupPointer& lookup, TimePoint deadline);
  void expire_watches();

  Runtime& runtime_;
  const Election& election_;
  const std::unique_ptr<Leader>& leader_;
  StreamRecords& records_;
  const EndWriter& ends_;
  const PlacementDirectory& placements_;
  absl::btree_map<WatchKey, Watch> watches_;
  absl::btree_set<std::pair<TimePoint, WatchKey>> watch_deadlines_;
  std::uint64_t last_watch_serial_ = 0;
  PeriodicTimer watch_timer_;
};

}  // namespace privacy_relay::controller
