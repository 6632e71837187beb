#pragma once

#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <csignal>
#include <string_view>

namespace privacy_relay {

// Handles SIGINT and SIGTERM for a command whose event loop can block on its output. The command polls
// is_requested(). If it has not exited within the timeout after the signal, the process exits with 1.
class TerminationDeadline {
 public:
  static void install_handlers() {
    std::signal(SIGALRM, exit_with_failure);
    std::signal(SIGINT, request_termination);
    std::signal(SIGTERM, request_termination);
  }
  [[nodiscard]] static bool is_requested() { return is_requested_; }
  // Restarts a running timeout.
  static void set_timeout(std::chrono::seconds timeout) {
    timeout_seconds_ = static_cast<unsigned>(timeout.count());
    if (is_requested_) {
      alarm(timeout_seconds_);
    }
  }

 private:
  static void request_termination(int /*signal_number*/) {
    if (!is_requested_.exchange(true)) {
      alarm(timeout_seconds_);
    }
  }

  static void exit_with_failure(int /*signal_number*/) {
    constexpr std::string_view kMessage =
        "privacy-relay: terminated while --output was blocked, so it is incomplete\n";
    if (pollfd output{.fd = STDERR_FILENO, .events = POLLOUT}; poll(&output, 1, 0) == 1) {
      [[maybe_unused]] const ssize_t byte_count = write(STDERR_FILENO, kMessage.data(), kMessage.size());
    }
    _exit(1);
  }

  static inline std::atomic<bool> is_requested_ = false;
  static inline std::atomic<unsigned> timeout_seconds_ = 5;
};

}  // namespace privacy_relay
