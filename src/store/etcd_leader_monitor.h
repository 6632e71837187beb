#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "http/http_client.h"

namespace privacy_relay::store {

// Tracks the etcd leader by polling member status. A paused leader closes no connection, so the other
// members are polled as soon as it is slow, and it is replaced when one of them leads in a later term.
// The result is only a routing hint.
class EtcdLeaderMonitor {
 public:
  // `on_change` is invoked when the leader or its term changes, or the leader becomes unknown.
  EtcdLeaderMonitor(EventLoop& loop, const std::vector<StoreAddresses>& stores,
                    std::function<void()> on_change);

  // The leader's client address, or null.
  [[nodiscard]] const std::string* find_leader_address() const;
  // Forgets the leader until a probe finds one, and invokes `on_change`.
  void reset_leader();

 private:
  struct Member {
    std::string address;
    bool is_probe_pending = false;
  };
  struct Leader {
    std::size_t index = 0;
    std::uint64_t term = 0;
  };

  void send_probes();
  void handle_probe_result(std::size_t index, const HttpResult& result);

  std::vector<Member> members_;
  std::optional<Leader> leader_;
  std::function<void()> on_change_;
  HttpClient client_;
  PeriodicTimer probe_timer_;
};

}  // namespace privacy_relay::store
