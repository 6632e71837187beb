#include "content/picture/mask.h"

#include "content/picture/drawing.h"

namespace privacy_relay {
namespace {

// The obscured scene has this many colors along its shorter side. No face can be larger than that side, so
// this bounds the resolution of a face that the detector misses.
constexpr int kCellsPerShortSide = 5;

void draw_obscured_scene(const PictureView& input, const MutablePictureView& output) {
  const PictureSize size = input.get_size();
  const int short_side = std::min(size.width, size.height);
  const int column_count = size.width * kCellsPerShortSide / short_side;
  const int row_count = size.height * kCellsPerShortSide / short_side;
  std::array<std::vector<std::uint8_t>, 3> samples;
  for (int row = 0; row < row_count; ++row) {
    for (int column = 0; column < column_count; ++column) {
      const Color color =
          compute_mean_color(input.crop(scale_box({column, row, 1, 1}, {column_count, row_count}, size)));
      for (std::size_t index = 0; index < color.size(); ++index) {
        samples[index].push_back(color[index]);
      }
    }
  }
  PictureView grid;
  for (std::size_t index = 0; index < samples.size(); ++index) {
    grid.planes[index] = {samples[index].data(), column_count, column_count, row_count};
  }
  scale_picture(grid, output);
}

void fill_rounded_box(const MutablePictureView& output, const Box& box, Color color) {
  const int radius = std::min(box.width, box.height) / 4;
  const Box visible = intersect_boxes(box, {0, 0, output.get_size().width, output.get_size().height});
  for (int y = visible.top / 2 * 2; y < visible.get_bottom(); y += 2) {
    const int offset =
        std::clamp(std::max(box.top + radius - y - 1, y + 1 + radius - box.get_bottom()), 0, radius);
    const int inset = radius - static_cast<int>(std::sqrt(1.0 * radius * radius - 1.0 * offset * offset));
    fill_picture(output.crop({box.left + inset, y, box.width - 2 * inset, 2}), color);
  }
}

// A cover reads no pixel of the input, so unlike a blur it cannot be inverted. Covers that overlap share a
// border.
void draw_covers(const MutablePictureView& output, const std::vector<Box>& boxes) {
  constexpr Color kBorderColor = {215, 130, 126};
  constexpr Color kCoverColor = {84, 144, 118};
  for (const Box& box : boxes) {
    fill_rounded_box(output, {box.left - 2, box.top - 2, box.width + 4, box.height + 4}, kBorderColor);
  }
  for (const Box& box : boxes) {
    fill_rounded_box(output, box, kCoverColor);
  }
}

bool is_in_ellipse(const Box& ellipse, int x, int y) {
  const double horizontal = 2.0 * (x - ellipse.left) / ellipse.width - 1;
  const double vertical = 2.0 * (y - ellipse.top) / ellipse.height - 1;
  return horizontal * horizontal + vertical * vertical <= 1;
}

// It copies blocks of 2 x 2 pixels, which share a chroma sample, if their center is in the ellipse.
void draw_face(const PictureView& input, const MutablePictureView& output, const ShownFace& shown,
               const std::vector<Box>& strangers) {
  const Box bounds = intersect_boxes(shown.outline, {0, 0, input.get_size().width, input.get_size().height});
  std::vector<Box> excluded_boxes;
  for (const std::vector<Box>* boxes : {&strangers, &shown.held_strangers}) {
    std::ranges::copy_if(*boxes, std::back_inserter(excluded_boxes), [&](const Box& stranger) {
      return intersect_boxes(stranger, bounds).get_area() > 0;
    });
  }
  for (int y = bounds.top / 2; y < bounds.get_bottom() / 2; ++y) {
    for (int x = bounds.left / 2; x < bounds.get_right() / 2; ++x) {
      const Box block{2 * x, 2 * y, 2, 2};
      if (!is_in_ellipse(shown.outline, block.left + 1, block.top + 1) ||
          std::ranges::any_of(excluded_boxes,
                              [&](const Box& box) { return intersect_boxes(box, block).get_area() > 0; })) {
        continue;
      }
      for (const int luma_y : {block.top, block.top + 1}) {
        std::copy_n(&input.planes[0].get_row(luma_y)[block.left], 2,
                    &output.planes[0].get_row(luma_y)[block.left]);
      }
      output.planes[1].get_row(y)[x] = input.planes[1].get_row(y)[x];
      output.planes[2].get_row(y)[x] = input.planes[2].get_row(y)[x];
    }
  }
}

}  // namespace

Buffer apply_mask(ByteView input, const Mask& mask) {
  const PictureView source = view_picture(input);
  PictureHeader header = parse_picture_header(input).value();
  header.is_creator_only = false;
  return create_picture(header, [&](const MutablePictureView& output) {
    // The pooled block may hold an unprocessed picture, which a sample that libyuv skipped would expose.
    fill_picture(output, kBlack);
    if (mask.shows_scene) {
      scale_picture(source, output);
    } else {
      draw_obscured_scene(source, output);
    }
    draw_covers(output, mask.hidden_boxes);
    for (const ShownFace& shown : mask.shown_faces) {
      draw_face(source, output, shown, mask.strangers);
    }
  });
}

}  // namespace privacy_relay
