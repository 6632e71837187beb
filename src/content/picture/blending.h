// The parts from which apply_mask() composes a picture.
#pragma once

#include <vector>

#include "content/picture/picture_view.h"

namespace privacy_relay {

// Writes all of `output` as a smooth function of only the mean colors of a grid over `input`.
void draw_cell_means(const PictureView& input, int column_count, int row_count,
                     const MutablePictureView& output);

// How much of a picture shows in a rectangle, for each block of 2 x 2 pixels. Boxes are in the picture's
// pixels.
class AlphaMap {
 public:
  // `area` must be inside the picture, not be empty, and have even coordinates.
  AlphaMap(const Box& area, bool is_opaque);

  // The alpha is 1 in the ellipse of `box` scaled by `core_scale`, and falls to its previous value at the
  // ellipse of `box` itself.
  void add_ellipse(const Box& box, float core_scale);
  // The alpha is 0 in every block that touches `box`, whose corners have `radius`, and returns to its
  // previous value `fade_width` pixels outside.
  void remove_box(const Box& box, int radius, int fade_width);

  // Both have the size of the area. A sample with an alpha of 0 has no effect on `destination`.
  void blend_picture(const PictureView& source, const MutablePictureView& destination) const;

 private:
  // Replaces each alpha in `box` with update(alpha, x, y), which gets the block's center.
  template <typename Update>
  void update_blocks(const Box& box, Update update);

  Box area_;
  std::vector<std::uint8_t> alphas_;
};

}  // namespace privacy_relay
