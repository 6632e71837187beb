#pragma once

#include <list>

#include "foundation/net/poller.h"
#include "foundation/net/resolver.h"
#include "protocol/runtime.h"

namespace privacy_relay {

class LoopCore;

// Opens a TCP connection to whichever address of a name answers first (RFC 8305). The next address is tried
// when an attempt fails or has not succeeded within 250 ms. It has no timeout; the destructor cancels it.
class Connector {
 public:
  // Receives a connected socket, or else the cause. It runs from a timer, and may destroy the Connector.
  using Callback = std::function<void(FileDescriptor socket, const std::string& error)>;

  Connector(LoopCore& core, const std::string& address, Callback callback);
  Connector(const Connector&) = delete;
  Connector& operator=(const Connector&) = delete;

 private:
  struct Attempt {
    explicit Attempt(FileDescriptor connecting_socket) : socket(std::move(connecting_socket)) {}

    FileDescriptor socket;
    std::optional<Watcher> watcher;
    bool has_ended = false;
  };

  void start_attempt();
  void collect_attempts();

  LoopCore& core_;
  Callback callback_;
  std::vector<SocketAddress> addresses_;
  std::size_t next_index_ = 0;
  std::list<Attempt> attempts_;
  std::string error_;
  std::unique_ptr<Timer> timer_;
  std::shared_ptr<Resolver::Callback> resolution_;
};

}  // namespace privacy_relay
