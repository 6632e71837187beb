#pragma once

#include <filesystem>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "foundation/process/child_process.h"

namespace privacy_relay::store_supervisor {

// Returns the first `etcd` in PATH. Throws std::runtime_error if there is none, or if its minor version is
// not the one whose log format etcd_log.h implements.
[[nodiscard]] std::filesystem::path find_etcd_executable();

// A running etcd, whose errors go to this process's log. The destructor sends SIGKILL: etcd is crash-safe,
// and after SIGTERM it waits for the controllers' watch streams to end.
class EtcdProcess {
 public:
  // etcd inherits `lock_descriptor`.
  EtcdProcess(std::vector<std::string> arguments, int lock_descriptor);

  void send_signal(int signal_number) const { child_->send_signal(signal_number); }
  // Returns the exit code and etcd's last message, or nothing if etcd still runs after `timeout`.
  [[nodiscard]] std::optional<std::string> wait_for_exit(Duration timeout) const;

 private:
  // The reader thread ends when the child closes the pipe, so `child_` is destroyed first.
  std::shared_future<std::string> last_message_;
  std::unique_ptr<ChildProcess> child_;
};

}  // namespace privacy_relay::store_supervisor
