// How relays use the worker pool. Controllers derive the resulting load from the same values.
#pragma once

#include <cstddef>

#include "foundation/base/types.h"

namespace privacy_relay {

// The workers on which a relay loads one creator's face. A stream that would keep over half busy gets more.
inline constexpr std::size_t kAffinitySetSize = 6;
// The mean time between the canaries of one relay to a healthy worker of its subset.
inline constexpr Duration kHealthyCanaryPeriod = 600ms;
// A worker sends a heartbeat at least this often.
inline constexpr Duration kWorkerHeartbeatPeriod = 20s;

// Subscribers that follow a stream from its other relay may exceed the egress capacity by this factor.
inline constexpr double kResumeHeadroom = 1.25;

}  // namespace privacy_relay
