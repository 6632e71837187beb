#pragma once

#include <array>

#include "content/picture/box.h"

namespace privacy_relay {

template <typename Byte>
struct BasicPlane {
  Byte* data = nullptr;
  int stride = 0;
  int width = 0;
  int height = 0;

  [[nodiscard]] std::span<Byte> get_row(int y) const {
    return {data + static_cast<std::ptrdiff_t>(y) * stride, static_cast<std::size_t>(width)};
  }
};

// The Y, U and V samples of a picture or of a rectangle in it. It does not own them.
template <typename Byte>
struct BasicPictureView {
  std::array<BasicPlane<Byte>, 3> planes;

  [[nodiscard]] PictureSize get_size() const { return {planes[0].width, planes[0].height}; }

  // Returns the part of `box` that is inside this view, extended to even coordinates. It may be empty.
  [[nodiscard]] BasicPictureView crop(const Box& box) const {
    const Box inside = intersect_boxes(box, {0, 0, planes[0].width, planes[0].height});
    BasicPictureView part;
    for (std::size_t index = 0; index < planes.size() && inside.get_area() > 0; ++index) {
      const int factor = index == 0 ? 2 : 1;
      const int left = inside.left / 2 * factor;
      const int top = inside.top / 2 * factor;
      part.planes[index] = {planes[index].get_row(top).data() + left, planes[index].stride,
                            (inside.get_right() + 1) / 2 * factor - left,
                            (inside.get_bottom() + 1) / 2 * factor - top};
    }
    return part;
  }
};

using PictureView = BasicPictureView<const std::uint8_t>;
using MutablePictureView = BasicPictureView<std::uint8_t>;

// `samples` is a picture of `size` without its header.
template <typename Byte>
[[nodiscard]] BasicPictureView<Byte> view_samples(std::span<Byte> samples, PictureSize size) {
  const std::size_t luma_bytes = static_cast<std::size_t>(size.width) * size.height;
  Byte* const luma = samples.data();
  const auto get_chroma = [&](std::size_t offset) {
    return BasicPlane<Byte>{luma + offset, size.width / 2, size.width / 2, size.height / 2};
  };
  return {{BasicPlane<Byte>{luma, size.width, size.width, size.height}, get_chroma(luma_bytes),
           get_chroma(luma_bytes * 5 / 4)}};
}

// Requires that parse_picture_header() accepts `picture`.
[[nodiscard]] inline PictureView view_picture(ByteView picture) {
  return view_samples(picture.subspan(kPictureHeaderBytes), parse_picture_header(picture).value().size);
}

}  // namespace privacy_relay
