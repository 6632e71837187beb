#include "picture/mask.h"

#include "picture/drawing.h"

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

// It copies blocks of 2 x 2 pixels, which share a chroma sample, if their center is in the ellipse.
void draw_creator(const PictureView& input, const MutablePictureView& output, const Box& ellipse,
                  const std::vector<Box>& strangers) {
  const Box bounds = intersect_boxes(ellipse, {0, 0, input.get_size().width, input.get_size().height});
  std::vector<Box> excluded_boxes;
  std::ranges::copy_if(strangers, std::back_inserter(excluded_boxes),
                       [&](const Box& stranger) { return intersect_boxes(stranger, bounds).get_area() > 0; });
  for (int y = bounds.top / 2; y < bounds.get_bottom() / 2; ++y) {
    const double vertical = (4.0 * y + 2 - 2 * ellipse.top) / ellipse.height - 1;
    for (int x = bounds.left / 2; x < bounds.get_right() / 2; ++x) {
      const double horizontal = (4.0 * x + 2 - 2 * ellipse.left) / ellipse.width - 1;
      const Box block{2 * x, 2 * y, 2, 2};
      if (horizontal * horizontal + vertical * vertical > 1 ||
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
  return create_picture(parse_picture_header(input).value(), [&](const MutablePictureView& output) {
    // The pooled block may hold an unprocessed picture, which a sample that libyuv skipped would expose.
    fill_picture(output, kBlack);
    if (mask.shows_scene) {
      scale_picture(source, output);
    } else {
      draw_obscured_scene(source, output);
    }
    for (const Box& box : mask.hidden_boxes) {
      fill_picture(output.crop(box), kGray);
    }
    if (mask.creator) {
      draw_creator(source, output, *mask.creator, mask.strangers);
    }
  });
}

}  // namespace privacy_relay
