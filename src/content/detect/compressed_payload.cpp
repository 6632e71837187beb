#include "content/detect/compressed_payload.h"

#include <turbojpeg.h>

#include <cstring>
#include <utility>

#include "content/picture/drawing.h"

namespace privacy_relay {
namespace {

constexpr std::string_view kMagic = "JPG1";
constexpr std::size_t kPrefixBytes = kMagic.size() + sizeof(std::uint32_t);
constexpr int kQuality = 85;
// For a scene that exceeds one bit for each pixel. journal/gateway-cost.md has its effect on detection.
constexpr int kDetailedSceneQuality = 65;

using JpegHandle = std::unique_ptr<void, decltype(&tjDestroy)>;

template <typename Byte>
std::pair<std::array<Byte*, 3>, std::array<int, 3>> list_planes(const BasicPictureView<Byte>& picture) {
  const auto& [y, u, v] = picture.planes;
  return {{y.data, u.data, v.data}, {y.stride, u.stride, v.stride}};
}

}  // namespace

Buffer compress_payload(ByteView payload) {
  const PictureView picture = view_picture(payload);
  const auto [width, height] = picture.get_size();
  const unsigned long max_jpeg_bytes = tjBufSize(width, height, TJSAMP_420);
  Buffer output = Buffer::allocate(kPrefixBytes + max_jpeg_bytes);
  const auto mode = static_cast<std::uint32_t>(parse_picture_header(payload).value().timestamp.count());
  std::memcpy(std::ranges::copy(kMagic, output.mutable_view().data()).out, &mode, sizeof(mode));
  unsigned char* jpeg = output.mutable_view().data() + kPrefixBytes;
  auto [planes, strides] = list_planes(picture);
  const JpegHandle compressor(tjInitCompress(), tjDestroy);
  unsigned long jpeg_bytes = 0;
  for (const int quality : {kQuality, kDetailedSceneQuality}) {
    jpeg_bytes = max_jpeg_bytes;
    if (tjCompressFromYUVPlanes(compressor.get(), planes.data(), width, strides.data(), height, TJSAMP_420,
                                &jpeg, &jpeg_bytes, quality, TJFLAG_NOREALLOC) != 0) {
      throw std::runtime_error(std::string("cannot compress a thumbnail: ") +
                               tjGetErrorStr2(compressor.get()));
    }
    if (std::cmp_less_equal(8 * jpeg_bytes, width * height)) {
      break;
    }
  }
  return output.slice(0, kPrefixBytes + jpeg_bytes);
}

std::optional<Buffer> decompress_payload(ByteView bytes) {
  if (bytes.size() <= kPrefixBytes || !to_string_view(bytes).starts_with(kMagic)) {
    return std::nullopt;
  }
  std::uint32_t mode = 0;
  std::memcpy(&mode, bytes.data() + kMagic.size(), sizeof(mode));
  const ByteView jpeg = bytes.subspan(kPrefixBytes);
  const JpegHandle decompressor(tjInitDecompress(), tjDestroy);
  PictureSize size;
  int subsampling = 0;
  int color_space = 0;
  if (tjDecompressHeader3(decompressor.get(), jpeg.data(), jpeg.size(), &size.width, &size.height,
                          &subsampling, &color_space) != 0 ||
      subsampling != TJSAMP_420 || !is_valid_picture_size(size)) {
    return std::nullopt;
  }
  bool is_complete = false;
  Buffer payload = create_picture(
      {.size = size, .timestamp = std::chrono::microseconds(mode)}, [&](const MutablePictureView& picture) {
        auto [planes, strides] = list_planes(picture);
        is_complete = tjDecompressToYUVPlanes(decompressor.get(), jpeg.data(), jpeg.size(), planes.data(),
                                              size.width, strides.data(), size.height,
                                              TJFLAG_STOPONWARNING | TJFLAG_LIMITSCANS) == 0;
      });
  return is_complete ? std::optional(std::move(payload)) : std::nullopt;
}

std::size_t estimate_compressed_bytes(int detection_height) {
  const PictureSize canvas = get_canvas_size({1280, 720}, detection_height);
  return static_cast<std::size_t>(canvas.width) * (canvas.height + 120) * 3 / 8;
}

}  // namespace privacy_relay
