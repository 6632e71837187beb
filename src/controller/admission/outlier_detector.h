#pragma once

#include <functional>

#include "controller/admission/relay_allocations.h"
#include "foundation/base/metrics.h"

namespace privacy_relay::controller {

// Ejects the relays whose canaries stay clearly slower than their peers'. An ejected relay gets no new
// stream, PlacementReconciler replaces it as a standby, and Rebalancer moves its streams.
class OutlierDetector {
 public:
  // `on_change` is invoked for a relay that has been ejected or has returned.
  OutlierDetector(RelayAllocations& allocations, std::function<void(const RelayMember&)> on_change,
                  const Metrics& metrics);

  // Call it every `period`.
  void run_round(TimePoint now, Duration period);
  // The median of get_higher_delay() over the pool's relays, or 0 if none has reported.
  [[nodiscard]] Duration get_peer_delay(const std::string& worker_pool) const;
  // Why the relay is ejected. Empty if it is not.
  [[nodiscard]] std::string describe_ejection(const RelayAllocation& relay) const;

 private:
  // Only relays that share their workers are comparable.
  struct PoolState {
    Duration peer_delay{};
    TimePoint reconnection_end_time = TimePoint::min();
  };

  void judge_peers(std::vector<RelayAllocation*>& relays, PoolState& pool, TimePoint now, Duration period);
  void record_judgment(RelayAllocation& relay, Duration period, bool is_gray, bool is_cut_off);

  RelayAllocations& allocations_;
  std::function<void(const RelayMember&)> on_change_;
  std::map<std::string, PoolState> pools_;  // By name.
  prometheus::Counter& ejection_counter_;
};

}  // namespace privacy_relay::controller
