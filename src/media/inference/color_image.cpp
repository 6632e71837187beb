#include "media/inference/color_image.h"

#include <libyuv/convert_argb.h>

#include <span>
#include <utility>

namespace privacy_relay {

PrivacyRelayBox to_plugin_box(const dlib::drectangle& box) {
  const auto round = [](double value) { return static_cast<std::int32_t>(std::lround(value)); };
  return {round(box.left()), round(box.top()), std::max(1, round(box.width())),
          std::max(1, round(box.height()))};
}

ColorImage convert_to_rgb(PrivacyRelayPicture picture) {
  ColorImage image(picture.height, picture.width);
  libyuv::H420ToRAW(picture.y, picture.width, picture.u, picture.width / 2, picture.v, picture.width / 2,
                    &image(0, 0).red, picture.width * 3, picture.width, picture.height);
  return image;
}

// Bilinear interpolation, with positions in units of 1/256 pixel. It repeats the edge pixels, because YuNet
// takes a rotated picture on a black background for a head.
ColorImage sample_image(const ColorImage& image, const dlib::point_transform_affine& map_to_image,
                        dlib::chip_dims size) {
  ColorImage chip(static_cast<int>(size.rows), static_cast<int>(size.cols));
  // Positions advance in units of 2^-32 pixel.
  const auto to_fixed_point = [](double value) { return static_cast<std::int64_t>(std::ldexp(value, 32)); };
  const auto to_position = [](std::int64_t value, std::int64_t side) {
    return std::clamp<std::int64_t>(value >> 24, 0, side * 256 - 257);
  };
  // The three channels are blended at once, in fields of 21 bits.
  const auto blend_neighbors = [](const dlib::rgb_pixel* left, std::uint64_t weight) {
    const auto spread = [](const dlib::rgb_pixel& pixel) {
      return pixel.red | std::uint64_t{pixel.green} << 21U | std::uint64_t{pixel.blue} << 42U;
    };
    constexpr std::uint64_t kFieldMask = 0x1FFF * (1 + (1ULL << 21U) + (1ULL << 42U));
    return (spread(left[0]) * (256 - weight) + spread(left[1]) * weight) >> 3U & kFieldMask;
  };
  const dlib::dpoint step = map_to_image({1, 0}) - map_to_image({0, 0});
  const std::int64_t step_x = to_fixed_point(step.x());
  const std::int64_t step_y = to_fixed_point(step.y());
  const std::int64_t width = image.nc();
  const std::int64_t height = image.nr();
  const dlib::rgb_pixel* const pixels = &image(0, 0);
  for (int row = 0; row < chip.nr(); ++row) {
    const dlib::dpoint start = map_to_image(dlib::dpoint(0, row));
    std::int64_t exact_x = to_fixed_point(start.x());
    std::int64_t exact_y = to_fixed_point(start.y());
    for (dlib::rgb_pixel& pixel : std::span(&chip(row, 0), chip.nc())) {
      const std::uint64_t x = to_position(std::exchange(exact_x, exact_x + step_x), width);
      const std::uint64_t y = to_position(std::exchange(exact_y, exact_y + step_y), height);
      const dlib::rgb_pixel* top = pixels + y / 256 * width + x / 256;
      const std::uint64_t fields =
          blend_neighbors(top, x % 256) * (256 - y % 256) + blend_neighbors(top + width, x % 256) * (y % 256);
      pixel = {static_cast<std::uint8_t>(fields >> 13U), static_cast<std::uint8_t>(fields >> 34U),
               static_cast<std::uint8_t>(fields >> 55U)};
    }
  }
  return chip;
}

}  // namespace privacy_relay
