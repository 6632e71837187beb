// The only code that copies a publisher's pixels to an output picture. P1 depends on it.
#pragma once

#include <optional>
#include <vector>

#include "content/picture/box.h"

namespace privacy_relay {

// In the pixels of the input picture. The default shows nothing.
struct Mask {
  bool shows_scene = false;  // If false, the scene is reduced to a few colors.
  std::vector<Box>
      hidden_boxes;  // Each gets an opaque cover, whose corners have a radius of 1/4 of its shorter side.
  // What lies inside the ellipses of all these boxes is visible, also inside hidden_boxes.
  std::vector<Box> creator_outlines;
  std::vector<Box> strangers;  // These are excluded from the ellipses.
};

// Requires that `input` is a valid picture. The result has its size, timestamp and duration.
[[nodiscard]] Buffer apply_mask(ByteView input, const Mask& mask);

}  // namespace privacy_relay
