#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "foundation/base/types.h"

namespace privacy_relay::bench {

// The parts of a frame's delay, in order. bench/README.md defines them.
inline constexpr auto kLegNames =
    std::to_array<std::string_view>({"generator", "client_network", "relay_and_worker", "viewer"});

using LegDelays = std::array<Duration, kLegNames.size()>;

// Where the verified frames that were later than kMaxFrameDelay spent their time.
struct LateFrameLegs {
  void record_frame(const LegDelays& delays) {
    std::size_t longest_index = 0;
    for (std::size_t index = 0; index < delays.size(); ++index) {
      total_delays[index] += delays[index];
      longest_index = delays[index] > delays[longest_index] ? index : longest_index;
    }
    ++longest_counts[longest_index];
  }

  LegDelays total_delays{};
  std::array<std::uint64_t, kLegNames.size()> longest_counts{};  // Frames on which each leg was the longest.
};

}  // namespace privacy_relay::bench
