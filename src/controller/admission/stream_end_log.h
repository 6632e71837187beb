#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "foundation/base/metrics.h"
#include "protocol/admission.pb.h"
#include "protocol/runtime.h"
#include "store/client/store.h"

namespace privacy_relay::controller {

// The frame counts of recently ended streams, for subscribers that have lost their relays (P2), and the
// streams that have been opened, each of which replaces the older streams of its creator.
//
// The store holds them as a log of batches. Every controller follows the log, and the leader appends the
// ends that are not in it yet; a follower appends those that the leader has missed. A relay repeats an end
// until it is there (journal/stream-ends.md).
class StreamEndLog {
 public:
  // About 20 MB, and 100 minutes of 40,000 streams that last 20 minutes each. The store counts openings
  // too, so a restarted controller gets the last 50 minutes.
  static constexpr std::size_t kMaxEndCount = 200'000;
  // Batches have the keys kKeyPrefix + "/" + 16 hexadecimal digits. A value at kKeyPrefix itself, which
  // release 0.2.0 wrote, is the first batch.
  static constexpr const char* kKeyPrefix = "controller/stream-ends";

  using EndCallback = std::function<void(const wire::StreamEnd&)>;

  struct Callbacks {
    std::function<bool()> is_leader;
    std::function<void(StreamId)> on_new_end;
    std::function<void(CreatorId)> on_replacement_read = [](CreatorId) {};
    // True if the store has been verified after the given time. Otherwise it may be an empty or older one,
    // which an operator will discard.
    std::function<bool(TimePoint)> is_store_verified = [](TimePoint) { return true; };
  };

  struct Entry {
    CreatorId creator{};
    SequenceNumber end_sequence{};
    TimePoint record_time;

    void fill_placement(StreamId stream, wire::Placement& placement) const {
      placement.set_stream_id(to_integer(stream));
      placement.set_creator_id(to_integer(creator));
      placement.set_end_sequence(to_integer(end_sequence));
    }
  };

  StreamEndLog(Runtime& runtime, store::Store& store, Callbacks callbacks, const Metrics& metrics);

  // False while the store may hold many batches that have not been read, so a missing entry proves nothing.
  [[nodiscard]] bool is_loaded() const { return has_read_log_; }

  // The first end of a stream counts. `on_stored` receives it once the store holds it, which may be inside
  // this call. It is dropped if further calls for the stream come first, so callers repeat the call.
  void add_end(const wire::StreamEnd& end, EndCallback on_stored);
  // Returns null if the end is unknown, or the stream belongs to another creator.
  [[nodiscard]] const Entry* find_end(StreamId stream, CreatorId creator) const;
  [[nodiscard]] bool contains(StreamId stream) const { return entries_.contains(stream); }
  // True if `stream` has ended, or a newer stream of `creator` has ended on a relay.
  [[nodiscard]] bool has_end_from(StreamId stream, CreatorId creator) const;
  // The newest streams of `creator` that have ended on a relay with at least one frame, newest first.
  [[nodiscard]] std::vector<StreamId> list_newest_ends(CreatorId creator) const;

  // Records that `stream` has been opened, which is final for the creator's older streams.
  void add_replacement(StreamId stream, CreatorId creator);
  void add_replacements(const wire::StreamEnds& ends);
  // Followers copy these, so that they hold during an outage of the store and outlast the leader.
  void list_unstored_replacements(
      int max_count, google::protobuf::RepeatedPtrField<wire::StreamEnds::Replacement>& output) const;
  // Returns the newest opened stream of `creator`, or 0.
  [[nodiscard]] StreamId get_replacement(CreatorId creator) const;
  // Returns the oldest opened stream of `creator` after `previous_stream` that may have a frame, or 0.
  [[nodiscard]] StreamId find_next_opened_stream(CreatorId creator, StreamId previous_stream) const;
  [[nodiscard]] bool is_replaced(StreamId stream, CreatorId creator) const {
    return stream != StreamId{} && stream < get_replacement(creator);
  }

 private:
  struct Batch {
    std::string key;
    std::int64_t revision = 0;
    std::size_t end_count = 0;
  };

  // Returns false if the stream's end is already known.
  bool insert_entry(const wire::StreamEnd& end);
  // Returns false if this replacement is already known.
  bool insert_replacement(StreamId stream, CreatorId creator);
  [[nodiscard]] wire::StreamEnd get_end(StreamId stream) const;
  void send_request();
  void restart_reading();
  [[nodiscard]] bool has_overdue_end() const;
  void add_append(store::StoreTransaction& transaction) const;
  void handle_result(const store::StoreResult& result, bool is_append);
  void read_batch(const store::StoreEntry& entry);

  Runtime& runtime_;
  store::Store& store_;
  Callbacks callbacks_;
  absl::btree_map<StreamId, Entry> entries_;
  std::deque<StreamId> order_;  // Of entries_, oldest first.
  std::map<StreamId, std::vector<EndCallback>> unstored_ends_;
  absl::btree_set<std::pair<CreatorId, StreamId>> ends_by_creator_;  // Of the opened streams.
  absl::btree_set<std::pair<CreatorId, StreamId>> replacements_;
  std::deque<std::pair<CreatorId, StreamId>> replacement_order_;  // Oldest first.
  absl::btree_set<std::pair<CreatorId, StreamId>> unstored_replacements_;

  std::deque<Batch> batches_;  // Those that the store should retain, oldest first.
  std::size_t stored_end_count_ = 0;
  bool has_read_log_ = false;
  bool was_store_verified_ = false;
  std::int64_t highest_revision_ = 0;
  TimePoint rollback_time_ = TimePoint::min();  // When the store last answered with a lower one.
  bool is_request_pending_ = false;
  TimePoint request_time_;
  TimePoint read_time_;  // When the last successful request was sent.

  prometheus::Gauge& size_gauge_;
  prometheus::Gauge& unstored_gauge_;
  PeriodicTimer tick_timer_;
};

}  // namespace privacy_relay::controller
