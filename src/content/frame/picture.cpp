#include "content/frame/picture.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace privacy_relay {
namespace {

// About 9 years. Sums of timestamps cannot overflow.
constexpr std::uint64_t kTimestampLimitMicroseconds = std::uint64_t{1} << 48U;
constexpr std::uint64_t kCreatorOnlyBit = std::uint64_t{1} << 63U;

// The first kFrameHeaderBytes have the same layout in both formats.
struct EncodedHeader {
  std::array<char, 4> magic;
  std::uint32_t checksum;
  Dimensions dimensions;
  std::uint32_t duration_microseconds;
  std::uint64_t timestamp_microseconds;
};
static_assert(sizeof(EncodedHeader) == kPictureHeaderBytes);

// Fields beyond the end of `bytes` are 0.
EncodedHeader read_encoded_header(ByteView bytes) {
  EncodedHeader header{};
  std::copy_n(bytes.begin(), std::min(bytes.size(), sizeof(header)),
              reinterpret_cast<std::uint8_t*>(&header));
  return header;
}

std::optional<PictureSize> parse_picture_size(ByteView bytes) {
  const Dimensions dimensions = read_encoded_header(bytes).dimensions;
  const PictureSize size{dimensions.column_count, dimensions.row_count};
  return to_string_view(bytes).starts_with(kPictureMagic) && is_valid_picture_size(size) ? std::optional(size)
                                                                                         : std::nullopt;
}

std::uint32_t compute_picture_checksum(ByteView picture) {
  return compute_crc32(picture.subspan(offsetof(EncodedHeader, dimensions)));
}

}  // namespace

bool is_valid_picture_size(PictureSize size) {
  const auto is_valid_side = [](int side) { return side > 0 && side <= kMaxPictureSide && side % 2 == 0; };
  return is_valid_side(size.width) && is_valid_side(size.height) && get_picture_bytes(size) <= kMaxFrameBytes;
}

std::optional<PictureHeader> parse_picture_header(ByteView picture) {
  const std::optional<PictureSize> size = parse_picture_size(picture);
  const EncodedHeader header = read_encoded_header(picture);
  const std::uint64_t timestamp = header.timestamp_microseconds & ~kCreatorOnlyBit;
  if (!size || picture.size() != get_picture_bytes(*size) || timestamp >= kTimestampLimitMicroseconds) {
    return std::nullopt;
  }
  return PictureHeader{.size = *size,
                       .timestamp = std::chrono::microseconds(timestamp),
                       .duration = std::chrono::microseconds(header.duration_microseconds),
                       .is_creator_only = (header.timestamp_microseconds & kCreatorOnlyBit) != 0};
}

std::optional<PictureHeader> validate_picture(ByteView picture) {
  const std::optional<PictureHeader> header = parse_picture_header(picture);
  return header && read_encoded_header(picture).checksum == compute_picture_checksum(picture) ? header
                                                                                              : std::nullopt;
}

void write_picture_header(MutableByteView picture, const PictureHeader& header) {
  EncodedHeader encoded{.dimensions = to_dimensions(header.size),
                        .duration_microseconds = to_wire_microseconds(header.duration),
                        .timestamp_microseconds = static_cast<std::uint64_t>(header.timestamp.count()) |
                                                  (header.is_creator_only ? kCreatorOnlyBit : 0)};
  std::ranges::copy(kPictureMagic, encoded.magic.begin());
  // The checksum covers the later fields, so they are written first.
  std::memcpy(picture.data(), &encoded, sizeof(encoded));
  encoded.checksum = compute_picture_checksum(picture);
  std::memcpy(picture.data(), &encoded, sizeof(encoded));
}

std::optional<std::size_t> parse_frame_bytes(ByteView prefix) {
  if (const std::optional<PictureSize> size = parse_picture_size(prefix)) {
    return get_picture_bytes(*size);
  }
  const Dimensions dimensions = read_encoded_header(prefix).dimensions;
  const std::size_t tile_count = get_tile_count(dimensions);
  return to_string_view(prefix).starts_with("SYN1") && tile_count > 0 && tile_count <= kMaxTileCount
             ? std::optional(get_frame_bytes(dimensions))
             : std::nullopt;
}

std::optional<Dimensions> parse_dimensions(FrameFormat format, ByteView frame) {
  if (format == FrameFormat::kSynthetic) {
    return parse_dimensions(frame);
  }
  const std::optional<PictureHeader> header = parse_picture_header(frame);
  return header ? std::optional(to_dimensions(header->size)) : std::nullopt;
}

}  // namespace privacy_relay
