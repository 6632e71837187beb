#pragma once

#include <dlib/matrix.h>

#include "detect/detector_plugin.h"

namespace privacy_relay {

[[nodiscard]] inline dlib::matrix<std::uint8_t> copy_luma_image(PrivacyRelayPicture picture) {
  dlib::matrix<std::uint8_t> image(picture.height, picture.width);
  std::copy_n(picture.y, image.size(), image.begin());
  return image;
}

}  // namespace privacy_relay
