#pragma once

#include <cstdint>
#include <string>

#include "foundation/base/buffer.h"

namespace privacy_relay {

struct SyntheticScene {
  Dimensions dimensions{8, 6};
  std::uint32_t stranger_count = 3;
  std::string reference_face;  // Empty, or at least 16 bytes: the scene then also shows the creator.
};

// Returns a frame in which faces move over a scrolling background, as far as they fit.
[[nodiscard]] Buffer create_synthetic_frame(const SyntheticScene& scene, std::uint64_t frame_index);

}  // namespace privacy_relay
