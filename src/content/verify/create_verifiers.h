#pragma once

#include <memory>
#include <string>
#include <vector>

#include "content/verify/verifier.h"
#include "foundation/config/config.h"

namespace privacy_relay::verify {

// Returns one verifier for each of Config::transforms, for use on one thread. Throws std::runtime_error
// if a transform cannot be loaded, if two have the same version, or if one lacks the checker `kind` needs.
[[nodiscard]] std::vector<std::unique_ptr<Verifier>> create_verifiers(
    VerifierKind kind, const std::vector<std::string>& transform_names, const VideoConfig& video = {});

// The least number of dispatches that a frame needs.
[[nodiscard]] constexpr std::uint32_t get_dispatches_per_frame(VerifierKind kind, MaskingPolicy policy) {
  if (kind == VerifierKind::kRegions && policy == MaskingPolicy::kStrangers) {
    return 3;
  }
  return kind == VerifierKind::kChecker ? 1 : 2;
}

}  // namespace privacy_relay::verify
