#include "content/detect/portraits.h"

#include "content/picture/drawing.h"

namespace privacy_relay {
namespace {

constexpr PictureSize kPortraitSize = {160, 160};
constexpr std::size_t kPortraitBytes = get_picture_bytes(kPortraitSize) - kPictureHeaderBytes;

// cmake/video.cmake generates the list from portraits/*.yuv.
constexpr std::array<std::uint8_t, 4 * kPortraitBytes> kSamples = {
#include "content/detect/portrait_samples.inc"
};

}  // namespace

void draw_portrait(Portrait portrait, const MutablePictureView& picture, const Box& tile) {
  const ByteView samples = ByteView(kSamples).subspan(to_integer(portrait) * kPortraitBytes, kPortraitBytes);
  scale_picture(view_samples(samples, kPortraitSize), picture.crop(tile));
}

}  // namespace privacy_relay
