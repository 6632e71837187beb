#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "controller/registry/registry.h"
#include "protocol/stream_record.h"

namespace privacy_relay::controller {

// Reads and changes the creators' stream records in the registry (docs/design/stream-record.md). The requests
// for one creator that arrive while another is in flight share one read and one compare-and-swap.
class StreamRecords {
 public:
  // Receives null if the registry has not answered in time. A change may then still be committed.
  using Callback = std::function<void(const wire::StreamRecord*)>;
  // It may run inside update_record(), and more than once. `time_ms` is the Unix time.
  using Change = std::function<void(wire::StreamRecord&, std::uint64_t time_ms)>;

  struct Observer {
    // The creator's record has changed, or has been loaded.
    std::function<void(CreatorId)> on_change;
    // is_confirmed() may have changed for any creator.
    std::function<void()> on_progress;
    std::function<void(CreatorId)> on_face_deletion;
  };

  StreamRecords(const Runtime& runtime, registry::Registry& registry, Observer observer);

  // Returns the record if it is in memory. It may lack recent changes.
  [[nodiscard]] std::optional<wire::StreamRecord> find_record(CreatorId creator) const;
  // False if the cell is known not to serve the creator's shard. Every request then fails.
  [[nodiscard]] bool is_served(CreatorId creator) const;
  // True if the shard is not arriving either.
  [[nodiscard]] bool is_foreign(CreatorId creator) const;
  // True if every relay that may show frames has the record of find_record(), or a later one.
  [[nodiscard]] bool is_confirmed(CreatorId creator) const;

  // In these three, `on_done` may run inside the call.
  // Like find_record(), but it fetches a record that is not in memory.
  void load_record(CreatorId creator, Callback on_done);
  // The result includes every change that was committed before this call.
  void read_record(CreatorId creator, Callback on_done);
  // The result is committed, but may not be confirmed yet. A change that has no effect costs no write.
  void update_record(CreatorId creator, Change change, Callback on_done);

 private:
  struct Request {
    Change change;  // Null for a read.
    bool is_linearizable = false;
    Callback on_done;
  };
  struct Queue {
    std::vector<Request> running;
    std::vector<Request> waiting;
  };

  [[nodiscard]] std::optional<wire::StreamRecord> decode_record(CreatorId creator,
                                                                const std::string& content) const;
  void add_request(CreatorId creator, Request request);
  void start_requests();
  void fetch_record(CreatorId creator);
  void apply_changes(CreatorId creator, const FaceResult& stored);
  // These two return false if they have started no write.
  [[nodiscard]] bool try_write_cached_record(CreatorId creator);
  [[nodiscard]] bool try_write_changes(CreatorId creator, const wire::StreamRecord& previous,
                                       FaceVersion version, const std::string& content);
  void complete_requests(CreatorId creator, const wire::StreamRecord* record);

  const Runtime& runtime_;
  registry::Registry& registry_;
  Observer observer_;
  absl::node_hash_map<CreatorId, Queue> queues_;
  std::deque<CreatorId> ready_creators_;  // They have waiting requests, and none running.
  std::size_t running_creator_count_ = 0;
  std::size_t request_count_ = 0;
};

}  // namespace privacy_relay::controller
