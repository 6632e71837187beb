#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>

namespace privacy_relay::bench {

// Separates the random sequences that derive from one scenario seed.
enum RandomPurpose : std::uint8_t {
  kWorkerSpeedPurpose,
  kStreamPlanPurpose,
  kWritePlanPurpose,
  kEventPurpose,
  kIdentityPurpose,
  kFramePurpose,
  kTexturePurpose,
  kPausePhasePurpose
};

// SplitMix64. Unlike <random>, it is cheap to seed for each frame, and its distributions are the same with
// every standard library, so that all hosts of a run compute the same plan.
class Random {
 public:
  Random(std::initializer_list<std::uint64_t> seeds) {
    for (const std::uint64_t seed : seeds) {
      state_ = generate_word() ^ seed;
    }
  }

  std::uint64_t generate_word() {
    state_ += 0x9e3779b97f4a7c15U;
    std::uint64_t word = (state_ ^ (state_ >> 30U)) * 0xbf58476d1ce4e5b9U;
    word = (word ^ (word >> 27U)) * 0x94d049bb133111ebU;
    return word ^ (word >> 31U);
  }
  // Returns a value in [0, bound).
  std::uint32_t generate_below(std::uint32_t bound) {
    return static_cast<std::uint32_t>(((generate_word() >> 32U) * bound) >> 32U);
  }
  // Returns a value in [0, 1).
  double generate_fraction() { return static_cast<double>(generate_word() >> 11U) * 0x1p-53; }
  double generate_exponential(double mean) { return -mean * std::log1p(-generate_fraction()); }

 private:
  std::uint64_t state_ = 0;
};

}  // namespace privacy_relay::bench
