#include "backup/store_restore.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "backup/revision_marker.h"
#include "controller/records.pb.h"
#include "protocol/direct_overrides.h"
#include "registry/store_format.h"

namespace privacy_relay::backup {
namespace {

using namespace std::chrono;

constexpr const char* kLeaderKey = "controller/leader";
// The head during a load. It is no StoredHead, so controllers refuse the partial content.
constexpr const char* kLoadMarker = "restoring";
constexpr std::size_t kCreatorsPerTransaction = 500;
// A restore moves the revision to the Unix time in these units, which exceeds every revision of a history
// that no record knows: the registry commits far fewer writes in a second.
constexpr std::uint64_t kRevisionsPerSecond = std::uint64_t{1} << 20U;
// Likewise the term, which is the high 24 bits of a stream ID, moves to the minutes since this day.
constexpr sys_days kTermEpoch = 2026y / January / 1;
constexpr std::size_t kMaxControllerCount = 9;
// For elections and starts of controllers that no record has.
constexpr std::uint64_t kTermMargin = 1000;

// Returns the first revision after `revision` whose write no record has.
std::optional<std::uint64_t> find_missing_revision(const RecordedChanges& changes, std::uint64_t revision) {
  const auto is_set_by_restore = [](std::uint64_t value) { return value % kRevisionsPerSecond == 0; };
  for (const auto& [first, last] : changes.revision_ranges) {
    if (first > revision + 1 && !is_set_by_restore(first - 1)) {
      return revision + 1;
    }
    revision = std::max(revision, last);
  }
  const bool lacks_tail =
      changes.progress.revision > revision && !is_set_by_restore(changes.progress.revision);
  return lacks_tail ? std::optional(revision + 1) : std::nullopt;
}

class Restore {
 public:
  Restore(const TransactionExecutor& execute, registry::RecordCipher& cipher, const RestoreOptions& options)
      : execute_(execute), cipher_(cipher), options_(options), head_(read_entry(registry::get_head_key())) {}

  RestoreSummary run() {
    summary_.restored_revision = find_restored_revision();
    read_records();
    raise_term(changes_.progress.term);
    if (!options_.backup_path.empty()) {
      load_backup();
    }
    const auto unix_seconds = static_cast<std::uint64_t>(options_.time.time_since_epoch() / 1s);
    const std::uint64_t known_revision = std::max(summary_.restored_revision, changes_.progress.revision);
    summary_.new_revision =
        (std::max(known_revision / kRevisionsPerSecond + 1, unix_seconds) + 1) * kRevisionsPerSecond;
    replay_writes();
    finish_restore();
    return summary_;
  }

 private:
  store::StoreEntry read_entry(const std::string& key) {
    const store::StoreResult result = execute_({.reads = {{.begin_key = key}}});
    return result.ranges[0].empty() ? store::StoreEntry{key} : result.ranges[0].front();
  }

  std::uint64_t find_restored_revision() {
    const bool has_registry = head_.modification_revision != 0 && head_.value != kLoadMarker;
    if (!options_.backup_path.empty()) {
      if (has_registry) {
        throw std::runtime_error(
            "the store already has a registry; start its members with empty data directories");
      }
      return verify_backup(cipher_, options_.backup_path).revision;
    }
    if (head_.value == kLoadMarker) {
      throw std::runtime_error("the load of a backup was interrupted; repeat it with --input");
    }
    return has_registry ? decode_head_revision(cipher_, head_.value) : 0;
  }

  // A write is acknowledged once a majority of controllers has it, so any majority of the records has them
  // all.
  void read_records() {
    std::size_t controller_count = 0;
    std::string marker_error;
    for (const std::vector<std::filesystem::path>& paths : options_.record_paths) {
      bool is_current = false;
      for (const std::filesystem::path& path : paths) {
        ChangeRecord record(path);
        record.merge_into(changes_);
        const std::uint64_t marked_revision = RevisionMarker(path).get_revision();
        if (marked_revision == 0 && record.requires_marker()) {
          marker_error += fmt::format(" (the file {}-revision-* is missing)", path.string());
          continue;
        }
        const std::uint64_t revision = std::max(record.read_progress().revision, marked_revision);
        changes_.progress.revision = std::max(changes_.progress.revision, revision);
        is_current = is_current || revision >= summary_.restored_revision;
      }
      controller_count += is_current ? 1 : 0;
    }
    if (controller_count <= options_.record_paths.size() / 2) {
      summary_.incompleteness = fmt::format(
          "only {} of {} controllers have a change record that reaches revision {}{}", controller_count,
          options_.record_paths.size(), summary_.restored_revision, marker_error);
    } else if (const auto revision = find_missing_revision(changes_, summary_.restored_revision)) {
      summary_.incompleteness = fmt::format("no change record has revision {}", *revision);
    }
    if (!summary_.incompleteness.empty() && !options_.accepts_incomplete_record) {
      throw std::runtime_error(
          summary_.incompleteness +
          ", so a deleted face could return; add the other controllers' state directories "
          "with --record, or pass --accept-incomplete-record");
    }
  }

  void raise_term(std::uint64_t known_term) {
    wire::LeaderRecord leader;
    leader.ParseFromString(read_entry(kLeaderKey).value);
    const auto minute_count =
        static_cast<std::uint64_t>(std::max<std::int64_t>((options_.time - kTermEpoch) / 1min, 0));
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
    write_entries({{head_.key, kLoadMarker}}, {{registry::get_record_key(CreatorId{0}),
                                                registry::get_record_key(CreatorId{UINT64_MAX})}});
    read_backup(options_.backup_path, [this](std::vector<store::StoreTransaction::Put> entries) {
      std::erase_if(entries,
                    [this](const store::StoreTransaction::Put& entry) { return entry.key == head_.key; });
      write_entries(std::move(entries));
    });
    raise_term(0);
  }

  void replay_writes() {
    std::vector<const RecordedWrite*> writes;
    for (const auto& [creator_id, write] : changes_.newest_writes) {
      if (write.version > summary_.restored_revision) {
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
      if (old_record.version() >= write.version && !old_record.reference().empty()) {
        continue;  // The backup was still being copied when this write was committed.
      }
      const bool has_overrides = CreatorId{write.creator_id} == kOverridesRecordId;
      if (!has_overrides && write.is_deletion) {
        ++summary_.replayed_deletion_count;
      } else if (!has_overrides) {
        summary_.lost_creator_ids.push_back(write.creator_id);
        if (entries.empty()) {
          continue;  // Without a tombstone, an import can register the creator again.
        }
      }
      wire::FaceRecord record;
      record.set_creator_id(write.creator_id);
      record.set_version(summary_.new_revision);
      record.set_reference(write.overrides);
      puts.push_back({key, cipher_.encrypt_value(key, record.SerializeAsString())});
    }
    write_entries(std::move(puts));
  }

  // The log and the lease groups belong to processes that have stopped.
  void finish_restore() {
    // The start count is the high 24 bits of a lease serial, which a surviving relay must not see decrease.
    wire::StoredLeaseGroups groups;
    groups.set_start_count(summary_.new_term);
    std::vector<store::StoreTransaction::Put> puts;
    for (std::size_t index = 0; index < kMaxControllerCount; ++index) {
      wire::StoredLeaseGroups previous_groups;
      previous_groups.ParseFromString(read_entry(registry::get_groups_key(index)).value);
      groups.set_start_count(std::max(groups.start_count(), previous_groups.start_count() + kTermMargin));
      puts.push_back({registry::get_groups_key(index), groups.SerializeAsString()});
    }
    wire::LeaderRecord leader;
    leader.set_term(summary_.new_term);
    leader.set_has_resigned(true);
    wire::LogBatch empty_batch;
    empty_batch.mutable_previous()->set_revision(summary_.new_revision);
    puts.push_back({kLeaderKey, leader.SerializeAsString()});
    puts.push_back(registry::encode_batch(cipher_, empty_batch).back());
    write_entries(std::move(puts), {{registry::get_log_key(0), registry::get_log_key(UINT64_MAX)}});
  }

  const TransactionExecutor& execute_;
  registry::RecordCipher& cipher_;
  const RestoreOptions& options_;
  store::StoreEntry head_;
  RecordedChanges changes_;
  RestoreSummary summary_;
};

}  // namespace

RestoreSummary restore_store(const TransactionExecutor& execute, registry::RecordCipher& cipher,
                             const RestoreOptions& options) {
  return Restore(execute, cipher, options).run();
}

}  // namespace privacy_relay::backup
