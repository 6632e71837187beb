#include "media/codec/frame_number_checker.h"

#include <algorithm>
#include <utility>

namespace privacy_relay {
namespace {

constexpr std::uint32_t kMinFrameNumberCycle = 16;
// More than the fields up to the field flag of a slice can take.
constexpr std::size_t kSliceHeaderBytes = 32;
constexpr auto kProfilesWithoutChromaFormat = std::to_array<std::uint32_t>({66, 77, 88});

// A bit beyond the end is 1, which ends every code.
class BitReader {
 public:
  explicit BitReader(std::string_view escaped_bytes) : bytes_(remove_emulation_prevention(escaped_bytes)) {}

  std::uint32_t read_bits(int count) {
    std::uint32_t value = 0;
    for (; count > 0; --count, ++index_) {
      const auto byte = static_cast<std::uint8_t>(index_ / 8 < bytes_.size() ? bytes_[index_ / 8] : 0xff);
      value = value << 1U | (byte >> (7 - index_ % 8) & 1U);
    }
    return value;
  }

  bool read_flag() { return read_bits(1) != 0; }

  // Exp-Golomb.
  std::uint32_t read_code() {
    int zero_count = 0;
    while (zero_count < 31 && !read_flag()) {
      ++zero_count;
    }
    return (1U << zero_count) - 1 + read_bits(zero_count);
  }

  void skip_codes(std::uint32_t count) {
    for (; count > 0 && index_ / 8 < bytes_.size(); --count) {
      read_code();
    }
  }

 private:
  std::string bytes_;
  std::size_t index_ = 0;
};

// A list ends early at a scale of 0. See 7.3.2.1.1.1.
void skip_scaling_lists(BitReader& bits, int list_count) {
  for (int index = 0; index < list_count; ++index) {
    std::uint8_t scale = 8;
    for (int count = !bits.read_flag() ? 0 : index < 6 ? 16 : 64; count > 0 && scale != 0; --count) {
      const std::uint32_t code = bits.read_code();
      scale += code % 2 == 1 ? code / 2 + 1 : -(code / 2);
    }
  }
}

}  // namespace

void FrameNumberChecker::add_extradata(ByteView extradata) {
  if (get_length_prefix_bytes(AV_CODEC_ID_H264, extradata) == 0) {
    std::ignore = add_packet(split_nal_units(AV_CODEC_ID_H264, extradata, 0));
    return;
  }
  // The sequence and then the picture parameter sets follow their count. See ISO/IEC 14496-15, 5.3.3.1.
  std::string_view bytes = to_string_view(extradata.subspan(5));
  std::vector<NalUnit> units;
  for (const unsigned count_mask : {0x1fU, 0xffU}) {
    for (std::uint64_t count = consume_big_endian(bytes, 1) & count_mask; count > 0; --count) {
      units.push_back(parse_nal_unit(AV_CODEC_ID_H264, consume_bytes(bytes, consume_big_endian(bytes, 2))));
    }
  }
  std::ignore = add_packet(units);
}

bool FrameNumberChecker::add_packet(std::span<const NalUnit> units) {
  bool has_gap = false;
  max_visible_loss_count_ = 0;
  for (const NalUnit& unit : units) {
    if (unit.type == kH264SequenceParametersType) {
      parse_sequence_parameters(unit);
    } else if (unit.type == kH264PictureParametersType) {
      BitReader bits(unit.body);
      const auto id = static_cast<std::uint8_t>(bits.read_code());
      sequence_ids_[id] = static_cast<std::uint8_t>(bits.read_code());
    } else if (unit.starts_picture()) {
      const std::optional<Picture> picture = parse_slice(unit);
      const std::optional<Picture> previous = std::exchange(previous_picture_, picture);
      if (!picture || !previous || unit.is_idr) {
        continue;
      }
      const bool is_repeated = picture->frame_number == previous->frame_number;
      counts_only_references_ |= is_repeated && !previous->is_reference && !previous->is_field;
      // The number still fits after the loss of a whole cycle, or of a key frame and as many frames as it
      // counts.
      if (!picture->is_field && (previous->is_reference || counts_only_references_)) {
        // Only a wrap gives the number 0 here, and the subtraction then wraps too.
        max_visible_loss_count_ =
            static_cast<int>(std::min(picture->frame_number - 1, kMinFrameNumberCycle - 1));
      }
      has_gap |= previous->is_reference ? is_repeated && !previous->is_field
                                        : !is_repeated && counts_only_references_;
    }
  }
  return has_gap;
}

// See 7.3.2.1.1.
void FrameNumberChecker::parse_sequence_parameters(const NalUnit& unit) {
  BitReader bits(unit.body);
  const std::uint32_t profile = bits.read_bits(24) >> 16U;
  SequenceParameters& sequence = sequences_[static_cast<std::uint8_t>(bits.read_code())] = {};
  if (std::ranges::count(kProfilesWithoutChromaFormat, profile) == 0) {
    const bool has_full_chroma = bits.read_code() == 3;
    sequence.has_color_plane_id = has_full_chroma && bits.read_flag();
    bits.skip_codes(2);  // The bit depths.
    bits.read_flag();
    skip_scaling_lists(bits, !bits.read_flag() ? 0 : has_full_chroma ? 12 : 8);
  }
  sequence.frame_number_bits = static_cast<int>(4 + std::min(bits.read_code(), 12U));
  if (const std::uint32_t order_type = bits.read_code(); order_type == 0) {
    bits.skip_codes(1);
  } else if (order_type == 1) {
    bits.read_flag();
    bits.skip_codes(2);
    bits.skip_codes(bits.read_code());
  }
  bits.skip_codes(1);  // The number of references.
  bits.read_flag();
  bits.skip_codes(2);  // The size.
  sequence.has_fields = !bits.read_flag();
}

// See 7.3.3.
std::optional<FrameNumberChecker::Picture> FrameNumberChecker::parse_slice(const NalUnit& unit) const {
  BitReader bits(unit.body.substr(0, kSliceHeaderBytes));
  bits.skip_codes(2);  // The first macroblock and the slice type.
  const auto id = sequence_ids_.find(static_cast<std::uint8_t>(bits.read_code()));
  const auto sequence = id != sequence_ids_.end() ? sequences_.find(id->second) : sequences_.end();
  if (sequence == sequences_.end() || sequence->second.has_color_plane_id) {
    return std::nullopt;
  }
  return Picture{.frame_number = bits.read_bits(sequence->second.frame_number_bits),
                 .is_reference = unit.is_reference,
                 .is_field = sequence->second.has_fields && bits.read_flag()};
}

}  // namespace privacy_relay
