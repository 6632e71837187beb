// Overwrites files with zeros, because a deletion alone leaves their content in free blocks. A second hard
// link to each of etcd's files keeps its blocks allocated after etcd deletes it, also across a crash.
// Functions throw std::system_error after an I/O error.
#pragma once

#include <sys/types.h>

#include <filesystem>

namespace privacy_relay::store_supervisor {

// Adds a link in `replica_path`/links for each file below `replica_path`/member that has none.
void link_replica_files(const std::filesystem::path& replica_path);
// Overwrites and removes the linked files that etcd has deleted. A file with a hard link elsewhere is kept.
// It may run beside link_replica_files(), but not beside itself.
void shred_deleted_files(const std::filesystem::path& replica_path);
// Removes `directory`. Each file is overwritten before its last link is removed.
void shred_directory(const std::filesystem::path& directory);
// Overwrites the file from `offset` to its end.
void overwrite_file(const std::filesystem::path& path, off_t offset);

}  // namespace privacy_relay::store_supervisor
