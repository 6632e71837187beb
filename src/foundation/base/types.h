// Identifiers and time types shared by every module.
#pragma once

#include <chrono>
#include <cstdint>
#include <span>
#include <string_view>
#include <type_traits>

namespace privacy_relay {

enum class CreatorId : std::uint64_t {};
// Assigned at admission. IDs increase with admission order, so a larger ID is a newer stream.
enum class StreamId : std::uint64_t {};
// Incremented by the publisher each time it opens a stream on a relay.
enum class Epoch : std::uint32_t {};
enum class SequenceNumber : std::uint64_t {};
// The registry revision of a creator's last write. 0 means that the creator was never registered.
enum class FaceVersion : std::uint64_t {};
// Identifies a transform and its exact output. Results of different versions are never compared.
enum class TransformVersion : std::uint64_t {};

template <typename Enum>
[[nodiscard]] constexpr std::underlying_type_t<Enum> to_integer(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

[[nodiscard]] constexpr SequenceNumber operator+(SequenceNumber sequence, std::uint64_t offset) {
  return SequenceNumber{to_integer(sequence) + offset};
}

// Creator and stream IDs with this bit set belong to canaries; the APIs reject them.
inline constexpr std::uint64_t kCanaryIdBit = std::uint64_t{1} << 63U;

[[nodiscard]] constexpr bool is_canary_id(CreatorId creator) {
  return to_integer(creator) >= kCanaryIdBit;
}

[[nodiscard]] constexpr bool is_canary_id(StreamId stream) {
  return to_integer(stream) >= kCanaryIdBit;
}

// CLOCK_BOOTTIME of one host, or the simulated clock. Read it with Runtime::now().
struct BootClock {
  using duration = std::chrono::nanoseconds;
};
using Duration = BootClock::duration;
using TimePoint = std::chrono::time_point<BootClock>;
using namespace std::chrono_literals;

[[nodiscard]] constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

[[nodiscard]] constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

// Saturates at 0 and at the maximum of the 32-bit microsecond fields of the wire protocol.
[[nodiscard]] constexpr std::uint32_t to_wire_microseconds(Duration duration) {
  const std::int64_t count = std::chrono::duration_cast<std::chrono::microseconds>(duration).count();
  if (count < 0) {
    return 0;
  }
  return count > UINT32_MAX ? UINT32_MAX : static_cast<std::uint32_t>(count);
}

// Time from a frame's arrival at the relay until its output slot becomes black.
inline constexpr Duration kFrameDeadline = 140ms;
// A relay whose event loop or workers are busy for this share of the time gets no further streams from other
// relays, and restores the ones that it has shed only slowly.
inline constexpr double kBusyUtilization = 0.85;

using ByteView = std::span<const std::uint8_t>;
using MutableByteView = std::span<std::uint8_t>;

[[nodiscard]] inline ByteView to_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

[[nodiscard]] inline std::string_view to_string_view(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// XXH3-128.
struct Hash128 {
  std::uint64_t low = 0;
  std::uint64_t high = 0;
  bool operator==(const Hash128&) const = default;
};

// In tiles. 0 x 0 means unknown.
struct Dimensions {
  std::uint16_t column_count = 0;
  std::uint16_t row_count = 0;
  bool operator==(const Dimensions&) const = default;
};

}  // namespace privacy_relay
