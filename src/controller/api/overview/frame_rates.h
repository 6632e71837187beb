#pragma once

#include <array>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "controller/status.h"
#include "protocol/black_reason.h"

namespace privacy_relay::controller::overview {

// Frames per second, over all relays.
struct FrameRates {
  double verified = 0;
  std::array<double, kBlackReasonNames.size()> black{};  // Indexed by BlackReason.

  [[nodiscard]] double get_total() const;
};

// Derives recent rates from the relays' counters.
class FrameRateMeter {
 public:
  void add_sample(const std::vector<RelaySummary>& relays, TimePoint now);
  [[nodiscard]] FrameRates get_rates() const;

 private:
  struct Sample {
    TimePoint time;
    FrameRates totals;  // Frames since the first sample.
  };

  std::map<std::string, wire::RelayLoad> previous_loads_;  // By relay address.
  std::deque<Sample> samples_;
};

}  // namespace privacy_relay::controller::overview
