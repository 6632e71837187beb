#pragma once

#include "controller/backup/change_record.h"

namespace privacy_relay::backup {

// For each controller, the copies of its change record that were found.
using RecordPaths = std::vector<std::vector<std::filesystem::path>>;

// What the controllers' change records add to the content that a restore starts from.
struct RecordedChanges {
  RecordedProgress progress;                             // The highest values in any record or marker.
  std::map<std::uint64_t, RecordedWrite> newest_writes;  // Those that the content lacks, by creator ID.
  std::vector<std::string> override_lists;               // Each record's newest, unless the content has it.
  std::vector<wire::StoredLeaseGroups> groups;           // By controller index.
  wire::DirectOverrideList direct_overrides;
  wire::RestoreList restores;
  // Two histories have the same revision, so the versions do not order all writes.
  bool has_diverged = false;
  std::string incompleteness;  // Why acknowledged writes may be missing; empty if none is.
};

// `is_backup` is false if `content` is that of a store, which controllers may have read after the loss.
// Modifies no file. Throws std::runtime_error if one is unreadable.
[[nodiscard]] RecordedChanges read_recorded_changes(const RecordPaths& paths,
                                                    const registry::StoreHistory& content, bool is_backup);

}  // namespace privacy_relay::backup
