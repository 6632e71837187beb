// Fixed-width messages between a client and a relay. client.proto has the control messages.
#pragma once

#include <bit>
#include <cstdint>

#include "foundation/base/types.h"
#include "protocol/black_reason.h"

namespace privacy_relay {

// Sequence numbers stay below this, so that adding a count to one cannot overflow.
inline constexpr SequenceNumber kSequenceLimit{std::uint64_t{1} << 62U};
// The most frames that one OutputFrameHeader stands for.
inline constexpr std::uint32_t kMaxOutputRunFrames = 1U << 20U;
// A publisher may be this far ahead of its declared rates, such as after an uplink stall.
inline constexpr Duration kBurstAllowance = 5s;

// Followed by the frame, or by nothing if the frame has expired or is too large to be valid.
struct InputFrameHeader {
  SequenceNumber sequence{};
  std::uint32_t age_microseconds = 0;  // Time since the frame was published; nonzero for a resent frame.
  Dimensions dimensions;               // Used only if no frame follows. See also FrameStamp.
};

// With PublishOpen.has_frame_stamps, it replaces InputFrameHeader::dimensions if a frame follows.
struct FrameStamp {
  static constexpr std::uint32_t kCoveredFrameCount = 4;
  static constexpr std::uint32_t kCoveredBits = (1U << kCoveredFrameCount) - 1;

  [[nodiscard]] static FrameStamp decode(Dimensions field) {
    const auto bits = std::bit_cast<std::uint32_t>(field);
    return {bits & ~kCoveredBits, bits & kCoveredBits};
  }
  [[nodiscard]] Dimensions encode() const {
    return std::bit_cast<Dimensions>((send_microseconds & ~kCoveredBits) | (covered_mask & kCoveredBits));
  }

  std::uint32_t send_microseconds = 0;  // On the clock of HedgedFrameHeader, modulo 2^32.
  // Bit i is set if the standby has delivered frame `sequence - 1 - i` to all of its watches.
  std::uint32_t covered_mask = 0;
};

// Every frame below `next_sequence` has been emitted.
struct AcknowledgmentHeader {
  SequenceNumber next_sequence{};
};

// Followed by the verified frame, or by nothing if the output is black.
struct OutputFrameHeader {
  StreamId stream{};
  SequenceNumber sequence{};
  FaceVersion face_version{};  // 0 for a black frame.
  std::uint32_t subscription_id = 0;
  std::uint32_t frame_count = 1;  // Above 1 only for consecutive black frames with reason kNotRetained.
  Dimensions dimensions;
  std::uint8_t is_black = 0;
  BlackReason black_reason{};
  std::uint16_t relay_delay_milliseconds = 0;  // From the arrival of the input to the emission. It saturates.
};
static_assert(sizeof(InputFrameHeader) == 16 && sizeof(OutputFrameHeader) == 40);

}  // namespace privacy_relay
