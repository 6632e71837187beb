#include "controller/backup/store_restore.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>
#include <stdexcept>
#include <utility>

#include "controller/backup/person_digests.h"
#include "controller/backup/revision_marker.h"
#include "controller/backup/shard_recovery.h"
#include "controller/leases/stored_groups.h"
#include "controller/records.pb.h"
#include "controller/registry/key_scanner.h"
#include "controller/registry/shard_ownership.h"
#include "controller/registry/store_format.h"
#include "protocol/direct_overrides.h"
#include "protocol/stream_record.h"

namespace privacy_relay::backup {
namespace {

using namespace std::chrono;

constexpr const char* kLeaderKey = "controller/leader";
// The start of the head during a load. It is no StoredHead, so controllers refuse the partial content.
constexpr const char* kLoadMarker = "restoring";
constexpr std::size_t kCreatorsPerTransaction = 500;
// A restore moves the revision to the Unix time in these units, which exceeds every revision of a history
// that no record knows: the registry commits far fewer writes in a second.
constexpr std::uint64_t kRevisionsPerSecond = std::uint64_t{1} << 20U;
// Likewise the term, which is the high 24 bits of a stream ID, moves to the minutes since this day.
constexpr sys_days kTermEpoch = 2026y / January / 1;
// If the clock is behind the last restore of a backup, that history's length is unknown. This allows for 9e10
// writes and 1,440 elections.
constexpr hours kClockErrorMargin{24};
constexpr std::size_t kMaxControllerCount = 9;
// For elections and starts of controllers that no record has.
constexpr std::uint64_t kTermMargin = 1000;

std::uint64_t generate_history_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

class Restore {
 public:
  Restore(const TransactionExecutor& execute, registry::RecordCipher& cipher, const RestoreOptions& options)
      : execute_(execute), cipher_(cipher), options_(options), head_(read_entry(registry::get_head_key())) {}

  RestoreSummary run() {
    read_content();
    read_records();
    select_shards();
    skip_earlier_restore();
    raise_term(std::max(changes_.progress.term, std::as_const(shards_).get_moves().min_term()));
    if (needs_load_) {
      load_backup();
    }
    const auto unix_seconds = static_cast<std::uint64_t>(time_.time_since_epoch() / 1s);
    summary_.new_revision =
        (std::max(get_known_revision() / kRevisionsPerSecond + 1, unix_seconds) + 1) * kRevisionsPerSecond;
    replay_writes();
    write_shards();
    mark_backup();
    finish_restore();
    return summary_;
  }

 private:
  store::StoreEntry read_entry(const std::string& key) {
    const store::StoreResult result = execute_({.reads = {{.begin_key = key}}});
    return result.ranges[0].empty() ? store::StoreEntry{key} : result.ranges[0].front();
  }

  wire::FaceRecord read_overrides() {
    const store::StoreEntry entry = read_entry(registry::get_record_key(kOverridesRecordId));
    return entry.modification_revision == 0 ? wire::FaceRecord()
                                            : decode_face_record(cipher_, entry.key, entry.value);
  }

  [[nodiscard]] std::uint64_t get_known_revision() const {
    return std::max(content_.head.revision(), changes_.progress.revision);
  }

  void read_content() {
    const bool is_loading = head_.value.starts_with(kLoadMarker);
    if (!is_loading) {
      content_ = read_store_history(execute_, cipher_);
      content_overrides_ = read_overrides();
      repeated_restore_ = find_unused_restore();
    } else if (options_.backup_path.empty()) {
      throw std::runtime_error("the load of a backup was interrupted; repeat it with --input");
    }
    if (options_.backup_path.empty()) {
      return;
    }
    BackupSummary backup = verify_backup(cipher_, options_.backup_path);
    needs_load_ = is_loading || head_.modification_revision == 0;
    if (needs_load_) {
      content_ = std::move(backup.history);
      content_overrides_ = std::move(backup.overrides);
    } else if (!repeated_restore_ ||
               repeated_restore_->restored_revision() != backup.history.head.revision()) {
      throw std::runtime_error(
          "the store already has a registry; start its members with empty data directories");
    }
  }

  // Returns the restore that wrote the head, unless a controller has used it. It may have been interrupted
  // before it printed its summary.
  [[nodiscard]] std::optional<wire::RestoreList::Restore> find_unused_restore() const {
    const auto& restores = content_.restores.restores();
    if (restores.empty() || restores.rbegin()->new_revision() != content_.head.revision()) {
      return std::nullopt;
    }
    for (const std::vector<std::filesystem::path>& paths : options_.record_paths) {
      for (const std::filesystem::path& path : paths) {
        if (RevisionMarker(path).get_revision() >= content_.head.revision()) {
          return std::nullopt;
        }
      }
    }
    return *restores.rbegin();
  }

  void read_records() {
    registry::StoreHistory original = content_;
    if (repeated_restore_) {
      original.head = registry::make_position(repeated_restore_->restored_revision(), 0);
      auto& restores = *original.restores.mutable_restores();
      while (!restores.empty() && restores.rbegin()->new_revision() > original.head.revision()) {
        restores.RemoveLast();
      }
    }
    summary_.restored_revision = original.head.revision();
    changes_ = read_recorded_changes(options_.record_paths, original, !options_.backup_path.empty());
    if (options_.backup_path.empty() && head_.modification_revision == 0 && !changes_.newest_writes.empty() &&
        !options_.accepts_incomplete_record) {
      throw std::runtime_error(
          "the store has no registry, so every face would be lost; pass a backup with --input, or "
          "--accept-incomplete-record if there is none");
    }
    summary_.incompleteness = changes_.incompleteness;
    if (!summary_.incompleteness.empty() && !options_.accepts_incomplete_record) {
      throw std::runtime_error(
          summary_.incompleteness +
          ", so a deleted face could return; add the other controllers' state directories "
          "with --record, or pass --accept-incomplete-record");
    }
  }

  [[nodiscard]] ShardTable decode_table(const std::string& overrides, bool is_single_cell,
                                        std::string_view origin) const {
    std::optional<ShardTable> table = registry::decode_shard_table(overrides, options_.cell, is_single_cell);
    if (!table) {
      throw std::runtime_error(fmt::format("{} has a malformed record of the overrides and shards", origin));
    }
    if (table->get_cell() != options_.cell) {
      throw std::runtime_error(fmt::format("{} belongs to cell {}, expected cell {}", origin,
                                           to_integer(table->get_cell()), to_integer(options_.cell)));
    }
    return std::move(*table);
  }

  void select_shards() {
    const bool is_single_cell = !options_.fetch_other_tables || content_.head.revision() > 0 ||
                                (options_.cell == CellId{} && get_known_revision() > 0);
    shards_ = decode_table(content_overrides_.reference(), is_single_cell,
                           needs_load_ ? "the backup" : "the store");
    if (const auto write = changes_.newest_writes.find(to_integer(kOverridesRecordId));
        write != changes_.newest_writes.end() && !includes_write(content_overrides_, write->second)) {
      shards_ = decode_table(write->second.content, true, "a change record");
    }
    if (!summary_.incompleteness.empty() && options_.fetch_other_tables) {
      const std::string recorded_shards = shards_.serialize();
      reconcile_shards(shards_, options_.fetch_other_tables());
      has_unrecorded_shards_ = shards_.serialize() != recorded_shards;
    }
    reset_moves(shards_, history_id_);
  }

  void write_shards() {
    wire::FaceRecord record = read_overrides();
    wire::OverrideList list;
    list.ParseFromString(record.version() > 0 ? record.reference()
                                              : read_entry(registry::get_initial_overrides_key()).value);
    if (shards_.serialize() == (list.shard_table().empty() ? ShardTable::create_for_single_cell().serialize()
                                                           : list.shard_table())) {
      return;
    }
    list.set_shard_table(shards_.serialize());
    record.set_creator_id(to_integer(kOverridesRecordId));
    record.set_version(summary_.new_revision);
    record.set_reference(list.SerializeAsString());
    const std::string key = registry::get_record_key(kOverridesRecordId);
    write_entries({{key, cipher_.encrypt_value(key, record.SerializeAsString())}});
  }

  // Without complete records, only the markers in the backup's directory record the earlier restores.
  void skip_earlier_restore() {
    if (options_.backup_path.empty() || summary_.incompleteness.empty()) {
      return;
    }
    const std::filesystem::path directory = std::filesystem::absolute(options_.backup_path).parent_path();
    changes_.progress.term =
        std::max(changes_.progress.term, find_highest_marked_revision(directory, "term"));
    const std::uint64_t revision = find_highest_marked_revision(directory);
    // A restore's revision is that of the second after its time.
    const sys_seconds earlier_time = sys_seconds(seconds(revision / kRevisionsPerSecond)) - 1s;
    if (time_ < earlier_time) {
      time_ = earlier_time + kClockErrorMargin;
    }
  }

  void mark_backup() const {
    try {
      if (!options_.backup_path.empty()) {
        RevisionMarker(std::filesystem::absolute(options_.backup_path))
            .raise_position(registry::make_position(summary_.new_revision, history_id_));
        RevisionMarker(std::filesystem::absolute(options_.backup_path), "term")
            .raise_position(registry::make_position(summary_.new_term, history_id_));
      }
    } catch (const std::runtime_error& error) {
      spdlog::warn("cannot record the restore beside the backup: {}", error.what());
    }
  }

  void raise_term(std::uint64_t known_term) {
    wire::LeaderRecord leader;
    leader.ParseFromString(read_entry(kLeaderKey).value);
    const auto minute_count =
        static_cast<std::uint64_t>(std::max<std::int64_t>((time_ - kTermEpoch) / 1min, 0));
    summary_.new_term =
        std::max({summary_.new_term, std::max(known_term, leader.term()) + kTermMargin, minute_count});
  }

  // The condition keeps a request that timed out from being applied after a later step.
  void write_entries(std::vector<store::StoreTransaction::Put> puts,
                     std::vector<store::StoreRange> deletions = {}) {
    const bool replaces_head = !puts.empty() && puts.back().key == head_.key;
    const std::string expected_head = replaces_head ? puts.back().value : head_.value;
    const store::StoreResult result = execute_({.conditions = {{head_.key, head_.modification_revision}},
                                                .puts = std::move(puts),
                                                .deletions = std::move(deletions),
                                                .reads = {{.begin_key = head_.key}}});
    head_ = result.ranges[0].empty() ? store::StoreEntry{head_.key} : result.ranges[0].front();
    // If only the reply to a replacement of the head was lost, its retry fails the condition.
    if (!result.conditions_held && (!replaces_head || head_.value != expected_head)) {
      throw std::runtime_error("another process wrote to the registry during the restore");
    }
  }

  void load_backup() {
    write_entries({{head_.key, fmt::format("{} {:x}: load", kLoadMarker, history_id_)}},
                  {{registry::get_record_key(CreatorId{0}), registry::get_record_key(CreatorId{UINT64_MAX})},
                   registry::make_prefix_range(registry::kHistoryPrefix)});
    read_backup(options_.backup_path, [this](std::vector<store::StoreTransaction::Put> entries) {
      std::erase_if(entries,
                    [this](const store::StoreTransaction::Put& entry) { return entry.key == head_.key; });
      write_entries(std::move(entries));
    });
    // A new head fails the condition of a delayed request of the load.
    write_entries({{head_.key, fmt::format("{} {:x}: replay", kLoadMarker, history_id_)}});
    raise_term(0);
  }

  void replay_writes() {
    std::vector<const RecordedWrite*> writes;
    writes.reserve(changes_.newest_writes.size());
    for (const auto& [creator_id, write] : changes_.newest_writes) {
      if (CreatorId{creator_id} == kOverridesRecordId || shards_.is_held(get_shard(CreatorId{creator_id}))) {
        writes.push_back(&write);
      }
    }
    for (std::size_t index = 0; index < writes.size(); index += kCreatorsPerTransaction) {
      replay_batch(
          std::span(writes).subspan(index, std::min(kCreatorsPerTransaction, writes.size() - index)));
    }
  }

  void replay_batch(std::span<const RecordedWrite* const> writes) {
    store::StoreTransaction read;
    for (const RecordedWrite* write : writes) {
      read.reads.push_back({.begin_key = registry::get_record_key(CreatorId{write->creator_id})});
    }
    const store::StoreResult stored = execute_(read);
    std::vector<store::StoreTransaction::Put> puts;
    for (std::size_t index = 0; index < writes.size(); ++index) {
      const RecordedWrite& write = *writes[index];
      const std::string& key = read.reads[index].begin_key;
      const std::vector<store::StoreEntry>& entries = stored.ranges[index];
      const wire::FaceRecord old_record =
          entries.empty() ? wire::FaceRecord() : decode_face_record(cipher_, key, entries[0].value);
      if (includes_write(old_record, write)) {
        continue;
      }
      const bool has_overrides = CreatorId{write.creator_id} == kOverridesRecordId;
      // With an incomplete record, a later write may have revoked any of them.
      const UnchangedPersons unchanged =
          has_overrides || !summary_.incompleteness.empty()
              ? UnchangedPersons()
              : select_unchanged_persons(old_record.reference(), write.content);
      if (!has_overrides && write.is_deletion) {
        ++summary_.replayed_deletion_count;
      } else if (!unchanged.reference.empty()) {
        if (!unchanged.is_complete) {
          summary_.lost_guest_creator_ids.push_back(write.creator_id);
        }
      } else if (!has_overrides) {
        summary_.lost_creator_ids.push_back(write.creator_id);
        if (entries.empty() && write.is_import && !changes_.has_diverged) {
          continue;  // Without a tombstone, a repetition of the import registers the same face again.
        }
      }
      wire::FaceRecord record;
      record.set_creator_id(write.creator_id);
      record.set_version(summary_.new_revision);
      record.set_reference(!has_overrides          ? unchanged.reference
                           : changes_.has_diverged ? merge_override_lists(old_record.reference())
                                                   : write.content);
      puts.push_back({key, cipher_.encrypt_value(key, record.SerializeAsString())});
    }
    write_entries(std::move(puts));
  }

  // True if the backup was still being copied when `write` was committed.
  [[nodiscard]] bool includes_write(const wire::FaceRecord& record, const RecordedWrite& write) const {
    return registry::get_record_revision(record) >= write.version && !record.reference().empty() &&
           !changes_.has_diverged && !is_from_earlier_attempt(record);
  }

  // That attempt may have had fewer change records.
  [[nodiscard]] bool is_from_earlier_attempt(const wire::FaceRecord& record) const {
    return !needs_load_ && (record.version() > content_.head.revision() ||
                            (repeated_restore_ && record.version() == content_.head.revision()));
  }

  // Concatenated messages parse as one that has the entries of all.
  [[nodiscard]] std::string merge_override_lists(const std::string& stored_list) const {
    return fmt::format("{}{}", stored_list, fmt::join(changes_.override_lists, ""));
  }

  // The lease groups belong to processes that have stopped. The rosters stay, because their relays may hold
  // direct overrides that no controller has.
  std::vector<store::StoreTransaction::Put> encode_groups() {
    std::vector<wire::StoredLeaseGroups> previous_groups = changes_.groups;
    previous_groups.resize(kMaxControllerCount);
    DirectOverrides direct_overrides;
    direct_overrides.add_entries(changes_.direct_overrides);
    // The start count is the high 24 bits of a lease serial, which a surviving relay must not see decrease.
    std::uint64_t start_count = summary_.new_term;
    for (std::size_t index = 0; index < kMaxControllerCount; ++index) {
      wire::StoredLeaseGroups stored;
      stored.ParseFromString(read_entry(registry::get_groups_key(index)).value);
      direct_overrides.add_entries(stored.direct_overrides());
      if (!registry::is_successor(previous_groups[index], stored)) {
        previous_groups[index] = stored;
      }
      start_count = std::max(start_count, previous_groups[index].start_count() + kTermMargin);
    }
    std::vector<store::StoreTransaction::Put> puts;
    for (std::size_t index = 0; index < kMaxControllerCount; ++index) {
      wire::StoredLeaseGroups groups;
      groups.set_start_count(start_count);
      groups.set_deployment_id(previous_groups[index].deployment_id());
      *groups.mutable_roster() = previous_groups[index].roster();
      *groups.mutable_direct_overrides() = direct_overrides.make_list();
      puts.push_back({registry::get_groups_key(index), groups.SerializeAsString()});
    }
    return puts;
  }

  void finish_restore() {
    std::vector<store::StoreTransaction::Put> puts = encode_groups();
    wire::RestoreList restores = content_.restores;
    wire::RestoreList::Restore& restore = *restores.add_restores();
    restore.set_restored_revision(summary_.restored_revision);
    // Records cannot reproduce a merge of two histories or tables, so no later restore may skip to its
    // revision.
    restore.set_branch_revision(changes_.has_diverged || has_unrecorded_shards_ ? summary_.new_revision
                                                                                : get_known_revision());
    restore.set_new_revision(summary_.new_revision);
    restore.set_time_ms(options_.time.time_since_epoch() / 1ms);
    restore.set_first_stream_id(summary_.new_term << kTermShift);
    puts.push_back({registry::get_restores_key(), restores.SerializeAsString()});
    wire::LeaderRecord leader;
    leader.set_term(summary_.new_term);
    leader.set_has_resigned(true);
    wire::LogBatch empty_batch;
    empty_batch.mutable_previous()->set_revision(summary_.new_revision);
    empty_batch.set_history_id(history_id_);
    puts.push_back({registry::get_history_key(history_id_), std::to_string(summary_.new_revision)});
    puts.push_back({kLeaderKey, leader.SerializeAsString()});
    puts.push_back(registry::encode_batch(cipher_, empty_batch).back());
    write_entries(std::move(puts), {{registry::get_log_key(0), registry::get_log_key(UINT64_MAX)}});
  }

  const TransactionExecutor& execute_;
  registry::RecordCipher& cipher_;
  const RestoreOptions& options_;
  sys_seconds time_ = floor<seconds>(options_.time);
  store::StoreEntry head_;
  std::uint64_t history_id_ = generate_history_id();
  registry::StoreHistory content_;  // Of the backup if needs_load_, and otherwise of the store.
  wire::FaceRecord content_overrides_;
  ShardTable shards_{options_.cell};
  bool has_unrecorded_shards_ = false;  // Other cells have corrected shards_.
  bool needs_load_ = false;
  std::optional<wire::RestoreList::Restore> repeated_restore_;
  RecordedChanges changes_;
  RestoreSummary summary_;
};

}  // namespace

RestoreSummary restore_store(const TransactionExecutor& execute, registry::RecordCipher& cipher,
                             const RestoreOptions& options) {
  return Restore(execute, cipher, options).run();
}

}  // namespace privacy_relay::backup
