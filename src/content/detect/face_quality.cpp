#include "content/detect/face_quality.h"

#include "content/picture/drawing.h"

namespace privacy_relay {

FaceQuality measure_face_quality(const PictureView& picture, const Box& outline) {
  constexpr PictureSize kSize = {32, 40};
  const PictureView face = picture.crop(outline);
  const int width = std::min(face.get_size().width, face.get_size().height);
  if (width == 0) {
    return {};
  }
  std::array<std::uint8_t, get_picture_bytes(kSize)> samples{};
  const MutablePictureView reduced = view_samples(MutableByteView(samples), kSize);
  scale_picture(face, reduced);
  const auto get_luma = [&](int x, int y) { return reduced.planes[0].get_row(y)[x]; };
  int first_difference_sum = 0;
  int second_difference_sum = 0;
  for (int y = 1; y + 1 < kSize.height; ++y) {
    for (int x = 1; x + 1 < kSize.width; ++x) {
      for (const auto& [before, after] : {std::pair(get_luma(x - 1, y), get_luma(x + 1, y)),
                                          std::pair(get_luma(x, y - 1), get_luma(x, y + 1))}) {
        first_difference_sum += std::abs(after - get_luma(x, y));
        second_difference_sum += std::abs(after - 2 * get_luma(x, y) + before);
      }
    }
  }
  // The differences of a uniform area are rounding errors.
  const bool is_uniform = first_difference_sum < kSize.width * kSize.height;
  return {width, is_uniform ? 0 : static_cast<double>(second_difference_sum) / first_difference_sum};
}

}  // namespace privacy_relay
