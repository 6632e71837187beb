#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace privacy_relay::backup {

// The highest revision that a controller has applied, in the name of an empty file beside its change record.
// A rename needs no data block, so the marker advances on a full disk, and it outlasts a damaged record.
// Methods throw std::runtime_error after an I/O error.
class RevisionMarker {
 public:
  explicit RevisionMarker(const std::filesystem::path& record_path);

  // 0 without a marker file.
  [[nodiscard]] std::uint64_t get_revision() const { return revision_; }
  void raise_revision(std::uint64_t revision);

 private:
  std::string path_prefix_;
  std::filesystem::path path_;
  std::uint64_t revision_ = 0;
};

}  // namespace privacy_relay::backup
