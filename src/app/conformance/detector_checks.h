#pragma once

#include "app/conformance/conformance.h"
#include "content/detect/detector.h"

namespace privacy_relay {

// Tests `detector` on pictures of real faces, as the canaries and decoys of a relay do. `tests_recall` adds
// the faces that the policy `strangers` depends on.
[[nodiscard]] std::vector<CheckResult> check_detector(Detector& detector, std::uint64_t seed,
                                                      bool tests_recall);

}  // namespace privacy_relay
