#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "foundation/base/types.h"

namespace privacy_relay::worker {

// docs/guides/benchmarks.md defines the modes.
enum class FaultMode : std::uint8_t {
  kNone,
  kSlow,
  kStall,
  kEcho,
  kStale,
  kGarbage,
  kBitFlip,
  kSkipFace,
  kWrongReference,
  kNoModel,  // It finds no face. For a transform that equals kEcho.
};

inline constexpr auto kFaultModeNames =
    std::to_array<std::string_view>({"none", "slow", "stall", "echo", "stale", "garbage", "bit_flip",
                                     "skip_face", "wrong_reference", "no_model"});

[[nodiscard]] constexpr std::optional<FaultMode> parse_fault_mode(std::string_view name) {
  for (std::size_t index = 0; index < kFaultModeNames.size(); ++index) {
    if (kFaultModeNames[index] == name) {
      return static_cast<FaultMode>(index);
    }
  }
  return std::nullopt;
}

struct Fault {
  FaultMode mode = FaultMode::kNone;
  double probability = 1;  // For each attempt.
  Duration delay{};        // For kSlow and kStall. A stall with 0 lasts until the fault is replaced.
  Duration period{};       // If not 0, the fault is active only at the start of each period.
  double duty = 0.5;       // The active fraction of `period`.
};

}  // namespace privacy_relay::worker
