#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "foundation/config/config.h"
#include "foundation/http/http_client.h"
#include "store/client/etcd_gateway.h"

namespace privacy_relay::store {

// Selects the member that gets the transactions, by polling member status: the leader of the highest term, or
// else a follower, which forwards them to a leader that this process cannot reach. A leader that is paused,
// or whose disk has stalled, closes no connection, so the other members are polled as soon as it is slow. The
// result is only a routing hint.
class EtcdLeaderMonitor {
 public:
  // `on_change` is invoked when the selected member or its term changes, or none is selected any more.
  EtcdLeaderMonitor(EventLoop& loop, const std::vector<StoreAddresses>& stores,
                    std::function<void()> on_change);

  // The selected member's client address, or null.
  [[nodiscard]] const std::string* find_leader_address() const;
  // Forgets the leader until a probe finds one, and invokes `on_change`.
  void reset_leader();
  // Call it while a transaction is slow: a member whose disk has stalled keeps claiming to lead.
  void probe_all_members();

 private:
  struct Member {
    std::string address;
    bool is_probe_pending = false;
    EtcdStatus status;  // Of the last probe; zero if that failed.
  };
  struct Leader {
    std::size_t index = 0;
    std::uint64_t term = 0;

    bool operator==(const Leader&) const = default;
  };

  void send_probes();
  void send_probe(std::size_t index);
  void handle_probe_result(std::size_t index, const HttpResult& result);
  [[nodiscard]] std::optional<Leader> select_member();

  EventLoop& loop_;
  std::vector<Member> members_;
  std::optional<Leader> leader_;
  std::optional<TimePoint> unreachable_leader_time_;  // Since when only followers have reported a leader.
  std::function<void()> on_change_;
  HttpClient client_;
  PeriodicTimer probe_timer_;
};

}  // namespace privacy_relay::store
