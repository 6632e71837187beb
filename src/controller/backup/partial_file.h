#pragma once

#include <filesystem>

#include "foundation/base/file_descriptor.h"

namespace privacy_relay::backup {

// An empty file, TARGET.RANDOM.partial, that replaces `target` once it is complete, and is removed otherwise.
// Methods throw std::runtime_error after an I/O error.
class PartialFile {
 public:
  // Follows symbolic links. Also removes the partial files of `target` whose processes were killed.
  explicit PartialFile(const std::filesystem::path& target);
  PartialFile(const PartialFile&) = delete;
  PartialFile& operator=(const PartialFile&) = delete;
  ~PartialFile();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  // Requires that the content is synced.
  void replace_target() const;

 private:
  std::filesystem::path target_;
  std::filesystem::path path_;
  FileDescriptor lock_;
};

}  // namespace privacy_relay::backup
