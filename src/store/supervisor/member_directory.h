#pragma once

#include <filesystem>
#include <vector>

#include "foundation/base/file_descriptor.h"
#include "store/supervisor/etcd_log.h"
#include "store/supervisor/recovery_history.h"

namespace privacy_relay::store_supervisor {

// A member's --data-directory. Each join uses a new replica, the etcd data directory "replica-<number>".
// The most recent older replica is kept until the new one votes, because it may hold the only other copy
// of an acknowledged write. Methods throw std::runtime_error after an I/O error.
class MemberDirectory {
 public:
  struct Replica {
    std::filesystem::path path;
    LogSummary log;
    RecoveryHistory history;
  };

  // Throws if another process uses `path`.
  explicit MemberDirectory(const std::filesystem::path& path);

  // etcd inherits it, so that the directory stays locked until etcd has exited too.
  [[nodiscard]] int get_lock_descriptor() const { return lock_.get(); }

  // The replicas that have a log, the most recent first. Requires that etcd is stopped.
  [[nodiscard]] std::vector<Replica> read_replicas() const;
  [[nodiscard]] std::filesystem::path create_replica(std::int64_t erasure_time) const;
  // Overwrites their files.
  void remove_replicas_except(const std::filesystem::path& kept_path) const;

  // Overwrites the database copies of interrupted defragmentations. Requires that etcd is stopped.
  void remove_temporary_databases() const;

  [[nodiscard]] bool is_bootstrapping() const;
  void set_bootstrapping(bool is_bootstrapping) const;

  // The highest term that a seed may have used since this member last voted, or 0. It is part of the name of
  // an empty file, which a full disk can also create.
  [[nodiscard]] std::uint64_t get_reserved_term() const;
  void set_reserved_term(std::uint64_t term) const;

 private:
  std::filesystem::path path_;
  FileDescriptor lock_;
};

// A replica has no value that was deleted before its erasure time, in Unix seconds. It is 0 if unknown.
[[nodiscard]] std::int64_t read_erasure_time(const std::filesystem::path& replica_path);
void write_erasure_time(const std::filesystem::path& replica_path, std::int64_t erasure_time);

}  // namespace privacy_relay::store_supervisor
