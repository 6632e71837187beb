#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "protocol/registry.pb.h"

namespace privacy_relay::backup {

// The highest position that a controller has applied, in the name of an empty file beside its change record.
// A rename needs no data block, so the marker advances on a full disk, and it outlasts a damaged record.
// Methods throw std::runtime_error after an I/O error.
class RevisionMarker {
 public:
  // `kind` is the word in the file's name. With "term", the revision is a leader's term.
  explicit RevisionMarker(const std::filesystem::path& record_path, const std::string& kind = "revision");

  // 0 without a marker file.
  [[nodiscard]] std::uint64_t get_revision() const { return position_.revision(); }
  [[nodiscard]] const wire::LogPosition& get_position() const { return position_; }
  // Returns once the new name survives a power failure. Ignores a position that is not higher.
  void raise_position(const wire::LogPosition& position);

 private:
  std::string path_prefix_;
  std::filesystem::path path_;
  wire::LogPosition position_;
};

// The highest revision among the markers of all files in `directory`, or 0 without a marker.
[[nodiscard]] std::uint64_t find_highest_marked_revision(const std::filesystem::path& directory,
                                                         const std::string& kind = "revision");

}  // namespace privacy_relay::backup
