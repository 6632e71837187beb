#pragma once

#include <functional>

#include "controller/admission/relay_allocations.h"
#include "foundation/base/metrics.h"

namespace privacy_relay::controller {

// Ejects the relays whose canaries are clearly slower than their peers', as far as the others can replace
// them. An ejected relay redirects its publishers, and PlacementReconciler replaces it as a standby.
class OutlierDetector {
 public:
  static constexpr Duration kRoundPeriod = 50ms;

  // `on_change` is invoked for a relay that has been ejected or has returned.
  OutlierDetector(RelayAllocations& allocations, std::function<void(const RelayMember&)> on_change,
                  const Metrics& metrics);

  void run_round(TimePoint now);
  // The median of get_higher_delay() over the relays, or 0 if none has reported.
  [[nodiscard]] Duration get_peer_delay() const { return peer_delay_; }
  // Why the relay is ejected. Empty if it is not.
  [[nodiscard]] std::string describe_ejection(const RelayAllocation& relay) const;

 private:
  // Updates the peer delay and each relay's judgment. It reorders `relays`, which must not be empty.
  void judge_relays(TimePoint now, std::vector<RelayAllocation*>& relays);
  void set_ejected(TimePoint now, RelayAllocation& relay, bool is_ejected);

  RelayAllocations& allocations_;
  std::function<void(const RelayMember&)> on_change_;
  Duration peer_delay_{};
  TimePoint reconnection_end_time_ = TimePoint::min();
  prometheus::Counter& ejection_counter_;
};

}  // namespace privacy_relay::controller
