#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace privacy_relay {

// Why an output slot is black. The values are part of the wire protocol.
enum class BlackReason : std::uint8_t {
  kDeadline,      // No verified result arrived before the deadline.
  kUnverified,    // Every permitted attempt failed, at least one with a wrong result.
  kNoWorker,      // No healthy worker was available.
  kInvalidInput,  // The input is not a valid frame.
  kNoLease,       // The relay had no registry lease from a majority of controllers.
  kNoFace,        // The creator's current face did not arrive before the deadline.
  kStaleHealth,   // Only in audit logs of release 0.2.0.
  kShed,          // Pool capacity is below the admitted load.
  kRateLimited,   // The publisher exceeded its declared rate.
  kForced,        // An administrator forced the stream to black.
  kExpired,       // The frame was older than the deadline when it was resent.
  kNotRetained,   // The relay never received the frame, or no longer retains its output.
};

inline constexpr auto kBlackReasonNames = std::to_array<std::string_view>(
    {"deadline", "unverified", "no_worker", "invalid_input", "no_lease", "no_face", "stale_health", "shed",
     "rate_limited", "forced", "expired", "not_retained"});

[[nodiscard]] constexpr std::string_view get_name(BlackReason reason) {
  const auto index = static_cast<std::size_t>(reason);
  return index < kBlackReasonNames.size() ? kBlackReasonNames[index] : "unknown";
}

}  // namespace privacy_relay
