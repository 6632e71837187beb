#include "content/picture/drawing.h"

#include <libyuv/rotate.h>
#include <libyuv/scale.h>

#include <numeric>

namespace privacy_relay {

Buffer create_picture(const PictureHeader& header,
                      const std::function<void(const MutablePictureView&)>& draw) {
  Buffer picture = Buffer::allocate(get_picture_bytes(header.size));
  draw(view_samples(picture.mutable_view().subspan(kPictureHeaderBytes), header.size));
  write_picture_header(picture.mutable_view(), header);
  return picture;
}

void fill_picture(const MutablePictureView& picture, Color color) {
  for (std::size_t index = 0; index < color.size(); ++index) {
    for (int y = 0; y < picture.planes[index].height; ++y) {
      std::ranges::fill(picture.planes[index].get_row(y), color[index]);
    }
  }
}

Color compute_mean_color(const PictureView& picture) {
  Color color = kBlack;
  for (std::size_t index = 0; index < color.size() && picture.planes[index].height > 0; ++index) {
    const auto& plane = picture.planes[index];
    std::uint32_t sum = 0;  // A valid picture has fewer than 2^22 samples.
    for (int y = 0; y < plane.height; ++y) {
      const ByteView row = plane.get_row(y);
      sum = std::accumulate(row.begin(), row.end(), sum);
    }
    color[index] = static_cast<std::uint8_t>(sum / (plane.width * plane.height));
  }
  return color;
}

void scale_picture(const PictureView& source, const MutablePictureView& destination) {
  for (std::size_t index = 0; index < source.planes.size(); ++index) {
    const auto& from = source.planes[index];
    const auto& to = destination.planes[index];
    libyuv::ScalePlane(from.data, from.stride, from.width, from.height, to.data, to.stride, to.width,
                       to.height, libyuv::kFilterBox);
  }
}

std::array<double, 2> Rotation::map_point(double x, double y) const {
  const double offset_x = x - destination_size_.width / 2.0;
  const double offset_y = y - destination_size_.height / 2.0;
  return {source_size_.width / 2.0 + cosine_ * offset_x + sine_ * offset_y,
          source_size_.height / 2.0 + cosine_ * offset_y - sine_ * offset_x};
}

std::array<int, 2> Rotation::map_to_source(int x, int y) const {
  const auto [source_x, source_y] = map_point(x + 0.5, y + 0.5);
  return {std::clamp(static_cast<int>(source_x), 0, source_size_.width - 1),
          std::clamp(static_cast<int>(source_y), 0, source_size_.height - 1)};
}

Box Rotation::map_box_to_source(const Box& box) const {
  const auto [x, y] = map_point(box.left + box.width / 2.0, box.top + box.height / 2.0);
  const double width = std::abs(cosine_) * box.width + std::abs(sine_) * box.height;
  const double height = std::abs(sine_) * box.width + std::abs(cosine_) * box.height;
  const auto round = [](double value) { return static_cast<int>(std::lround(value)); };
  return {round(x - width / 2), round(y - height / 2), round(width), round(height)};
}

void rotate_picture(const PictureView& source, const Rotation& rotation,
                    const MutablePictureView& destination) {
  for (std::size_t index = 0; index < source.planes.size(); ++index) {
    const int step = index == 0 ? 1 : 2;
    const auto& plane = destination.planes[index];
    for (int y = 0; y < plane.height; ++y) {
      for (int x = 0; x < plane.width; ++x) {
        const auto [source_x, source_y] = rotation.map_to_source(x * step, y * step);
        plane.get_row(y)[x] = source.planes[index].get_row(source_y / step)[source_x / step];
      }
    }
  }
}

void turn_picture(const PictureView& source, int turn_count, const MutablePictureView& destination) {
  for (std::size_t index = 0; index < source.planes.size(); ++index) {
    const auto& from = source.planes[index];
    const auto& to = destination.planes[index];
    libyuv::RotatePlane(from.data, from.stride, to.data, to.stride, from.width, from.height,
                        static_cast<libyuv::RotationMode>(90 * turn_count));
  }
}

PictureSize limit_picture_size(PictureSize size, int max_height) {
  const double max_area = 16.0 * max_height * max_height / 9;
  const double factor = std::min({1.0, std::sqrt(max_area / size.width / size.height),
                                  static_cast<double>(kMaxPictureSide) / std::max(size.width, size.height)});
  // The epsilon keeps a product that is exactly even from rounding down to the next even number.
  const auto scale_side = [factor](int side) {
    return std::max(2, static_cast<int>(side * factor + 1e-6) & ~1);
  };
  return {scale_side(size.width), scale_side(size.height)};
}

}  // namespace privacy_relay
