// Checks P3 from the messages between relays and workers alone.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "simulation/violation_log.h"
#include "support/simulated_network.h"

namespace privacy_relay::simulation {

// After a relay has received a corrupt answer to a canary, that worker may neither be sent nor receive a real
// frame more than 2 s later, for as long as the worker stays corrupt.
class QuarantineChecker {
 public:
  QuarantineChecker(const SimulatedNetwork& network, ViolationLog& violations)
      : network_(network), violations_(violations) {}

  // While a worker is corrupt, every result that it computes is wrong.
  void set_corrupt(const SimulatedRuntime& worker, bool is_corrupt);
  void observe_send(const SimulatedRuntime& sender, const SimulatedRuntime& receiver, const Message& message);
  void observe_delivery(const SimulatedRuntime& sender, const SimulatedRuntime& receiver,
                        const Message& message);

  [[nodiscard]] std::uint64_t get_failed_worker_count() const { return failed_worker_count_; }

 private:
  struct CorruptWorker {
    // The relay index and attempt ID of each canary sent since the worker became corrupt.
    std::set<std::pair<std::size_t, std::uint64_t>> canaries;
    std::optional<TimePoint> failure_time;
  };

  void check_delay(const SimulatedRuntime& relay, const SimulatedRuntime& worker, TimePoint time,
                   std::string_view event);

  const SimulatedNetwork& network_;
  ViolationLog& violations_;
  std::map<std::size_t, CorruptWorker> corrupt_workers_;  // By node index.
  std::uint64_t failed_worker_count_ = 0;
};

}  // namespace privacy_relay::simulation
