#include "controller/registry/change_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "controller/registry/guarded_store_call.h"
#include "protocol/direct_overrides.h"
#include "protocol/stream_record.h"

namespace privacy_relay::registry {
namespace {

constexpr Duration kTickPeriod = 50ms;
// Finds batches whose writer failed before it told the other controllers, and a store rollback.
constexpr Duration kPollPeriod = 1s;
// A log entry is deleted after one to two periods.
constexpr Duration kTrimPeriod = 30s;
// These limits bound the time that decoding one response blocks the event loop.
constexpr std::size_t kMaxFacesPerRead = 256;
constexpr std::size_t kMaxStreamRecordsPerRead = 1024;
constexpr std::int64_t kMinLogEntriesPerRead = 2;
constexpr std::int64_t kMaxLogEntriesPerRead = 64;
constexpr std::size_t kTargetLogBytesPerRead = std::size_t{128} << 10U;
constexpr std::size_t kMaxRecentBatchCount = 16'384;
// Nodes repeat their reports, so further histories are verified by a later read.
constexpr std::size_t kMaxUnverifiedHistoryCount = 64;

// Indices in StoreResult::ranges.
constexpr std::size_t kHeadRange = 0;
constexpr std::size_t kLogRange = 1;
constexpr std::size_t kRestoresRange = 2;
constexpr std::size_t kFirstHistoryRange = 3;  // One for each required position. The records follow.

bool is_same_position(const wire::LogPosition& first, const wire::LogPosition& second) {
  return first.revision() == second.revision() && first.batch_id() == second.batch_id();
}

std::string describe_divergence(std::uint64_t revision) {
  return fmt::format("the store's history differs from this controller's at revision {}", revision);
}

}  // namespace

std::string describe_unreadable_record(CreatorId creator) {
  const std::string subject =
      creator == kOverridesRecordId ? "the overrides"
      : is_stream_record_id(creator)
          ? fmt::format("the streams of creator {}", to_integer(list_record_creators(creator)[0]))
          : fmt::format("creator {}", to_integer(creator));
  return fmt::format("the store is damaged: its record of {} cannot be decrypted", subject);
}

ChangeLog::ChangeLog(Runtime& runtime, store::Store& store, RecordCache& cache, std::size_t controller_index,
                     std::string_view face_key, LocalRecord* local_record, EventEncoder encode_events,
                     Callbacks callbacks, const Metrics& metrics)
    : runtime_(runtime),
      store_(store),
      cache_(cache),
      controller_index_(controller_index),
      cipher_(runtime, face_key),
      local_record_(local_record),
      encode_events_(encode_events),
      callbacks_(std::move(callbacks)),
      store_error_counter_(metrics.add_counter("registry_store_errors_total", "Failed store transactions.")),
      append_conflict_counter_(metrics.add_counter("registry_append_conflicts_total",
                                                   "Batches that were rebuilt after a failed condition.")),
      batch_counter_(
          metrics.add_counter("registry_batches_total", "Batches that this controller committed.")),
      gap_counter_(metrics.add_counter("registry_log_gaps_total",
                                       "Cache reloads because the log was trimmed before it was read.")),
      unreadable_record_counter_(metrics.add_counter("registry_unreadable_records_total",
                                                     "Reads of a stored record that failed decryption.")),
      log_read_limit_(kMinLogEntriesPerRead),
      next_poll_time_(runtime.now() + kPollPeriod),
      tick_timer_(runtime, kTickPeriod, [this] { on_tick(); }),
      trim_timer_(runtime, kTrimPeriod, [this] { trim_log(); }) {
  if (local_record_ != nullptr) {
    backfilled_revision_ = local_record_->get_initial_state().last_write_revision;
    for (const wire::LogPosition& position : local_record_->get_initial_state().positions) {
      observe_position(position);
    }
  }
  start_read();
}

void ChangeLog::on_tick() {
  // A revision is often observed just before its batch arrives from the writer, hence the delay of a tick.
  const bool has_missed_batch =
      std::exchange(observed_revision_at_last_tick_, observed_revision_) > get_revision() && alarm_.empty();
  const bool has_unknown_history = std::ranges::any_of(
      unverified_revisions_, [this](const auto& entry) { return entry.second <= get_revision(); });
  if (has_missed_batch || has_unknown_history || runtime_.now() >= next_poll_time_) {
    next_poll_time_ = runtime_.now() + kPollPeriod;
    ++requested_barrier_id_;
  }
  is_backing_off_ = false;
  start_read();
}

std::uint64_t ChangeLog::request_barrier() {
  return ++requested_barrier_id_;
}

void ChangeLog::observe_position(const wire::LogPosition& position) {
  observed_revision_ = std::max(observed_revision_, position.revision());
  const auto verified = verified_revisions_.find(position.history_id());
  if (position.history_id() == 0 ||
      (verified != verified_revisions_.end() && position.revision() <= verified->second)) {
    return;
  }
  if (unverified_revisions_.size() < kMaxUnverifiedHistoryCount ||
      unverified_revisions_.contains(position.history_id())) {
    std::uint64_t& revision = unverified_revisions_[position.history_id()];
    revision = std::max(revision, position.revision());
  }
}

std::vector<wire::LogPosition> ChangeLog::list_unverified_positions() const {
  std::vector<wire::LogPosition> positions;
  if (is_behind()) {
    positions.push_back(make_position(observed_revision_, 0));
  }
  for (const auto& [history_id, revision] : unverified_revisions_) {
    positions.push_back(make_position(revision, history_id));
  }
  if (!alarm_.empty()) {
    positions.push_back(position_);
  }
  return positions;
}

void ChangeLog::set_verified(const wire::LogPosition& position) {
  std::uint64_t& revision = verified_revisions_[position.history_id()];
  revision = std::max(revision, position.revision());
  if (const auto entry = unverified_revisions_.find(position.history_id());
      entry != unverified_revisions_.end() && entry->second <= revision) {
    unverified_revisions_.erase(entry);
  }
}

void ChangeLog::start_read() {
  const bool needs_barrier = requested_barrier_id_ > completed_barrier_id_ || !alarm_.empty();
  if (is_read_in_flight_ || is_backing_off_ ||
      !(needs_barrier || is_catching_up_ || cache_.has_load_requests())) {
    return;
  }
  Read read{.send_time = runtime_.now(),
            .position = position_,
            .required_positions = list_unverified_positions(),
            .barrier_id = needs_barrier ? requested_barrier_id_ : 0,
            .creators = cache_.take_load_batch(kMaxFacesPerRead, kMaxStreamRecordsPerRead)};
  read.required_positions.push_back(position_);
  store::StoreTransaction transaction;
  if (needs_barrier) {
    transaction.puts.push_back({get_barrier_key(controller_index_), ""});
  }
  transaction.reads.push_back({.begin_key = get_head_key()});
  transaction.reads.push_back({.begin_key = get_log_key(backfilled_revision_.value_or(get_revision()) + 1),
                               .end_key = get_log_key(std::numeric_limits<std::uint64_t>::max()),
                               .limit = log_read_limit_});
  transaction.reads.push_back({.begin_key = get_restores_key()});
  for (const wire::LogPosition& position : read.required_positions) {
    transaction.reads.push_back({.begin_key = get_history_key(position.history_id())});
  }
  for (const CreatorId creator : read.creators) {
    transaction.reads.push_back({.begin_key = get_record_key(creator)});
  }
  if (std::ranges::count(read.creators, kOverridesRecordId) > 0) {
    transaction.reads.push_back({.begin_key = get_initial_overrides_key()});
  }
  is_read_in_flight_ = true;
  is_catching_up_ = false;
  execute_guarded(
      store_, lifetime_, std::move(transaction),
      [this, read = std::move(read)](const store::StoreResult& result) { on_read_result(read, result); });
}

void ChangeLog::on_read_result(const Read& read, const store::StoreResult& result) {
  is_read_in_flight_ = false;
  if (!result.error.empty()) {
    store_error_counter_.Increment();
    is_backing_off_ = true;
  } else {
    const bool was_verified = is_store_verified();
    const std::string inconsistency = apply_snapshot(read, result);
    if (read.barrier_id != 0) {
      set_alarm(inconsistency);
      barrier_time_ = read.send_time;
      is_backing_off_ = is_backing_off_ || (!inconsistency.empty() && !is_catching_up_);
    } else if (!inconsistency.empty()) {
      ++requested_barrier_id_;  // Only a read through consensus can tell a stale reply from a rollback.
    }
    if (is_store_verified() != was_verified) {
      callbacks_.on_verification_change(!was_verified);
    }
  }
  for (const CreatorId creator : read.creators) {
    cache_.finish_load(creator);
  }
  start_read();
  callbacks_.on_progress();
}

std::string ChangeLog::verify_history(const Read& read, const store::StoreResult& result,
                                      StoreHistory& history) {
  for (const store::StoreEntry& entry : result.ranges[kHeadRange]) {
    std::string error;
    const std::optional<wire::LogPosition> position = decode_head(cipher_, entry, error);
    if (!position) {
      return error;
    }
    history.head = *position;
  }
  for (std::size_t index = kRestoresRange; index < kFirstHistoryRange + read.required_positions.size();
       ++index) {
    for (const store::StoreEntry& entry : result.ranges[index]) {
      if (!history.add_entry(entry.key, entry.value)) {
        return fmt::format("the store key {} is malformed", entry.key);
      }
    }
  }
  for (const wire::LogPosition& position : read.required_positions) {
    if (!history.contains_position(position)) {
      return history.describe_missing_position(position);
    }
  }
  return {};
}

std::string ChangeLog::apply_snapshot(const Read& read, const store::StoreResult& result) {
  StoreHistory history;
  if (std::string error = verify_history(read, result, history); !error.empty()) {
    return error;
  }
  for (const wire::RestoreList::Restore& restore : history.restores.restores()) {
    if (restore.first_stream_id() > last_restore_.first_stream_id()) {
      last_restore_ = restore;
    }
  }
  const wire::LogPosition& head = history.head;
  if (!is_ready_) {
    if (backfill_local_record(result.ranges[kLogRange], head.revision())) {
      return {};  // The barrier is not complete, so another read follows.
    }
    backfilled_revision_.reset();
    skip_to_head(history);
    is_ready_ = true;
  } else if (std::string error = apply_log_entries(read, result.ranges[kLogRange], history); !error.empty()) {
    return error;
  }
  if (head.revision() == get_revision()) {
    if (!is_same_position(head, position_)) {
      return describe_divergence(get_revision());
    }
    head_store_revision_ =
        result.ranges[kHeadRange].empty() ? 0 : result.ranges[kHeadRange].front().modification_revision;
  }
  for (const wire::LogPosition& position : read.required_positions) {
    if (position.revision() <= get_revision()) {
      set_verified(position);
    }
  }
  if (!alarm_.empty() && is_behind() && head.revision() > get_revision()) {
    // An earlier process of this controller may have confirmed the writes that it has not applied yet.
    is_catching_up_ = true;
    return "the store is repaired, and this controller is still applying its log";
  }
  if (head.revision() > get_revision()) {
    is_catching_up_ = true;
  } else {
    completed_barrier_id_ = std::max(completed_barrier_id_, read.barrier_id);
  }
  fill_records(read, result, head.revision());
  return {};
}

// A batch can commit while no controller runs, and the retry of its write is acknowledged afterwards.
bool ChangeLog::backfill_local_record(const std::vector<store::StoreEntry>& entries,
                                      std::uint64_t head_revision) {
  if (!backfilled_revision_ || entries.empty()) {
    return false;
  }
  for (const store::StoreEntry& entry : entries) {
    const auto batch = decode_value<wire::LogBatch>(cipher_, entry.key, entry.value);
    if (!batch) {
      spdlog::error("the log entry {} cannot be decrypted, so the change record lacks it", entry.key);
      return false;
    }
    local_record_->record_batch(*batch);
    backfilled_revision_ = get_end_position(*batch).revision();
  }
  const bool has_more_entries = backfilled_revision_ < head_revision;
  adapt_read_limit(entries, has_more_entries);
  return has_more_entries;
}

void ChangeLog::adapt_read_limit(const std::vector<store::StoreEntry>& entries, bool has_more_entries) {
  std::size_t byte_count = 0;
  for (const store::StoreEntry& entry : entries) {
    byte_count += entry.value.size();
  }
  log_read_limit_ = has_more_entries && byte_count < kTargetLogBytesPerRead
                        ? std::min(2 * log_read_limit_, kMaxLogEntriesPerRead)
                        : kMinLogEntriesPerRead;
}

std::string ChangeLog::apply_log_entries(const Read& read, const std::vector<store::StoreEntry>& entries,
                                         const StoreHistory& history) {
  const wire::LogPosition& head = history.head;
  const bool has_gap = entries.empty() || entries.front().key != get_log_key(read.position.revision() + 1);
  if (has_gap && head.revision() > get_revision()) {
    if (!alarm_.empty() && position_.history_id() == 0 && get_revision() > 0) {
      // Without a history ID or the entries, nothing proves that the store has the lost writes again.
      return fmt::format(
          "the log after revision {} is trimmed; restart this controller if the store is repaired",
          get_revision());
    }
    const std::uint64_t previous_revision = get_revision();
    gap_counter_.Increment();
    skip_to_head(history);
    callbacks_.on_gap(previous_revision);
    return {};
  }
  for (const store::StoreEntry& entry : entries) {
    const auto batch = decode_value<wire::LogBatch>(cipher_, entry.key, entry.value);
    if (!batch) {
      return fmt::format("the log entry {} cannot be decrypted", entry.key);
    }
    if (is_next_batch(*batch)) {
      apply_batch(*batch, entry.modification_revision);
    } else if (get_end_position(*batch).revision() > get_revision()) {
      return describe_divergence(get_revision());
    }
  }
  adapt_read_limit(entries, head.revision() > get_revision());
  return {};
}

void ChangeLog::fill_records(const Read& read, const store::StoreResult& result,
                             std::uint64_t read_revision) {
  for (std::size_t index = 0; index < read.creators.size(); ++index) {
    const std::vector<store::StoreEntry>& entries =
        result.ranges[kFirstHistoryRange + read.required_positions.size() + index];
    const bool was_unreadable = unreadable_creators_.erase(read.creators[index]) > 0;
    if (entries.empty()) {
      wire::FaceRecord unregistered;
      unregistered.set_creator_id(to_integer(read.creators[index]));
      if (read.creators[index] == kOverridesRecordId && !result.ranges.back().empty()) {
        unregistered.set_reference(result.ranges.back().front().value);
      }
      cache_.fill_record(unregistered, read_revision);
    } else if (const auto record =
                   decode_value<wire::FaceRecord>(cipher_, entries[0].key, entries[0].value)) {
      cache_.fill_record(*record, read_revision);
    } else {
      if (!was_unreadable) {
        spdlog::error("the stored face record {} cannot be decrypted", entries[0].key);
      }
      unreadable_creators_.insert(read.creators[index]);
      unreadable_record_counter_.Increment();
      is_backing_off_ = true;
    }
  }
}

void ChangeLog::append_batch(std::vector<wire::FaceRecord> records,
                             const std::vector<CreatorId>& absent_creators,
                             std::function<void(bool)> on_done) {
  const auto committed = std::make_shared<wire::CommittedBatch>();
  wire::LogBatch& batch = *committed->mutable_batch();
  *batch.mutable_previous() = position_;
  batch.set_batch_id(runtime_.generate_random());
  if (history_id_ == 0) {
    history_id_ = batch.batch_id();
  }
  batch.set_history_id(history_id_);
  std::string events;
  const std::uint64_t time_ms = runtime_.get_wall_time() / 1ms;
  for (wire::FaceRecord& record : records) {
    if (encode_events_ != nullptr) {
      events += encode_events_(cache_.find_record(CreatorId{record.creator_id()}), record, time_ms);
    }
    *batch.add_records() = std::move(record);
  }
  // The condition on the head proves that the cache, against which the writes were checked, is current.
  store::StoreTransaction transaction{.conditions = {{get_head_key(), head_store_revision_}},
                                      .puts = encode_batch(cipher_, batch),
                                      .deletions = list_erased_keys(batch)};
  if (!events.empty()) {
    const std::string key = get_outbox_key(get_end_position(batch).revision());
    transaction.puts.push_back({key, cipher_.encrypt_value(key, events)});
  }
  for (const CreatorId creator : absent_creators) {
    transaction.conditions.push_back({get_record_key(creator), 0});
  }
  execute_guarded(store_, lifetime_, std::move(transaction),
                  [this, committed, on_done = std::move(on_done)](const store::StoreResult& result) {
                    const bool is_committed = result.error.empty() && result.conditions_held;
                    if (is_committed) {
                      batch_counter_.Increment();
                      committed->set_store_revision(result.revision);
                      callbacks_.on_commit(*committed);
                      apply_committed_batch(*committed);
                    } else {
                      (result.error.empty() ? append_conflict_counter_ : store_error_counter_).Increment();
                    }
                    on_done(is_committed);
                  });
}

void ChangeLog::apply_committed_batch(const wire::CommittedBatch& committed) {
  const std::uint64_t end_revision = get_end_position(committed.batch()).revision();
  observe_position(get_end_position(committed.batch()));
  if (is_ready_ && alarm_.empty() && is_next_batch(committed.batch())) {
    apply_batch(committed.batch(), committed.store_revision());
    callbacks_.on_progress();
  } else if (end_revision > get_revision() && alarm_.empty()) {
    is_catching_up_ = true;
    start_read();
  }
}

bool ChangeLog::is_next_batch(const wire::LogBatch& batch) const {
  return is_same_position(batch.previous(), position_);
}

void ChangeLog::apply_batch(const wire::LogBatch& batch, std::int64_t store_revision) {
  set_position(get_end_position(batch));
  head_store_revision_ = store_revision;
  for (const wire::FaceRecord& record : batch.records()) {
    cache_.apply_change(record);
  }
  if (local_record_ != nullptr) {
    local_record_->record_batch(batch);
  }
}

void ChangeLog::skip_to_head(const StoreHistory& history) {
  recent_batch_ids_.clear();
  set_position(history.head);
  cache_.skip_to_revision(history.head.revision());
  if (local_record_ != nullptr) {
    local_record_->record_head(history.head, history.restores);
  }
}

void ChangeLog::set_position(const wire::LogPosition& position) {
  position_ = position;
  set_verified(position);
  recent_batch_ids_[position.revision()] = position.batch_id();
  if (recent_batch_ids_.size() > kMaxRecentBatchCount) {
    recent_batch_ids_.erase(recent_batch_ids_.begin());
  }
}

bool ChangeLog::is_diverged(std::uint64_t revision, std::uint64_t batch_id) const {
  if (recent_batch_ids_.empty() || revision < recent_batch_ids_.begin()->first || revision > get_revision()) {
    return false;
  }
  const auto entry = recent_batch_ids_.find(revision);
  return entry == recent_batch_ids_.end() || entry->second != batch_id;
}

void ChangeLog::set_alarm(const std::string& alarm) {
  if (alarm == alarm_) {
    return;
  }
  alarm_ = alarm;
  if (alarm.empty()) {
    spdlog::warn("registry alarm cleared at revision {}", get_revision());
  } else {
    spdlog::critical("registry alarm: {}", alarm);
  }
}

void ChangeLog::trim_log() {
  const std::uint64_t revision = std::exchange(next_trim_revision_, get_revision());
  if (revision <= trimmed_revision_ || !alarm_.empty()) {
    return;
  }
  execute_guarded(store_, lifetime_, {.deletions = {{get_log_key(0), get_log_key(revision + 1)}}},
                  [this, revision](const store::StoreResult& result) {
                    if (result.error.empty()) {
                      trimmed_revision_ = revision;
                    } else {
                      store_error_counter_.Increment();
                    }
                  });
}

}  // namespace privacy_relay::registry
