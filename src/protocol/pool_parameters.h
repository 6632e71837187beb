// How relays use the worker pool. Controllers derive the resulting load from the same values.
#pragma once

#include <cstddef>

#include "base/types.h"

namespace privacy_relay {

// The workers on which a relay loads one creator's face.
inline constexpr std::size_t kAffinitySetSize = 6;
// The relays that are assigned to send canaries to one worker.
inline constexpr std::size_t kProberCount = 3;
// The mean time between the canaries of one assigned relay to a healthy worker.
inline constexpr Duration kHealthyCanaryPeriod = 666ms;

}  // namespace privacy_relay
