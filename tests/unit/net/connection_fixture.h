#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "foundation/net/event_loop.h"
#include "support/loopback.h"
#include "support/recording_peer.h"

namespace privacy_relay {

inline Buffer make_random_payload(std::size_t size, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  Buffer payload = Buffer::allocate(size);
  for (std::uint8_t& byte : payload.mutable_view()) {
    byte = static_cast<std::uint8_t>(random());
  }
  return payload;
}

// A worker that listens, and a relay and a client that can connect to it, on one thread.
class ConnectionTest : public testing::Test {
 protected:
  ConnectionTest() { server_.listen(address_); }

  [[nodiscard]] bool wait_until(const std::function<bool()>& is_done, Duration timeout = 20s) {
    const TimePoint end = read_boot_clock() + timeout;
    while (!is_done() && read_boot_clock() < end) {
      for (EventLoop* loop : {&server_loop_, &relay_loop_, &client_loop_}) {
        loop->run_until([] { return false; }, 100us);
      }
    }
    return is_done();
  }

  void run_for(Duration duration) {
    static_cast<void>(wait_until([] { return false; }, duration));
  }

  // Returns the outgoing and the accepted end.
  std::pair<RecordingConnection*, RecordingConnection*> open_connection(RecordingPeer& peer) {
    const std::size_t accepted_count = server_.get_connections().size();
    RecordingConnection& outgoing = peer.connect(address_, Role::kWorker);
    if (!wait_until(
            [&] { return outgoing.is_connected && server_.get_connections().size() > accepted_count; })) {
      throw std::runtime_error("the connection failed: " + outgoing.close_reason.value_or("timeout"));
    }
    return {&outgoing, &server_.get_connections().back()};
  }

  std::string address_ = reserve_loopback_address();
  Metrics server_metrics_;
  EventLoop server_loop_{std::make_shared<TlsContext>(get_shared_key_directory(), Role::kWorker),
                         server_metrics_};
  EventLoop relay_loop_{get_shared_key_directory(), Role::kRelay};
  EventLoop client_loop_{get_shared_key_directory(), Role::kClient};
  RecordingPeer server_{server_loop_};
  RecordingPeer relay_{relay_loop_};
  RecordingPeer client_{client_loop_};
};

}  // namespace privacy_relay
