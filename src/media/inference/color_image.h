#pragma once

#include <dlib/image_transforms.h>

#include <span>

#include "content/detect/detector_plugin.h"

namespace privacy_relay {

using ColorImage = dlib::matrix<dlib::rgb_pixel>;

[[nodiscard]] inline std::span<const std::uint8_t> view_bytes(const ColorImage& image) {
  return {&image(0, 0).red, sizeof(dlib::rgb_pixel) * image.size()};
}

[[nodiscard]] ColorImage convert_to_rgb(PrivacyRelayPicture picture);
// Requires that `image` has at least 2 x 2 pixels, and that `map_to_image` is finite.
[[nodiscard]] ColorImage sample_image(const ColorImage& image,
                                      const dlib::point_transform_affine& map_to_image, dlib::chip_dims size);
// Like dlib::extract_image_chip(), but faster and without its low-pass filter, whose time grows with `area`.
[[nodiscard]] inline ColorImage sample_area(const ColorImage& image, const dlib::chip_details& area) {
  return sample_image(image, dlib::inv(dlib::get_mapping_to_chip(area)), {area.rows, area.cols});
}
[[nodiscard]] PrivacyRelayBox to_plugin_box(const dlib::drectangle& box);  // At least 1 x 1.

}  // namespace privacy_relay
