#pragma once

#include "support/simulated_processor.h"

namespace privacy_relay::simulation {

// Fitted to real processes with TLS on loopback; journal/simulated-cpu.md has the comparison.
inline constexpr CpuCosts kDefaultCpuCosts = {.read = 7us,
                                              .write = 9us,
                                              .message = 1us,
                                              .timer = 1us,
                                              .handshake = 500us,
                                              .byte_nanoseconds = 0.4,
                                              .control_byte_nanoseconds = 10};
// A controller's cost for one request of the face API, including its calls to the store.
inline constexpr Duration kFaceRequestCost = 200us;

}  // namespace privacy_relay::simulation
