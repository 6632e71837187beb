#pragma once

#include <chrono>

#include "controller/backup/recorded_changes.h"
#include "controller/backup/store_backup.h"
#include "protocol/shard_table.h"

namespace privacy_relay::backup {

struct RestoreOptions {
  // Loaded into a store that has no registry. Empty keeps the store's content, such as copies of old disks.
  std::filesystem::path backup_path;
  RecordPaths record_paths;
  bool accepts_incomplete_record = false;
  std::chrono::system_clock::time_point time = std::chrono::system_clock::now();
  CellId cell{};
  // Null in a deployment of one cell. It is called if the change records are incomplete, and may throw.
  std::function<std::vector<ShardTable>()> fetch_other_tables;
};

struct RestoreSummary {
  std::uint64_t restored_revision = 0;
  std::uint64_t new_revision = 0;
  std::uint64_t new_term = 0;
  std::uint64_t replayed_deletion_count = 0;
  // Their newest face is not in the backup. They have no face now, rather than an older one.
  std::vector<std::uint64_t> lost_creator_ids;
  std::vector<std::uint64_t> lost_guest_creator_ids;  // They keep their face, and lack a guest.
  std::string incompleteness;                         // Why later changes may be missing; empty if none is.
};

// Restores the store, repeats the later deletions and overrides, and moves the revision and the term past
// every value that was used before. No controller may run. It throws std::runtime_error before the first
// write if an input is unusable, and can be repeated after an interruption.
RestoreSummary restore_store(const TransactionExecutor& execute, registry::RecordCipher& cipher,
                             const RestoreOptions& options);

}  // namespace privacy_relay::backup
