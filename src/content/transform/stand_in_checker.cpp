// This file restates the specification and uses no function or constant of the transform, so that one
// mistake cannot make both wrong in the same way.
#include <cstring>

#include "content/transform/stand_in.h"

namespace privacy_relay {
namespace {

constexpr std::size_t kSampleCount = 256;
constexpr std::uint64_t kLittleEndianMarker = 0x00ff0045434146ffU;

bool must_be_blurred(const std::uint8_t* tile, PrivacyRelayReference reference) {
  std::uint64_t prefix = 0;
  std::memcpy(&prefix, tile, sizeof(prefix));
  if (prefix != kLittleEndianMarker) {
    return false;
  }
  const bool is_creator = reference.size >= 16 && std::memcmp(tile + 8, reference.data, 16) == 0;
  return !is_creator;
}

// True if every output sample has one value, and that value is the input's mean, rounded down.
bool is_blurred(const std::uint8_t* input, const std::uint8_t* output) {
  const std::uint8_t level = output[0];
  std::uint8_t differing_bits = 0;
  std::uint16_t sum = 0;  // At most 256 * 255.
  for (std::size_t index = 0; index < kSampleCount; ++index) {
    differing_bits |= output[index] ^ level;
    sum += input[index];
  }
  return differing_bits == 0 && level * kSampleCount <= sum && sum < (level + 1U) * kSampleCount;
}

}  // namespace

bool check_stand_in_frame(PrivacyRelayReference reference, PrivacyRelayFrame input,
                          const std::uint8_t* output_tiles) {
  const std::size_t end = std::size_t{input.column_count} * input.row_count * kSampleCount;
  for (std::size_t offset = 0; offset < end; offset += kSampleCount) {
    const std::uint8_t* input_tile = input.tiles + offset;
    const std::uint8_t* output_tile = output_tiles + offset;
    if (must_be_blurred(input_tile, reference)) {
      if (!is_blurred(input_tile, output_tile)) {
        return false;
      }
    } else if (std::memcmp(input_tile, output_tile, kSampleCount) != 0) {
      return false;
    }
  }
  return true;
}

}  // namespace privacy_relay
