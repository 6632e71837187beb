// The messages and rules of hedging across relays, on which clients and relays must agree
// (docs/design/hedging.md).
#pragma once

#include <cstdint>

#include "foundation/base/rate_limiter.h"
#include "foundation/base/types.h"
#include "protocol/black_reason.h"

namespace privacy_relay {

// A relay holds a VerifiedAcknowledgment until its oldest frame has this age, so that one covers several.
inline constexpr Duration kMaxAcknowledgmentDelay = kFrameDeadline * 3 / 8;

// True if the stream's other relay may still verify a frame that is black for `reason`.
[[nodiscard]] constexpr bool is_provisional(BlackReason reason) {
  return reason == BlackReason::kDeadline || reason == BlackReason::kNoWorker ||
         reason == BlackReason::kNoLease || reason == BlackReason::kNoFace ||
         reason == BlackReason::kNotRetained;
}

// What one stream may hedge, times `factor`: an eighth of its declared rates, with a burst of 3 s of them.
[[nodiscard]] inline RateLimiter create_hedge_budget(double frames_per_second, double bytes_per_second,
                                                     TimePoint now, double factor = 1) {
  constexpr int kRateDivisor = 8;
  constexpr Duration kBurst = 3s;
  return {factor * frames_per_second / kRateDivisor, factor * bytes_per_second / kRateDivisor,
          kRateDivisor * kBurst, now};
}

// Every frame below `next_sequence` has been emitted.
struct VerifiedAcknowledgmentHeader {
  SequenceNumber next_sequence{};
  // The first provisional black frame since the previous acknowledgment, or else `next_sequence`.
  SequenceNumber provisional_sequence{};
};

// Followed by the frame.
struct HedgedFrameHeader {
  SequenceNumber sequence{};
  std::uint32_t age_microseconds = 0;
  Epoch epoch{};                        // Of the publisher's connection to its current relay.
  std::uint64_t send_microseconds = 0;  // On any monotonic clock of the publisher.
};

enum class HedgeOutcome : std::uint32_t { kVerified, kBlack, kRefused };

// The one answer to a HedgedFrame.
struct HedgeResultHeader {
  SequenceNumber sequence{};
  HedgeOutcome outcome{};
  std::uint32_t plain_watch_count = 0;  // Subscribers that get no hedged frames, and so depend on a move.
};
static_assert(sizeof(HedgedFrameHeader) == 24 && sizeof(HedgeResultHeader) == 16);

}  // namespace privacy_relay
