// The picture format. All fields are little-endian, and the samples are 8-bit BT.709 with limited range:
//   "PIC1" | u32 CRC-32 of all later bytes | u16 width | u16 height | u32 duration_microseconds |
//   u64 timestamp_microseconds | Y plane | U plane | V plane, with 4:2:0 subsampling and without padding
// Bit 63 of the timestamp field is PictureHeader::is_creator_only.
#pragma once

#include <optional>

#include "content/frame/frame.h"
#include "foundation/base/frame_format.h"

namespace privacy_relay {

inline constexpr std::string_view kPictureMagic = "PIC1";
inline constexpr std::size_t kPictureHeaderBytes = 24;
inline constexpr int kMaxPictureSide = 4096;

struct PictureSize {
  int width = 0;
  int height = 0;
  bool operator==(const PictureSize&) const = default;
};

struct PictureHeader {
  PictureSize size;
  std::chrono::microseconds timestamp{};  // The presentation time, from the start of the stream.
  std::chrono::microseconds duration{};   // The reciprocal of the stream's nominal frame rate.
  // Masks this picture with `creator_only`, whatever video.policy permits. No output picture has it.
  bool is_creator_only = false;
};

[[nodiscard]] constexpr std::size_t get_picture_bytes(PictureSize size) {
  return kPictureHeaderBytes + static_cast<std::size_t>(size.width) * size.height * 3 / 2;
}

[[nodiscard]] constexpr Dimensions to_dimensions(PictureSize size) {
  return {static_cast<std::uint16_t>(size.width), static_cast<std::uint16_t>(size.height)};
}

// True if both sides are even and at most kMaxPictureSide, and the picture fits kMaxFrameBytes.
[[nodiscard]] bool is_valid_picture_size(PictureSize size);

// Checks the magic, the size and the byte count, but not the checksum.
[[nodiscard]] std::optional<PictureHeader> parse_picture_header(ByteView picture);

// Returns the header if `picture` is valid, including its checksum.
[[nodiscard]] std::optional<PictureHeader> validate_picture(ByteView picture);

// Writes the header and checksum of `picture`, whose samples are complete.
// Requires picture.size() == get_picture_bytes(header.size).
void write_picture_header(MutableByteView picture, const PictureHeader& header);

// Returns the size of the frame of either format whose first kFrameHeaderBytes are `prefix`, or nullopt if
// they are invalid.
[[nodiscard]] std::optional<std::size_t> parse_frame_bytes(ByteView prefix);

// The payloads of a stream that comes through a gateway. They are only for a gateway's certificate.
inline constexpr std::string_view kThumbnailMagic = "THM1";
inline constexpr std::string_view kMaskMagic = "MSK1";

[[nodiscard]] inline bool is_thumbnail(ByteView input) {
  return to_string_view(input).starts_with(kThumbnailMagic);
}

[[nodiscard]] inline bool is_mask(ByteView output) {
  return to_string_view(output).starts_with(kMaskMagic);
}

// Like parse_dimensions(), for `format`. The dimensions of a picture are in pixels.
[[nodiscard]] std::optional<Dimensions> parse_dimensions(FrameFormat format, ByteView frame);

// True if `frame` is a valid frame of `format`, including its checksum.
[[nodiscard]] inline bool is_valid_frame(FrameFormat format, ByteView frame) {
  return format == FrameFormat::kPicture ? validate_picture(frame).has_value()
                                         : validate_frame(frame).has_value();
}

}  // namespace privacy_relay
