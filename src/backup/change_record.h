// What each controller keeps on its own disk, so that a restore of the store can repeat the later changes:
// the newest version of every creator, the newest overrides, and the highest revision and term. It has no
// face.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "database/database.h"

namespace privacy_relay::backup {

struct RecordedWrite {
  std::uint64_t creator_id = 0;
  std::uint64_t version = 0;
  bool is_deletion = false;
  std::string overrides;  // Only for kOverridesRecordId: the record's content.
};

struct RecordedProgress {
  std::uint64_t revision = 0;
  std::uint64_t term = 0;
};

// The union of several records.
struct RecordedChanges {
  RecordedProgress progress;
  std::map<std::uint64_t, RecordedWrite> newest_writes;    // By creator ID.
  std::map<std::uint64_t, std::uint64_t> revision_ranges;  // First to last revision of the recorded writes.
};

// The name starts with a fingerprint of `face_key`, so that no restore applies another cluster's record.
[[nodiscard]] std::string get_change_record_name(std::string_view face_key, std::size_t controller_index);

// Methods throw std::runtime_error after an I/O error.
class ChangeRecord {
 public:
  // Creates the file and its directory if they are missing.
  explicit ChangeRecord(const std::filesystem::path& path);

  // The writes survive a crash of the process at once, and a power failure after sync().
  void append_writes(const std::vector<RecordedWrite>& writes, RecordedProgress progress);
  void sync();

  // True if a RevisionMarker belongs to this record. Release 0.3.0 wrote none.
  [[nodiscard]] bool requires_marker();
  void set_requires_marker() { database_.execute("PRAGMA user_version = 1"); }

  [[nodiscard]] RecordedProgress read_progress();
  void merge_into(RecordedChanges& changes);

 private:
  void add_revision_range(std::uint64_t first, std::uint64_t last);

  Database database_;
};

}  // namespace privacy_relay::backup
