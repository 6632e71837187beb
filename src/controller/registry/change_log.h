#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "controller/registry/local_record.h"
#include "controller/registry/record_cache.h"
#include "controller/registry/registry.h"
#include "controller/registry/store_format.h"
#include "controller/registry/store_history.h"
#include "foundation/base/metrics.h"

namespace privacy_relay::registry {

[[nodiscard]] std::string describe_unreadable_record(CreatorId creator);

// Follows the ordered change log in the store and applies it to a RecordCache. It also loads the records
// that the cache requests, trims the log, and refuses a store that has lost committed writes.
class ChangeLog {
 public:
  struct Callbacks {
    // The revision, the cache, the completed barrier or the alarm may have changed.
    std::function<void()> on_progress;
    // The changes after `previous_revision` were trimmed before they were read; the cache is now empty.
    std::function<void(std::uint64_t previous_revision)> on_gap;
    // A batch that this controller appended has committed.
    std::function<void(const wire::CommittedBatch&)> on_commit;
    // is_store_verified() has changed.
    std::function<void(bool is_verified)> on_verification_change;
  };

  // `local_record` and `encode_events` may be null.
  ChangeLog(Runtime& runtime, store::Store& store, RecordCache& cache, std::size_t controller_index,
            std::string_view face_key, LocalRecord* local_record, EventEncoder encode_events,
            Callbacks callbacks, const Metrics& metrics);

  // Starts a store read if one is needed and none is in flight. Call it after requesting records.
  void start_read();
  // Returns an ID for is_barrier_complete(), which becomes true once the cache includes every write that
  // committed before this call.
  [[nodiscard]] std::uint64_t request_barrier();
  [[nodiscard]] bool is_barrier_complete(std::uint64_t id) const { return completed_barrier_id_ >= id; }

  // Commits `records`, whose revisions follow get_revision(), unless the log has advanced or a creator in
  // `absent_creators` has a record. After an error, `on_done` gets false but the batch may still commit.
  void append_batch(std::vector<wire::FaceRecord> records, const std::vector<CreatorId>& absent_creators,
                    std::function<void(bool is_committed)> on_done);
  void apply_committed_batch(const wire::CommittedBatch& committed);
  // Records that another node has seen `position`. The store must then contain it too.
  void observe_position(const wire::LogPosition& position);
  // The observed positions that this controller has not reached or not found in the store. During an alarm,
  // its own is among them.
  [[nodiscard]] std::vector<wire::LogPosition> list_unverified_positions() const;
  [[nodiscard]] bool has_unverified_positions() const {
    return !unverified_revisions_.empty() || is_behind();
  }

  // False until the head has been read through consensus.
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  // When the last read that went through consensus was sent.
  [[nodiscard]] TimePoint get_barrier_time() const { return barrier_time_; }
  [[nodiscard]] bool is_store_verified() const { return is_ready_ && alarm_.empty(); }
  [[nodiscard]] bool is_behind() const { return observed_revision_ > get_revision(); }
  [[nodiscard]] std::uint64_t get_revision() const { return position_.revision(); }
  [[nodiscard]] const wire::LogPosition& get_position() const { return position_; }
  // True if this controller's recent history covers `revision` and no batch `batch_id` ended there.
  [[nodiscard]] bool is_diverged(std::uint64_t revision, std::uint64_t batch_id) const;
  // Empty if the store was never restored.
  [[nodiscard]] const wire::RestoreList::Restore& get_last_restore() const { return last_restore_; }
  [[nodiscard]] const std::string& get_alarm() const { return alarm_; }
  // Those whose stored record could not be decrypted at its last read.
  [[nodiscard]] const std::set<CreatorId>& get_unreadable_creators() const { return unreadable_creators_; }

 private:
  // The state when a read was sent.
  struct Read {
    TimePoint send_time;
    wire::LogPosition position;
    std::vector<wire::LogPosition> required_positions;
    std::uint64_t barrier_id = 0;  // 0 if the read bypasses consensus and may be stale.
    std::vector<CreatorId> creators;
  };

  void on_tick();
  void on_read_result(const Read& read, const store::StoreResult& result);
  // These return the inconsistency that they find, or an empty string.
  [[nodiscard]] std::string apply_snapshot(const Read& read, const store::StoreResult& result);
  [[nodiscard]] std::string verify_history(const Read& read, const store::StoreResult& result,
                                           StoreHistory& history);
  [[nodiscard]] std::string apply_log_entries(const Read& read, const std::vector<store::StoreEntry>& entries,
                                              const StoreHistory& history);
  // Returns true if the local record needs further entries to reach `head_revision`.
  [[nodiscard]] bool backfill_local_record(const std::vector<store::StoreEntry>& entries,
                                           std::uint64_t head_revision);
  void adapt_read_limit(const std::vector<store::StoreEntry>& entries, bool has_more_entries);
  void fill_records(const Read& read, const store::StoreResult& result, std::uint64_t read_revision);
  [[nodiscard]] bool is_next_batch(const wire::LogBatch& batch) const;
  void apply_batch(const wire::LogBatch& batch, std::int64_t store_revision);
  void skip_to_head(const StoreHistory& history);
  void set_verified(const wire::LogPosition& position);
  void set_position(const wire::LogPosition& position);
  void set_alarm(const std::string& alarm);
  void trim_log();

  Runtime& runtime_;
  store::Store& store_;
  RecordCache& cache_;
  std::size_t controller_index_;
  RecordCipher cipher_;
  LocalRecord* local_record_;
  EventEncoder encode_events_;
  Callbacks callbacks_;
  prometheus::Counter& store_error_counter_;
  prometheus::Counter& append_conflict_counter_;
  prometheus::Counter& batch_counter_;
  prometheus::Counter& gap_counter_;
  prometheus::Counter& unreadable_record_counter_;

  std::uint64_t history_id_ = 0;  // Of the batches that this process appends: the ID of the first one.
  wire::LogPosition position_;
  absl::btree_map<std::uint64_t, std::uint64_t> recent_batch_ids_;  // By end revision, without gaps.
  std::int64_t head_store_revision_ = 0;  // The head key's modification revision at position_.
  wire::RestoreList::Restore last_restore_;
  bool is_ready_ = false;
  std::string alarm_;
  std::set<CreatorId> unreadable_creators_;
  RevisionsByHistory verified_revisions_;  // position_ is a successor of each.
  RevisionsByHistory unverified_revisions_;
  // Until the log is ready: the local record has the writes up to this revision.
  std::optional<std::uint64_t> backfilled_revision_;
  std::uint64_t observed_revision_ = 0;
  std::uint64_t observed_revision_at_last_tick_ = 0;

  bool is_read_in_flight_ = false;
  bool is_backing_off_ = false;  // No read starts before the next tick.
  bool is_catching_up_ = false;
  std::int64_t log_read_limit_;
  std::uint64_t requested_barrier_id_ = 1;
  std::uint64_t completed_barrier_id_ = 0;
  TimePoint next_poll_time_;
  TimePoint barrier_time_ = TimePoint::min();

  std::uint64_t trimmed_revision_ = 0;
  std::uint64_t next_trim_revision_ = 0;
  PeriodicTimer tick_timer_;
  PeriodicTimer trim_timer_;
  // Store callbacks hold a weak reference, because the Store may outlive this object.
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace privacy_relay::registry
