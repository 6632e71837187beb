// What each controller keeps on its own disk, so that a restore of the store can repeat the later changes:
// the newest version of every creator, the newest overrides, and the highest revision and term, and a
// RecordedState. It has no face.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "controller/registry/store_history.h"
#include "foundation/base/shard.h"
#include "foundation/database/database.h"

namespace privacy_relay::backup {

struct RecordedWrite {
  std::uint64_t creator_id = 0;
  std::uint64_t version = 0;  // The revision of the write.
  bool is_deletion = false;
  std::string content;  // For kOverridesRecordId the record's; otherwise compute_person_digests().
  std::uint64_t history_id = 0;
  bool is_import = false;
  std::uint64_t skipped_revision_count = 0;  // Before `version`, by a move. Only the ranges keep it.
};

struct RecordedProgress {
  std::uint64_t revision = 0;
  std::uint64_t term = 0;
};

// Everything in a record but its writes.
struct RecordSummary {
  // The positions that the controller has applied or found missing.
  [[nodiscard]] std::vector<wire::LogPosition> list_positions() const;

  RecordedProgress progress;
  std::map<std::uint64_t, std::uint64_t> revision_ranges;  // First to last revision of the recorded writes.
  registry::RevisionsByHistory last_revisions;             // Of the recorded writes.
  std::uint64_t writes_checksum = 0;                       // The XOR of the writes' checksums.
  wire::RecordedState state;
};

// The name starts with a fingerprint of `face_key` and `cell`, so that no restore applies another cluster's
// record.
[[nodiscard]] std::string get_change_record_name(std::string_view face_key, CellId cell,
                                                 std::size_t controller_index);

// Methods throw std::runtime_error after an I/O error; a further write then needs a new object.
class ChangeRecord {
 public:
  // kReadWrite creates the file and its directory if they are missing.
  explicit ChangeRecord(const std::filesystem::path& path,
                        Database::Access access = Database::Access::kReadWrite);

  // Both survive a crash of the process at once, and a power failure after sync().
  void append_writes(const std::vector<RecordedWrite>& writes, RecordedProgress progress);
  void write_state(const wire::RecordedState& state);
  void sync();

  // True if a RevisionMarker belongs to this record. Release 0.3.0 wrote none.
  [[nodiscard]] bool requires_marker();
  void set_requires_marker() { database_.execute("PRAGMA user_version = 1"); }

  [[nodiscard]] RecordSummary read_summary();
  void read_writes(const std::function<void(RecordedWrite)>& on_write);

 private:
  // Loads summary_, and creates the tables or upgrades those of earlier releases. Reading needs no upgrade,
  // so it works on a full disk.
  void prepare_write();
  void write_state_row(const wire::RecordedState& state);
  void replace_write(const RecordedWrite& write);
  void write_checksums();
  [[nodiscard]] bool has_table(std::string_view name);
  // A missing table has no rows. Three columns with the value 0 follow those of the table.
  void read_table(std::string_view name, const std::function<void(const Database::Row&)>& on_row);
  void add_revision_range(std::uint64_t first, std::uint64_t last);

  std::filesystem::path path_;
  Database database_;
  bool is_prepared_ = false;
  RecordSummary summary_;  // As written, except for the state.
};

}  // namespace privacy_relay::backup
