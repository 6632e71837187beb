// The syntax that H.264 and H.265 share.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "foundation/base/buffer.h"
#include "media/codec/byte_parsing.h"
#include "media/codec/libav.h"

namespace privacy_relay {

inline constexpr int kH264SequenceParametersType = 7;
inline constexpr int kH264PictureParametersType = 8;

struct NalUnit {
  [[nodiscard]] bool starts_picture() const {
    return is_slice && !body.empty() && static_cast<std::uint8_t>(body.front()) >= 0x80;
  }

  int type = 0;
  bool is_slice = false;
  bool is_idr = false;  // For H.265 also BLA.
  bool is_sei = false;
  bool is_reference = false;  // Only for H.264.
  std::string_view body;      // After the header, with its emulation prevention bytes.
};

[[nodiscard]] inline bool has_nal_units(AVCodecID codec) {
  return codec == AV_CODEC_ID_H264 || codec == AV_CODEC_ID_HEVC;
}

// Returns the size of each unit's length prefix, or 0 if start codes separate the units.
[[nodiscard]] std::size_t get_length_prefix_bytes(AVCodecID codec, ByteView extradata);

[[nodiscard]] NalUnit parse_nal_unit(AVCodecID codec, std::string_view bytes);

// The result points into `packet`, and is empty for other codecs.
[[nodiscard]] std::vector<NalUnit> split_nal_units(AVCodecID codec, ByteView packet,
                                                   std::size_t length_prefix_bytes);

// A slice cannot have three zero bytes in a row, but a hole in a file reads as such. Some encoders append
// them as padding.
enum class ZeroRun : std::uint8_t { kNone, kEndOfSlice, kInsideSlice };
[[nodiscard]] ZeroRun find_zero_run(std::span<const NalUnit> units);

[[nodiscard]] std::string remove_emulation_prevention(std::string_view escaped_bytes);

// Returns the payload of the first message of `payload_type`, if `unit` is an SEI unit with one.
[[nodiscard]] std::optional<std::string> find_sei_payload(const NalUnit& unit, std::size_t payload_type);

}  // namespace privacy_relay
