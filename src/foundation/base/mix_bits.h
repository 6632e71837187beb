#pragma once

#include <cstdint>

namespace privacy_relay {

// The SplitMix64 finalizer. Nodes of different releases must agree on its output.
[[nodiscard]] constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30U)) * 0xbf58476d1ce4e5b9U;
  value = (value ^ (value >> 27U)) * 0x94d049bb133111ebU;
  return value ^ (value >> 31U);
}

}  // namespace privacy_relay
