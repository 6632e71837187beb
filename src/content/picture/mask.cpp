#include "content/picture/mask.h"

#include <bit>

#include "content/picture/blending.h"
#include "content/picture/drawing.h"

namespace privacy_relay {
namespace {

// The obscured scene has this many colors along its shorter side. No face can be larger than that side, so
// this bounds the resolution of a face that the detector misses.
constexpr int kCellsPerShortSide = 5;
// The same holds for a cover and around a shown person: each part has at most this many across, whatever face
// it may hold. See journal/soft-masks.md.
constexpr int kCellsPerBodyPart = 6;
constexpr int kMinCellSide = 8;
// A cover fades over this fraction of its own shorter side, but at most of the picture's.
constexpr int kFadeDivisor = 6;
constexpr int kMaxFadeDivisor = 30;

// Returns the part of `box` that is in a picture of `size`, extended to multiples of `step`, which is even.
Box align_box(const Box& box, int step, PictureSize size) {
  const Box picture{0, 0, size.width, size.height};
  const Box inside = intersect_boxes(box, picture);
  const int left = inside.left / step * step;
  const int top = inside.top / step * step;
  const auto round_up = [step](int length) { return (length + step - 1) / step * step; };
  return inside.get_area() > 0 ? intersect_boxes({left, top, round_up(inside.get_right() - left),
                                                  round_up(inside.get_bottom() - top)},
                                                 picture)
                               : Box{};
}

// The fractions are of the width and the height of `box`.
Box extend_box(const Box& box, double sides, double top, double bottom) {
  const auto horizontal = static_cast<int>(box.width * sides);
  const auto upper = static_cast<int>(box.height * top);
  return {box.left - horizontal, box.top - upper, box.width + 2 * horizontal,
          box.height + upper + static_cast<int>(box.height * bottom)};
}

int get_fade_width(const Box& cover, PictureSize size) {
  return std::min(std::min(cover.width, cover.height) / kFadeDivisor,
                  std::min(size.width, size.height) / kMaxFadeDivisor);
}

void remove_cover(AlphaMap& alphas, const Box& box, PictureSize size) {
  alphas.remove_box(box, std::min(box.width, box.height) / 4, get_fade_width(box, size));
}

// Square cells over a part of a picture. They are fixed to the picture and have few sizes, so that many
// frames of a still scene tell little more than one.
struct Grid {
  Grid(const Box& box, int min_cell_side, PictureSize size) {
    min_cell_side = std::max(min_cell_side, kMinCellSide);
    const int power = static_cast<int>(std::bit_ceil<unsigned>(min_cell_side));
    cell_side = 3 * power / 4 >= min_cell_side ? 3 * power / 4 : power;
    area = align_box(box, cell_side, size);
  }

  [[nodiscard]] bool is_finer_than_scene(PictureSize size) const {
    return std::min(area.width, area.height) >= cell_side &&
           cell_side * kCellsPerShortSide < std::min(size.width, size.height);
  }

  // `output` has the size of `area`.
  void draw_means(const PictureView& input, const MutablePictureView& output) const {
    draw_cell_means(input.crop(area), area.width / cell_side, area.height / cell_side, output);
  }

  int cell_side = 0;
  Box area;
};

// Gives each cover the colors of its own surroundings. Covers that touch share the largest cells among them.
void draw_covers(const PictureView& input, const MutablePictureView& output, const std::vector<Box>& covers) {
  const PictureSize size = input.get_size();
  std::vector<Grid> grids;  // Disjoint.
  for (const Box& cover : covers) {
    const int fade = get_fade_width(cover, size);
    Grid grid({cover.left - fade, cover.top - fade, cover.width + 2 * fade, cover.height + 2 * fade},
              std::min({cover.width, cover.height, kMaxPictureSide}) / kCellsPerBodyPart, size);
    const auto is_overlapped = [&](const Grid& other) {
      return intersect_boxes(grid.area, other.area).get_area() > 0;
    };
    for (auto other = std::ranges::find_if(grids, is_overlapped); other != grids.end();
         other = std::ranges::find_if(grids, is_overlapped)) {
      grid = {enclose_boxes(grid.area, other->area), std::max(grid.cell_side, other->cell_side), size};
      grids.erase(other);
    }
    grids.push_back(grid);
  }
  for (const Grid& grid : grids) {
    if (grid.is_finer_than_scene(size)) {
      grid.draw_means(input, output.crop(grid.area));
    }
  }
}

// Draws the ellipse of `box` from cells of at least `min_cell_side` pixels, unless the scene's are as small.
void draw_out_of_focus(const PictureView& input, const MutablePictureView& output, const Box& box,
                       int min_cell_side, const std::vector<Box>& strangers) {
  const Grid grid(box, min_cell_side, input.get_size());
  if (!grid.is_finer_than_scene(input.get_size())) {
    return;
  }
  AlphaMap alphas(grid.area, false);
  alphas.add_ellipse(box, 0.6F);
  for (const Box& stranger : strangers) {
    remove_cover(alphas, get_head_box(stranger), input.get_size());
  }
  const Buffer reduced = create_picture({.size = {grid.area.width, grid.area.height}},
                                        std::bind_front(&Grid::draw_means, grid, input));
  alphas.blend_picture(view_picture(reduced.view()), output.crop(grid.area));
}

void draw_silhouette(const PictureView& input, const MutablePictureView& output, const Box& outline,
                     const Mask& mask, const std::vector<Box>& strangers) {
  if (mask.shows_scene) {
    // It shows only in covers, each of which is 1.8 times as wide as its face.
    const Box surroundings = extend_box(outline, 1.1, 0.9, 0.9);
    int face_width = outline.width;
    for (const Box& cover : mask.hidden_boxes) {
      if (intersect_boxes(cover, surroundings).get_area() > 0) {
        face_width = std::max(face_width, std::min({cover.width, cover.height, kMaxPictureSide}) * 5 / 9);
      }
    }
    draw_out_of_focus(input, output, surroundings, face_width / kCellsPerBodyPart, strangers);
  } else {
    const Box shoulders = move_box(extend_box(outline, 1.5, 0, 1.2), 0, outline.height * 3 / 4);
    const Box neck = move_box(extend_box(outline, 0.2, 0, 0), 0, outline.height * 2 / 3);
    for (const Box& part : {shoulders, neck}) {
      draw_out_of_focus(input, output, part, std::max(part.width, part.height) / kCellsPerBodyPart,
                        strangers);
    }
  }
  // The face fills all of this box but a rim, which is widest above it.
  const Box head = extend_box(outline, 0.3, 0.35, 0.2);
  draw_out_of_focus(input, output, head, (outline.top - head.top) / kCellsPerBodyPart, strangers);
}

void draw_face(const PictureView& input, const MutablePictureView& output, const Box& outline,
               const std::vector<Box>& strangers) {
  const Box area = align_box(outline, 2, input.get_size());
  if (area.get_area() == 0) {
    return;
  }
  AlphaMap alphas(area, false);
  alphas.add_ellipse(outline, 0.92F);
  for (const Box& stranger : strangers) {
    alphas.remove_box(stranger, 0, 0);
  }
  alphas.blend_picture(input.crop(area), output.crop(area));
}

std::vector<Box> list_strangers(const Mask& mask, const ShownFace& shown) {
  std::vector<Box> strangers = mask.strangers;
  strangers.insert(strangers.end(), shown.held_strangers.begin(), shown.held_strangers.end());
  return strangers;
}

}  // namespace

Buffer apply_mask(ByteView input, const Mask& mask) {
  const PictureView source = view_picture(input);
  PictureHeader header = parse_picture_header(input).value();
  header.is_creator_only = false;
  return create_picture(header, [&](const MutablePictureView& output) {
    const auto [width, height] = header.size;
    const int short_side = std::min(width, height);
    draw_cell_means(source, width * kCellsPerShortSide / short_side, height * kCellsPerShortSide / short_side,
                    output);
    if (mask.shows_scene) {
      draw_covers(source, output, mask.hidden_boxes);
    }
    for (const ShownFace& shown : mask.shown_faces) {
      draw_silhouette(source, output, shown.outline, mask, list_strangers(mask, shown));
    }
    if (mask.shows_scene) {
      AlphaMap alphas({0, 0, width, height}, true);
      for (const Box& box : mask.hidden_boxes) {
        remove_cover(alphas, box, header.size);
      }
      alphas.blend_picture(source, output);
    }
    for (const ShownFace& shown : mask.shown_faces) {
      draw_face(source, output, shown.outline, list_strangers(mask, shown));
    }
  });
}

}  // namespace privacy_relay
