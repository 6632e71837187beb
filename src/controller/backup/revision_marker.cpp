#include "controller/backup/revision_marker.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <regex>

#include "controller/registry/store_history.h"
#include "foundation/database/database.h"
#include "foundation/process/system_call.h"

namespace privacy_relay::backup {

namespace fs = std::filesystem;

RevisionMarker::RevisionMarker(const fs::path& record_path, const std::string& kind)
    : path_prefix_(record_path.string() + "-" + kind + "-") {
  if (!fs::exists(record_path.parent_path())) {
    return;
  }
  const std::string name_prefix = fs::path(path_prefix_).filename();
  for (const fs::path& path : fs::directory_iterator(record_path.parent_path())) {
    const std::string name = path.filename();
    if (!name.starts_with(name_prefix)) {
      continue;
    }
    const char* name_end = name.data() + name.size();
    std::uint64_t revision = 0;
    std::uint64_t history_id = 0;
    // Earlier releases wrote no history ID.
    if (const char* separator = std::from_chars(name.data() + name_prefix.size(), name_end, revision).ptr;
        separator != name_end) {
      std::from_chars(separator + 1, name_end, history_id, 16);
    }
    if (revision > get_revision()) {
      position_ = registry::make_position(revision, history_id);
      path_ = path;
    }
  }
}

void RevisionMarker::raise_position(const wire::LogPosition& position) {
  if (position.revision() <= get_revision()) {
    return;
  }
  // The name has a fixed length, so that the directory does not grow.
  const fs::path new_path =
      fmt::format("{}{:020}-{:016x}", path_prefix_, position.revision(), position.history_id());
  if (fs::exists(path_)) {
    fs::rename(path_, new_path);
  } else {
    Database::create_file(new_path);
  }
  path_ = new_path;
  sync_directory(path_.parent_path());
  position_ = position;
}

std::uint64_t find_highest_marked_revision(const fs::path& directory, const std::string& kind) {
  const std::regex marker_pattern("(.+)-" + kind + "-[0-9]{20}-[0-9a-f]{16}");
  std::uint64_t revision = 0;
  for (const fs::path& path : fs::directory_iterator(directory)) {
    const std::string name = path.filename();
    if (std::smatch match; std::regex_match(name, match, marker_pattern)) {
      revision = std::max(revision, RevisionMarker(directory / match.str(1), kind).get_revision());
    }
  }
  return revision;
}

}  // namespace privacy_relay::backup
