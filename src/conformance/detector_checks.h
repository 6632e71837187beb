#pragma once

#include "conformance/conformance.h"
#include "detect/detector.h"

namespace privacy_relay {

// Tests `detector` on pictures of real faces, as the canaries and decoys of a relay do.
[[nodiscard]] std::vector<CheckResult> check_detector(Detector& detector, std::uint64_t seed);

}  // namespace privacy_relay
