#pragma once

#include <list>
#include <memory>
#include <vector>

#include "protocol/runtime.h"

namespace privacy_relay::relay {

// The relay's end of shared connections. It presents each substream as an accepted Connection.
class SubstreamServer {
 public:
  // At this number, a new substream replaces the oldest one that has shown no token.
  static constexpr std::size_t kMaxSubstreamCount = 16'384;
  // Of the input that waits in throttled substreams. One that would exceed it is closed.
  static constexpr std::size_t kMaxHeldBytes = std::size_t{64} << 20U;

  // `on_accept` must set the substream's handler. The substreams must be destroyed before the server.
  SubstreamServer(Runtime& runtime, Runtime::AcceptCallback on_accept);
  ~SubstreamServer();

  // `first_message` is the connection's first SubstreamOpen.
  void add_connection(std::unique_ptr<Connection> connection, const Message& first_message);
  // Call it every kSweepPeriod. It also delivers the input of substreams whose reading was enabled again.
  void sweep(TimePoint now);

 private:
  class ServerSubstream;
  class SharedConnection;

  Runtime& runtime_;
  Runtime::AcceptCallback on_accept_;
  std::vector<std::unique_ptr<SharedConnection>> connections_;
  std::list<ServerSubstream*> anonymous_substreams_;  // Oldest first.
  std::size_t substream_count_ = 0;
  std::size_t held_bytes_ = 0;
};

}  // namespace privacy_relay::relay
