#include "store/supervisor/local_etcd.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <fstream>
#include <stdexcept>
#include <thread>

#include "store/supervisor/file_shredder.h"
#include "store/supervisor/store_authorities.h"

namespace privacy_relay::store_supervisor {

void LocalEtcd::start(const std::filesystem::path& replica_path, bool accepts_controllers,
                      const std::vector<std::string>& extra_arguments) {
  replica_path_ = replica_path;
  link_new_files();
  authorities_ = read_store_authorities(options_.key_directory);
  if (!(std::ofstream(replica_path / kEtcdAuthorityFile) << authorities_ << std::flush)) {
    throw std::runtime_error("cannot write " + (replica_path / kEtcdAuthorityFile).string());
  }
  std::vector<std::string> arguments = make_etcd_arguments(options_, replica_path, accepts_controllers);
  arguments.insert(arguments.end(), extra_arguments.begin(), extra_arguments.end());
  auto process = std::make_unique<EtcdProcess>(std::move(arguments), lock_descriptor_);
  const std::scoped_lock lock(mutex_);
  process_ = std::move(process);
  if (is_partitioned_) {
    process_->send_signal(SIGSTOP);
  }
}

void LocalEtcd::stop() {
  std::unique_ptr<EtcdProcess>
      process;  // Destroyed after the lock is released, because that waits for the exit.
  const std::scoped_lock lock(mutex_);
  process.swap(process_);
}

void LocalEtcd::sleep_unless_exited(Duration duration) const {
  if (!process_) {
    std::this_thread::sleep_for(duration);
    return;
  }
  link_new_files();
  if (const std::optional<std::string> cause = process_->wait_for_exit(duration)) {
    throw std::runtime_error(*cause);
  }
}

// It fails while etcd renames a directory. A lasting failure stops each erasure, which Eraser reports.
void LocalEtcd::link_new_files() const {
  try {
    link_replica_files(replica_path_);
  } catch (const std::system_error& error) {
    spdlog::debug("etcd's files were not linked: {}", error.what());
  }
}

bool LocalEtcd::has_outdated_authorities() const {
  try {
    return read_store_authorities(options_.key_directory) != authorities_;
  } catch (const std::runtime_error& error) {
    spdlog::warn("etcd keeps its previous CAs: {}", error.what());
    return false;
  }
}

void LocalEtcd::set_partitioned(bool is_partitioned) {
  const std::scoped_lock lock(mutex_);
  is_partitioned_ = is_partitioned;
  if (process_) {
    process_->send_signal(is_partitioned ? SIGSTOP : SIGCONT);
  }
}

}  // namespace privacy_relay::store_supervisor
