#pragma once

#include <array>
#include <cstdint>
#include <numeric>

#include "protocol/black_reason.h"

namespace privacy_relay {

namespace wire {
class StreamReport;
}

// The frames of one stream by outcome. wire::StreamReport describes the fields.
struct StreamCounters {
  std::uint64_t verified_count = 0;
  std::uint64_t hedged_count = 0;
  std::uint64_t creator_hidden_count = 0;
  std::uint64_t guest_shown_count = 0;
  std::array<std::uint64_t, kBlackReasonNames.size()> black_counts{};

  bool operator==(const StreamCounters&) const = default;

  [[nodiscard]] std::uint64_t count_black_frames() const {
    return std::reduce(black_counts.begin(), black_counts.end());
  }
  StreamCounters& operator+=(const StreamCounters& other);
  // No field of `other` may be greater.
  [[nodiscard]] StreamCounters operator-(const StreamCounters& other) const;
};

void write_counters(const StreamCounters& counters, wire::StreamReport& report);
// Ignores the black reasons of later releases.
[[nodiscard]] StreamCounters read_counters(const wire::StreamReport& report);

}  // namespace privacy_relay
