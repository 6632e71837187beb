#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>

#include "base/file_descriptor.h"

namespace privacy_relay::store_supervisor {

// Overwrites files with zeros after their deletion, which alone would leave their content in free blocks.
// It keeps them open until then. Methods throw std::system_error after an I/O error.
class FileShredder {
 public:
  // Starts to track every regular file below `directory`.
  void track_files(const std::filesystem::path& directory);
  // Overwrites the tracked files that have no name any more. A file with a hard link elsewhere is kept.
  void shred_deleted_files();

 private:
  std::map<ino_t, FileDescriptor> files_;
};

}  // namespace privacy_relay::store_supervisor
