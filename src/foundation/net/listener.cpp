#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <system_error>

#include "foundation/net/loop_core.h"

namespace privacy_relay {
namespace {

// At the limit, a handshake that has waited this long is closed, so that silent peers cannot exclude new
// ones. The time in the kernel's backlog counts, so no connection waits there until its client has given up.
constexpr Duration kMinHandshakeAgeForEviction = 3s;
constexpr int kMaxAcceptsPerIteration = 32;
constexpr Duration kAcceptPause = 20ms;
constexpr Duration kWarningInterval = 10s;

class TcpListener final : public Listener {
 public:
  TcpListener(LoopCore& core, const std::string& address, FileDescriptor socket, Acceptor acceptor)
      : core_(core),
        address_(address),
        socket_(std::move(socket)),
        acceptor_(std::make_shared<Acceptor>(std::move(acceptor))),
        watcher_(core.poller, socket_.get(), EV_READ, [this] { accept_connections(); }),
        resume_timer_(core.timers.create_timer([this] { watcher_.set_enabled(true); })) {
    watcher_.set_enabled(true);
  }

 private:
  void accept_connections() {
    for (int count = 0; count < kMaxAcceptsPerIteration; ++count) {
      if (!reserve_handshake()) {
        pause_accepting();
        return;
      }
      SocketAddress address{};
      socklen_t address_size = sizeof(address);
      FileDescriptor socket(
          accept4(socket_.get(), &address.generic, &address_size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket) {
        if (errno != EAGAIN && errno != ECONNABORTED) {
          handle_accept_failure(errno);
        }
        return;
      }
      core_.create_channel(acceptor_->framing, format_socket_address(address))
          .start_incoming(std::move(socket), acceptor_);
    }
  }

  void handle_accept_failure(int error_number) {
    core_.accept_failures.Increment();
    if (const TimePoint now = read_boot_clock(); now >= next_warning_time_) {
      next_warning_time_ = now + kWarningInterval;
      spdlog::warn("cannot accept connections on {}: {}", address_,
                   std::generic_category().message(error_number));
    }
    core_.anonymous_clients.evict_connection();
    pause_accepting();
  }

  bool reserve_handshake() {
    if (core_.pending_handshakes.size() < core_.max_pending_handshakes) {
      return true;
    }
    Channel& oldest = *core_.pending_handshakes.front();
    if (read_boot_clock() - oldest.get_handshake_wait_start() < kMinHandshakeAgeForEviction) {
      return false;
    }
    oldest.close(ConnectionFailure::kTimeout, "the TLS handshake timed out");
    return true;
  }

  // New connections wait in the kernel's backlog; the listening socket would otherwise stay readable.
  void pause_accepting() {
    watcher_.set_enabled(false);
    resume_timer_->arm_at(read_boot_clock() + kAcceptPause);
  }

  LoopCore& core_;
  std::string address_;
  TimePoint next_warning_time_;
  FileDescriptor socket_;
  // Handshakes that complete after the listener is destroyed find it expired.
  std::shared_ptr<Acceptor> acceptor_;
  Watcher watcher_;
  std::unique_ptr<Timer> resume_timer_;
};

}  // namespace

std::unique_ptr<Listener> create_listener(LoopCore& core, const std::string& address, FileDescriptor socket,
                                          Acceptor acceptor) {
  return std::make_unique<TcpListener>(core, address, std::move(socket), std::move(acceptor));
}

std::unique_ptr<Listener> create_listener(LoopCore& core, const std::string& address, Acceptor acceptor) {
  return create_listener(core, address, create_listening_socket(address), std::move(acceptor));
}

}  // namespace privacy_relay
