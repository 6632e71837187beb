#pragma once

#include <memory>
#include <mutex>

#include "store/supervisor/etcd_command.h"
#include "store/supervisor/etcd_process.h"

namespace privacy_relay::store_supervisor {

// Starts and stops this member's etcd. Only set_partitioned() may be called from another thread.
class LocalEtcd {
 public:
  // Each etcd process inherits `lock_descriptor`.
  LocalEtcd(MemberOptions options, int lock_descriptor)
      : options_(std::move(options)), lock_descriptor_(lock_descriptor) {}

  // Throws std::runtime_error if etcd cannot be started.
  void start(const std::filesystem::path& replica_path, bool accepts_controllers,
             const std::vector<std::string>& extra_arguments = {});
  void stop();
  // Throws std::runtime_error with etcd's message if it exits within `duration`. It first links etcd's new
  // files, so that they can be overwritten after etcd deletes them.
  void sleep_unless_exited(Duration duration) const;

  // True if the store CAs differ from those that etcd was started with. It reads them only at startup.
  [[nodiscard]] bool has_outdated_authorities() const;
  // Fault injection. All of etcd's peers are nodes, so a partition is a pause.
  void set_partitioned(bool is_partitioned);

 private:
  void link_new_files() const;

  MemberOptions options_;
  int lock_descriptor_;
  std::filesystem::path replica_path_;
  std::string authorities_;

  std::mutex mutex_;  // Guards `is_partitioned_` and changes of `process_`.
  std::unique_ptr<EtcdProcess> process_;
  bool is_partitioned_ = false;
};

}  // namespace privacy_relay::store_supervisor
