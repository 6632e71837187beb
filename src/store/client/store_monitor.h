#pragma once

#include <optional>
#include <string>
#include <vector>

#include "foundation/base/metrics.h"
#include "foundation/config/config.h"
#include "foundation/http/http_client.h"
#include "store/client/stall_detector.h"
#include "store/client/store.h"

namespace privacy_relay::store {

struct StoreMemberHealth {
  std::string address;
  std::string error;  // Why it does not serve; empty if it does.
  bool is_leader = false;
};

struct StoreHealth {
  std::string write_error;  // Why writes fail; empty if they succeed.
  std::vector<StoreMemberHealth> members;
};

// Tests the store once a second with a real write, because a store that has a leader can still refuse writes.
class StoreMonitor {
 public:
  // `store` must not invoke a callback after this object is destroyed. `probe_key` is overwritten.
  StoreMonitor(EventLoop& loop, Store& store, const std::vector<StoreAddresses>& stores,
               std::string probe_key, const Metrics& metrics);

  [[nodiscard]] StoreHealth get_health() const;

 private:
  void send_probes();
  void handle_status(std::size_t index, const HttpResult& result);
  void request_supervisor_detail(std::size_t index);
  void send_write_probe();

  EventLoop& loop_;
  Store& store_;
  std::string probe_key_;
  prometheus::Gauge& is_writable_gauge_;
  std::vector<StoreMemberHealth> members_;
  std::vector<StoreAddresses> stores_;
  std::vector<std::string> supervisor_details_;  // By member: why its etcd does not run, or empty.
  StallDetector stall_detector_;
  std::optional<TimePoint> last_write_time_;
  std::string last_write_error_;
  bool is_write_pending_ = false;
  HttpClient client_;
  PeriodicTimer probe_timer_;
};

}  // namespace privacy_relay::store
