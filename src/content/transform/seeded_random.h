#pragma once

#include <cstdint>
#include <cstring>

#include "foundation/base/mix_bits.h"
#include "foundation/base/types.h"

namespace privacy_relay {

// SplitMix64. It expands a seed cheaply and reproducibly, and is not cryptographically secure.
class SeededRandom {
 public:
  explicit SeededRandom(std::uint64_t seed) : state_(seed) {}

  [[nodiscard]] std::uint64_t generate() { return mix_bits(state_ += 0x9e3779b97f4a7c15U); }

  // Requires bound > 0.
  [[nodiscard]] std::uint64_t generate_below(std::uint64_t bound) { return generate() % bound; }

  // Uniform in [0, 1).
  [[nodiscard]] double generate_fraction() { return static_cast<double>(generate() >> 11U) * 0x1p-53; }

  // Requires that bytes.size() is a multiple of 8.
  void fill_bytes(MutableByteView bytes) {
    for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof(std::uint64_t)) {
      const std::uint64_t value = generate();
      std::memcpy(&bytes[offset], &value, sizeof(value));
    }
  }

 private:
  std::uint64_t state_;
};

}  // namespace privacy_relay
