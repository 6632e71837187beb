// The only code that copies a publisher's pixels to an output picture. P1 depends on it.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "content/picture/box.h"

namespace privacy_relay {

// The creator or a guest.
struct ShownFace {
  // What lies inside its ellipse is visible, also inside Mask::hidden_boxes. Hair and shoulders are out of
  // focus.
  Box outline;
  Box face;
  std::uint64_t person_key = 0;     // The same in each picture of one person. 0 for the creator.
  float similarity = 1;             // To the registered face. It is about 0 for a stranger.
  std::vector<Box> held_strangers;  // From RegionHistory. They are excluded from only this ellipse.
};

// In the pixels of the input picture. The default shows nothing.
struct Mask {
  bool shows_scene = false;  // If false, the scene is reduced to a few colors.
  // Each is reduced to a few colors too. Its corners have a radius of 1/4 of its shorter side, and it fades
  // outward.
  std::vector<Box> hidden_boxes;
  std::vector<ShownFace> shown_faces;
  std::vector<Box> strangers;  // These are excluded from the ellipses.
};

// The area that is hidden for a detected face. It includes the hair and allows for the detector's error.
[[nodiscard]] inline Box get_head_box(const Box& face) {
  return add_margin(face, 0.4);
}

// Requires that `input` is a valid picture. The result has its size, timestamp and duration.
[[nodiscard]] Buffer apply_mask(ByteView input, const Mask& mask);

}  // namespace privacy_relay
