#include "media/codec/nal_units.h"

namespace privacy_relay {

using namespace std::string_view_literals;

// The configuration records of ISO/IEC 14496-15 start with their version, 1.
std::size_t get_length_prefix_bytes(AVCodecID codec, ByteView extradata) {
  const std::size_t offset = codec == AV_CODEC_ID_HEVC ? 21 : 4;
  return extradata.size() > offset && extradata[0] == 1 ? extradata[offset] % 4 + 1 : 0;
}

NalUnit parse_nal_unit(AVCodecID codec, std::string_view bytes) {
  if (codec == AV_CODEC_ID_HEVC) {
    const auto type = static_cast<int>(consume_big_endian(bytes, 2) >> 9U);
    return {.type = type,
            .is_slice = type < 32,
            .is_idr = type >= 16 && type <= 20,
            .is_sei = type == 39,
            .body = bytes};
  }
  const auto header = static_cast<int>(consume_big_endian(bytes, 1));
  const int type = header % 32;
  return {.type = type,
          .is_slice = type == 1 || type == 5,
          .is_idr = type == 5,
          .is_sei = type == 6,
          .is_reference = header >= 32,
          .body = bytes};
}

std::vector<NalUnit> split_nal_units(AVCodecID codec, ByteView packet, std::size_t length_prefix_bytes) {
  constexpr std::string_view kStartCode = "\0\0\1"sv;
  std::string_view bytes = has_nal_units(codec) ? to_string_view(packet) : "";
  if (length_prefix_bytes == 0) {
    consume_until(bytes, kStartCode);
  }
  std::vector<NalUnit> units;
  while (!bytes.empty()) {
    const std::string_view unit = length_prefix_bytes == 0
                                      ? consume_until(bytes, kStartCode)
                                      : consume_bytes(bytes, consume_big_endian(bytes, length_prefix_bytes));
    if (!unit.empty()) {
      units.push_back(parse_nal_unit(codec, unit));
    }
  }
  return units;
}

ZeroRun find_zero_run(std::span<const NalUnit> units) {
  ZeroRun result = ZeroRun::kNone;
  for (const NalUnit& unit : units) {
    const std::string_view bytes = unit.is_slice ? unit.body : "";
    const std::size_t start = bytes.find("\0\0\0"sv);
    // Some muxers leave the start codes between several units behind one length prefix.
    if (start == std::string_view::npos || bytes.substr(start).starts_with("\0\0\0\1"sv)) {
      continue;
    }
    if (bytes.find_first_not_of('\0', start) != std::string_view::npos) {
      return ZeroRun::kInsideSlice;
    }
    result = ZeroRun::kEndOfSlice;
  }
  return result;
}

std::string remove_emulation_prevention(std::string_view escaped_bytes) {
  std::string bytes;
  for (std::size_t index = 0; index < escaped_bytes.size(); ++index) {
    if (!escaped_bytes.substr(0, index + 1).ends_with("\0\0\3"sv)) {
      bytes += escaped_bytes[index];
    }
  }
  return bytes;
}

std::optional<std::string> find_sei_payload(const NalUnit& unit, std::size_t payload_type) {
  const std::string body = remove_emulation_prevention(unit.is_sei ? unit.body : "");
  std::string_view bytes = body;
  const auto consume_number = [&bytes] {
    const std::size_t high_part = 255 * consume_bytes(bytes, bytes.find_first_not_of('\xff')).size();
    return high_part + consume_big_endian(bytes, 1);
  };
  while (!bytes.empty()) {
    const std::size_t type = consume_number();
    const std::size_t payload_bytes = consume_number();
    if (const std::string_view payload = consume_bytes(bytes, payload_bytes); type == payload_type) {
      return std::string(payload);
    }
  }
  return std::nullopt;
}

}  // namespace privacy_relay
