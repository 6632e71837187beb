#include "backup/revision_marker.h"

#include <fmt/format.h>

#include <charconv>

#include "database/database.h"

namespace privacy_relay::backup {

namespace fs = std::filesystem;

RevisionMarker::RevisionMarker(const fs::path& record_path)
    : path_prefix_(record_path.string() + "-revision-") {
  if (!fs::exists(record_path.parent_path())) {
    return;
  }
  const std::string name_prefix = fs::path(path_prefix_).filename();
  for (const fs::path& path : fs::directory_iterator(record_path.parent_path())) {
    std::uint64_t revision = 0;
    if (const std::string name = path.filename(); name.starts_with(name_prefix)) {
      std::from_chars(name.data() + name_prefix.size(), name.data() + name.size(), revision);
    }
    if (revision > revision_) {
      revision_ = revision;
      path_ = path;
    }
  }
}

void RevisionMarker::raise_revision(std::uint64_t revision) {
  if (revision <= revision_) {
    return;
  }
  // The name has a fixed length, so that the directory does not grow.
  const fs::path new_path = fmt::format("{}{:020}", path_prefix_, revision);
  if (fs::exists(path_)) {
    fs::rename(path_, new_path);
  } else {
    Database::create_file(new_path);
  }
  path_ = new_path;
  revision_ = revision;
}

}  // namespace privacy_relay::backup
