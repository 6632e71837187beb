#include "media/codec/photograph.h"

extern "C" {
#include <libavutil/imgutils.h>
}

#include <libheif/heif_cxx.h>

#include "foundation/base/buffer.h"

namespace privacy_relay {
namespace {

using namespace std::string_view_literals;

constexpr int kMaxHeifBytes = 64 << 20;
constexpr std::size_t kOrientationTag = 0x112;
constexpr std::size_t kTiffEntryBytes = 12;
// For the orientations 1 to 8.
constexpr auto kOrientationMatrices = std::to_array<DisplayMatrix>({{1, 0, 0, 0, 1},
                                                                    {-1, 0, 0, 0, 1},
                                                                    {-1, 0, 0, 0, -1},
                                                                    {1, 0, 0, 0, -1},
                                                                    {0, 1, 0, 1, 0},
                                                                    {0, 1, 0, -1, 0},
                                                                    {0, -1, 0, -1, 0},
                                                                    {0, -1, 0, 1, 0}});

std::optional<DisplayMatrix> parse_tiff_orientation(std::string_view tiff) {
  const bool is_big_endian = tiff.starts_with("MM\0*"sv);
  if (!is_big_endian && !tiff.starts_with("II*\0"sv)) {
    return std::nullopt;
  }
  // An integer beyond the end is 0.
  const auto read_integer = [&](std::size_t offset, std::size_t byte_count) {
    std::size_t value = 0;
    for (std::size_t index = 0; index < byte_count && offset + byte_count <= tiff.size(); ++index) {
      value = value << 8U |
              static_cast<std::uint8_t>(tiff[offset + (is_big_endian ? index : byte_count - 1 - index)]);
    }
    return value;
  };
  const std::size_t directory_offset = read_integer(4, 4);
  for (std::size_t index = 0; index < read_integer(directory_offset, 2); ++index) {
    const std::size_t entry_offset = directory_offset + 2 + index * kTiffEntryBytes;
    const std::size_t value = read_integer(entry_offset + 8, 2);
    if (read_integer(entry_offset, 2) == kOrientationTag && value >= 1 &&
        value <= kOrientationMatrices.size()) {
      return kOrientationMatrices[value - 1];
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<DisplayMatrix> find_exif_orientation(AVCodecID codec, const AVPacket& file) {
  std::string_view bytes = to_string_view(ByteView(file.data, file.size));
  if (codec != AV_CODEC_ID_PNG && codec != AV_CODEC_ID_WEBP) {
    return codec == AV_CODEC_ID_TIFF ? parse_tiff_orientation(bytes) : std::nullopt;
  }
  // A WebP chunk has its length after its type. Compressed pixels may contain the type by chance.
  const auto [type, header_bytes] = codec == AV_CODEC_ID_PNG ? std::pair("eXIf", 4U) : std::pair("EXIF", 8U);
  for (std::size_t offset = 0; (offset = bytes.find(type)) != std::string_view::npos;) {
    bytes.remove_prefix(std::min(offset + header_bytes, bytes.size()));
    if (const auto matrix = parse_tiff_orientation(bytes.substr(bytes.starts_with("Exif\0\0"sv) ? 6 : 0))) {
      return matrix;
    }
  }
  return std::nullopt;
}

bool is_heif(AVIOContext& stream) {
  avio_r8(&stream);  // Fills the buffer, within which even a pipe can seek.
  avio_seek(&stream, 0, SEEK_SET);
  const std::string_view bytes = to_string_view(ByteView(stream.buf_ptr, stream.buf_end));
  const std::string_view type = bytes.substr(std::min<std::size_t>(4, bytes.size()), 8);
  return type == "ftypheic" || type == "ftypheix" || type == "ftypmif1" || type == "ftypavif";
}

LibavFrame decode_heif(AVIOContext& stream) try {
  std::vector<std::uint8_t> file(kMaxHeifBytes);
  file.resize(check_status(avio_read(&stream, file.data(), kMaxHeifBytes), "read the input"));
  check_status(file.size() == kMaxHeifBytes ? AVERROR(EFBIG) : 0, "read the HEIF photograph");
  heif::Context context;
  context.read_from_memory_without_copy(file.data(), file.size());
  heif::ImageHandle handle = context.get_primary_image_handle();
  check_status(av_image_check_size2(handle.get_width(), handle.get_height(), kMaxInputPixelCount,
                                    AV_PIX_FMT_RGB24, 0, nullptr),
               "decode a HEIF photograph of this size");
  const heif::Image image = handle.decode_image(heif_colorspace_RGB, heif_chroma_interleaved_RGB);
  LibavFrame frame(av_frame_alloc());
  frame->format = AV_PIX_FMT_RGB24;
  frame->width = image.get_width(heif_channel_interleaved);
  frame->height = image.get_height(heif_channel_interleaved);
  check_status(av_frame_get_buffer(frame.get(), 0), "allocate a frame");
  int stride = 0;
  const std::uint8_t* pixels = image.get_plane(heif_channel_interleaved, &stride);
  av_image_copy_plane(frame->data[0], frame->linesize[0], pixels, stride, frame->width * 3, frame->height);
  return frame;
} catch (const heif::Error& error) {
  throw std::runtime_error("cannot decode the HEIF photograph: " + error.get_message());
}

}  // namespace privacy_relay
