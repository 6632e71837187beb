#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "foundation/base/types.h"
#include "protocol/registry.pb.h"

namespace privacy_relay::registry {

// The records of some creators, all as of one log revision. Pinned creators are never evicted; the others
// are evicted in least-recently-used order.
class RecordCache {
 public:
  // `on_record` is invoked when a record is loaded or changes. It must not pin or unpin.
  RecordCache(std::size_t max_idle_bytes, std::function<void(const wire::FaceRecord&)> on_record);

  void pin_creator(CreatorId creator);
  void unpin_creator(CreatorId creator);
  // The pointer is valid until the next non-const call.
  [[nodiscard]] const wire::FaceRecord* find_record(CreatorId creator) const;
  // Like find_record(), but a miss is queued for take_load_batch(). Requires that `creator` is pinned.
  const wire::FaceRecord* request_record(CreatorId creator);

  [[nodiscard]] bool has_load_requests() const {
    return !face_queue_.empty() || !stream_record_queue_.empty();
  }
  [[nodiscard]] std::size_t count_missing_records() const { return missing_creators_.size(); }
  // Dequeues up to that many faces and stream records. Each must later be passed to finish_load().
  [[nodiscard]] std::vector<CreatorId> take_load_batch(std::size_t max_face_count,
                                                       std::size_t max_stream_record_count);
  // Queues `creator` again if its record is still missing.
  void finish_load(CreatorId creator);
  // Returns the creators that have become missing since the previous call.
  [[nodiscard]] std::vector<CreatorId> take_new_misses() { return std::exchange(new_misses_, {}); }
  // Returns up to `max_count` missing creators, continuing where the previous call stopped.
  [[nodiscard]] std::vector<CreatorId> get_next_missing_creators(std::size_t max_count);
  // Offers a record that was read at `read_revision`. It is ignored unless it is provably current.
  void fill_record(const wire::FaceRecord& record, std::uint64_t read_revision);

  // Advances to the revision of `record`, which must be the log's next one.
  void apply_change(const wire::FaceRecord& record);
  // Advances without the changes in between, which invalidates every record.
  void skip_to_revision(std::uint64_t revision);

  [[nodiscard]] std::uint64_t get_revision() const { return revision_; }
  // Above 0. While it stays the same, so does the result of find_record() for every pinned creator.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }
  [[nodiscard]] std::size_t get_entry_count() const { return entries_.size(); }

 private:
  struct Entry {
    wire::FaceRecord record;
    std::uint64_t generation = 0;          // The record is valid if this equals generation_.
    std::uint64_t insertion_revision = 0;  // Every later change has been applied to this entry.
    std::size_t pin_count = 0;
    std::list<CreatorId>::iterator idle_position;  // Valid if pin_count is 0.
  };

  [[nodiscard]] absl::btree_set<CreatorId>& get_load_queue(CreatorId record_id);
  Entry& pin_entry(CreatorId creator);
  void set_record(Entry& entry, const wire::FaceRecord& record);
  [[nodiscard]] static std::size_t estimate_bytes(const Entry& entry);

  std::size_t max_idle_bytes_;
  std::function<void(const wire::FaceRecord&)> on_record_;
  std::uint64_t revision_ = 0;
  std::uint64_t skipped_revision_ = 0;
  std::uint64_t generation_ = 1;
  absl::flat_hash_map<CreatorId, std::unique_ptr<Entry>> entries_;
  std::list<CreatorId> idle_creators_;  // Least recently used first.
  std::size_t idle_bytes_ = 0;
  absl::btree_set<CreatorId> missing_creators_;  // Pinned, requested and not loaded.
  // The missing records without a store read in flight. No face waits behind the stream records of a storm.
  absl::btree_set<CreatorId> face_queue_;
  absl::btree_set<CreatorId> stream_record_queue_;
  std::vector<CreatorId> new_misses_;
  std::uint64_t change_count_ = 1;
  CreatorId missing_cursor_{};
  CreatorId face_cursor_{};
  CreatorId stream_record_cursor_{};
};

}  // namespace privacy_relay::registry
