#include "content/picture/blending.h"

#include <libyuv/planar_functions.h>

#include "content/picture/drawing.h"

namespace privacy_relay {
namespace {

// Linear interpolation of the cells would show their grid as stars, so they are first subdivided twice.
constexpr int kSubdivisionCount = 2;

// Doubles the samples of each row along a quadratic B-spline, and returns the transposed result.
std::vector<float> subdivide_rows(const std::vector<float>& samples, std::size_t row_count) {
  const std::size_t width = samples.size() / row_count;
  std::vector<float> result(2 * samples.size());
  for (std::size_t y = 0; y < row_count; ++y) {
    const float* row = &samples[y * width];
    for (std::size_t x = 0; x < width; ++x) {
      result[2 * x * row_count + y] = 0.75F * row[x] + 0.25F * row[x > 0 ? x - 1 : x];
      result[(2 * x + 1) * row_count + y] = 0.75F * row[x] + 0.25F * row[x + 1 < width ? x + 1 : x];
    }
  }
  return result;
}

// Rises smoothly from 0 at `value` 0 to 1 at `value` 1.
float compute_smooth_step(float value) {
  const float clamped = std::min(std::max(value, 0.0F), 1.0F);
  return clamped * clamped * (3 - 2 * clamped);
}

}  // namespace

void draw_cell_means(const PictureView& input, int column_count, int row_count,
                     const MutablePictureView& output) {
  // libyuv's 16.16 fixed-point positions overflow in a much larger grid, and it then reads outside the grid.
  constexpr int kMaxCellCount = kMaxPictureSide >> kSubdivisionCount;
  column_count = std::min(column_count, kMaxCellCount);
  row_count = std::min(row_count, kMaxCellCount);
  std::array<std::vector<float>, 3> planes;
  for (int row = 0; row < row_count; ++row) {
    for (int column = 0; column < column_count; ++column) {
      const Color color = compute_mean_color(
          input.crop(scale_box({column, row, 1, 1}, {column_count, row_count}, input.get_size())));
      for (std::size_t index = 0; index < color.size(); ++index) {
        planes[index].push_back(color[index]);
      }
    }
  }
  PictureView grid;
  std::array<std::vector<std::uint8_t>, 3> samples;
  for (std::size_t index = 0; index < planes.size(); ++index) {
    for (int level = 0; level < kSubdivisionCount; ++level) {
      planes[index] =
          subdivide_rows(subdivide_rows(planes[index], row_count << level), column_count << (level + 1));
    }
    samples[index].assign(planes[index].begin(), planes[index].end());
    const int width = column_count << kSubdivisionCount;
    grid.planes[index] = {samples[index].data(), width, width, row_count << kSubdivisionCount};
  }
  // A pooled block may hold an unprocessed picture, which a sample that libyuv skipped would expose.
  fill_picture(output, kBlack);
  scale_picture(grid, output);
}

AlphaMap::AlphaMap(const Box& area, bool is_opaque)
    : area_(area), alphas_(static_cast<std::size_t>(area.get_area()) / 4, is_opaque ? UINT8_MAX : 0) {}

template <typename Update>
void AlphaMap::update_blocks(const Box& box, Update update) {
  const Box inside = intersect_boxes(box, area_);
  const int left = inside.left / 2;
  const int column_count = (inside.get_right() + 1) / 2 - left;
  for (int y = inside.top / 2; inside.get_area() > 0 && 2 * y < inside.get_bottom(); ++y) {
    std::uint8_t* alphas = &alphas_[(y - area_.top / 2) * (area_.width / 2) + left - area_.left / 2];
    for (int column = 0; column < column_count; ++column) {
      alphas[column] = static_cast<std::uint8_t>(
          update(alphas[column], static_cast<float>(2 * (left + column) + 1), static_cast<float>(2 * y + 1)));
    }
  }
}

void AlphaMap::add_ellipse(const Box& box, float core_scale) {
  const float radius_x = static_cast<float>(box.width) / 2;
  const float radius_y = static_cast<float>(box.height) / 2;
  const float center_x = static_cast<float>(box.left) + radius_x;
  const float center_y = static_cast<float>(box.top) + radius_y;
  const float slope = 1 / (1 - core_scale * core_scale);
  update_blocks(box, [=](float alpha, float x, float y) {
    const float horizontal = (x - center_x) / radius_x;
    const float vertical = (y - center_y) / radius_y;
    return alpha + (UINT8_MAX - alpha) *
                       compute_smooth_step((1 - horizontal * horizontal - vertical * vertical) * slope);
  });
}

void AlphaMap::remove_box(const Box& box, int radius, int fade_width) {
  // The distances are from the box without its rounded border. A block's corners are 1.42 from its center.
  const auto left = static_cast<float>(box.left + radius);
  const auto top = static_cast<float>(box.top + radius);
  const auto right = static_cast<float>(box.get_right() - radius);
  const auto bottom = static_cast<float>(box.get_bottom() - radius);
  const float inner = static_cast<float>(radius) + 1.5F;
  const float outer = inner + static_cast<float>(fade_width) + 1;
  const float slope = 1 / (outer * outer - inner * inner);
  const int margin = fade_width + 3;
  const auto compute_fade = [=](float alpha, float x, float y) {
    const float horizontal = std::max(std::max(left - x, x - right), 0.0F);
    const float vertical = std::max(std::max(top - y, y - bottom), 0.0F);
    const float squared_distance = horizontal * horizontal + vertical * vertical;
    return std::min(alpha, UINT8_MAX * compute_smooth_step((squared_distance - inner * inner) * slope));
  };
  // Most blocks need no arithmetic, and the held covers of a face are drawn eleven times.
  const Box core{box.left, box.top + radius, box.width, box.height - 2 * radius};
  update_blocks(core, [](std::uint8_t /*alpha*/, float /*x*/, float /*y*/) { return 0; });
  for (const Box& border : {Box{box.left - margin, box.top - margin, box.width + 2 * margin, margin + radius},
                            {box.left - margin, core.get_bottom(), box.width + 2 * margin, margin + radius},
                            {box.left - margin, core.top, margin, core.height},
                            {box.get_right(), core.top, margin, core.height}}) {
    update_blocks(border, compute_fade);
  }
}

void AlphaMap::blend_picture(const PictureView& source, const MutablePictureView& destination) const {
  const int column_count = area_.width / 2;
  std::vector<std::uint8_t> luma_alphas(area_.width);
  const auto blend_row = [&](std::size_t plane, int y, const std::uint8_t* alphas) {
    const std::span<std::uint8_t> row = destination.planes[plane].get_row(y);
    libyuv::BlendPlane(source.planes[plane].get_row(y).data(), 0, row.data(), 0, alphas, 0, row.data(), 0,
                       static_cast<int>(row.size()), 1);
  };
  for (int y = 0; y < area_.height / 2; ++y) {
    const std::uint8_t* alphas = &alphas_[static_cast<std::size_t>(y) * column_count];
    std::uint8_t* doubled = luma_alphas.data();
    for (std::ptrdiff_t column = 0; column < column_count; ++column) {
      doubled[2 * column] = doubled[2 * column + 1] = alphas[column];
    }
    blend_row(0, 2 * y, doubled);
    blend_row(0, 2 * y + 1, doubled);
    blend_row(1, y, alphas);
    blend_row(2, y, alphas);
  }
}

}  // namespace privacy_relay
