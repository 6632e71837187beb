#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <future>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "foundation/base/types.h"

namespace privacy_relay {

struct ChildProcessOptions {
  std::filesystem::path executable;
  std::vector<std::string> arguments;  // Without the program name.
  // Standard output and error are appended to this file. Empty selects `output_descriptor`.
  std::filesystem::path log_path;
  int output_descriptor = -1;              // -1 inherits standard output and error.
  bool is_error_output_inherited = false;  // Only standard output is redirected.
  // Becomes standard input, the only other descriptor that is inherited. -1 is /dev/null.
  int input_descriptor = -1;
  bool is_process_group_leader = false;
  bool is_environment_inherited = true;
  std::vector<std::string> additional_environment;  // NAME=VALUE
};

// The kernel kills the child when this process dies. The child is reaped only by the destructor, so its
// process ID cannot be reused while this object exists.
class ChildProcess {
 public:
  // Throws std::system_error if the executable cannot be started.
  explicit ChildProcess(const ChildProcessOptions& options);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  // Sends SIGKILL and waits for the exit.
  ~ChildProcess();

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  // SIGKILL, SIGSTOP and SIGCONT go to the whole group of a process group leader.
  void send_signal(int signal_number) const;
  // Returns the exit code or 128 plus the signal number, or nothing if the child runs after `timeout`.
  [[nodiscard]] std::optional<int> wait_for_exit(Duration timeout = {}) const;

  [[nodiscard]] Duration get_cpu_time() const;
  // 0 after the exit.
  [[nodiscard]] std::uint64_t get_peak_rss_bytes() const;

 private:
  pid_t pid_ = 0;
  bool is_process_group_leader_;
  std::shared_future<int> exit_code_;
  // PR_SET_PDEATHSIG fires when the parent *thread* exits, so each child has a thread that outlives it.
  std::jthread parent_thread_;
};

}  // namespace privacy_relay
