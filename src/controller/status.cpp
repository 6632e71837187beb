#include "controller/status.h"

#include <algorithm>

namespace privacy_relay::controller {

void export_status_gauges(const ControllerStatus& status, const Metrics& metrics) {
  const auto set_gauge = [&metrics](const char* name, const char* help, auto value) {
    metrics.add_gauge(name, help).Set(static_cast<double>(value));
  };
  set_gauge("is_leader", "1 if this controller leads admission.", status.is_leader);
  set_gauge("leader_term", "The highest election term that this controller knows.", status.term);
  set_gauge("pool_workers", "Connected workers.", status.worker_count);
  set_gauge("pool_healthy_workers", "Workers that receive traffic.", status.healthy_worker_count);
  set_gauge("pool_quarantined_workers", "Workers in quarantine.", status.quarantined_worker_count);
  set_gauge("pool_relays", "Connected relay event loops.", status.relay_count);
  set_gauge("pool_ready_relays", "Relay event loops that can take streams.",
            status.count_reporting_ready_relays());
  set_gauge("pool_capacity", "Dispatches per second that the healthy workers can serve.", status.capacity);
  set_gauge("admitted_load", "Admitted dispatches per second; 0 on a follower.", status.admitted_load);
  set_gauge("remaining_capacity", "Dispatches per second that can still be admitted; 0 on a follower.",
            status.is_leader ? std::max(status.admission_limit - status.admitted_load, 0.0) : 0.0);
  set_gauge("admitted_streams", "Admitted streams; 0 on a follower.", status.stream_count);
  set_gauge("shed_streams", "Streams that are black for lack of capacity.", status.shed_stream_count);
}

}  // namespace privacy_relay::controller
