#include "media/inference/color_image.h"

#include <libyuv/convert_argb.h>

#include <span>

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
  const dlib::dpoint max_position(static_cast<double>(image.nc() * 256 - 257),
                                  static_cast<double>(image.nr() * 256 - 257));
  const dlib::dpoint step = (map_to_image({1, 0}) - map_to_image({0, 0})) * 256;
  for (int row = 0; row < chip.nr(); ++row) {
    dlib::dpoint position = map_to_image(dlib::dpoint(0, row)) * 256;
    for (dlib::rgb_pixel& pixel : std::span(&chip(row, 0), chip.nc())) {
      const auto x = static_cast<int>(std::clamp(position.x(), 0.0, max_position.x()));
      const auto y = static_cast<int>(std::clamp(position.y(), 0.0, max_position.y()));
      position += step;
      const dlib::rgb_pixel* top = &image(y / 256, x / 256);
      const dlib::rgb_pixel* bottom = top + image.nc();
      for (const auto channel : {&dlib::rgb_pixel::red, &dlib::rgb_pixel::green, &dlib::rgb_pixel::blue}) {
        const auto blend = [](int first, int second, int weight) {
          return first * 256 + (second - first) * weight;
        };
        pixel.*channel = blend(blend(top[0].*channel, top[1].*channel, x % 256),
                               blend(bottom[0].*channel, bottom[1].*channel, x % 256), y % 256) >>
                         16;
      }
    }
  }
  return chip;
}

}  // namespace privacy_relay
