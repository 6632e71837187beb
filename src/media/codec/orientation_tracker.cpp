#include "media/codec/orientation_tracker.h"

extern "C" {
#include <libavutil/display.h>
}

#include <cstring>

#include "foundation/base/buffer.h"
#include "media/codec/photograph.h"

namespace privacy_relay {
namespace {

using namespace std::string_view_literals;

constexpr std::size_t kDisplayOrientationType = 47;
// A decoder delays at most 16 frames, of two packets each. Older changes belong to packets without a frame.
constexpr std::size_t kMaxChangeCount = 64;

std::optional<DisplayMatrix> to_matrix(const std::uint8_t* bytes, std::size_t byte_count) {
  DisplayMatrix matrix{};
  if (byte_count != sizeof(matrix)) {
    return std::nullopt;
  }
  std::memcpy(matrix.data(), bytes, byte_count);
  return matrix;
}

DisplayMatrix find_stream_matrix(const AVStream& stream, const AVPacket& first_packet) {
  std::size_t byte_count = 0;
  const std::uint8_t* bytes = av_stream_get_side_data(&stream, AV_PKT_DATA_DISPLAYMATRIX, &byte_count);
  return to_matrix(bytes, byte_count)
      .value_or(find_exif_orientation(stream.codecpar->codec_id, first_packet).value_or(kIdentityMatrix));
}

// Removes at most `byte_count` bytes from the start of `bytes`, and returns them.
std::string_view consume_bytes(std::string_view& bytes, std::size_t byte_count) {
  const std::string_view prefix = bytes.substr(0, byte_count);
  bytes.remove_prefix(prefix.size());
  return prefix;
}

std::size_t consume_big_endian(std::string_view& bytes, std::size_t byte_count) {
  std::size_t value = 0;
  for (const char byte : consume_bytes(bytes, byte_count)) {
    value = value << 8U | static_cast<std::uint8_t>(byte);
  }
  return value;
}

// The unit before the first start code is empty.
std::string_view consume_nal_unit(std::string_view& bytes, std::size_t length_bytes) {
  if (length_bytes > 0) {
    const std::size_t unit_bytes = consume_big_endian(bytes, length_bytes);
    return consume_bytes(bytes, unit_bytes);
  }
  constexpr std::string_view kStartCode = "\0\0\1"sv;
  const std::string_view unit = consume_bytes(bytes, bytes.find(kStartCode));
  consume_bytes(bytes, kStartCode.size());
  return unit;
}

// Returns the payload of the display orientation message in the body of an SEI unit, or "".
std::string find_orientation_payload(std::string_view escaped_body) {
  std::string body;
  for (std::size_t index = 0; index < escaped_body.size(); ++index) {
    if (!escaped_body.substr(0, index + 1).ends_with("\0\0\3"sv)) {
      body += escaped_body[index];
    }
  }
  std::string_view bytes = body;
  const auto consume_number = [&bytes] {
    const std::size_t high_part = 255 * consume_bytes(bytes, bytes.find_first_not_of('\xff')).size();
    return high_part + consume_big_endian(bytes, 1);
  };
  while (!bytes.empty()) {
    const std::size_t type = consume_number();
    const std::size_t payload_bytes = consume_number();
    if (const std::string_view payload = consume_bytes(bytes, payload_bytes);
        type == kDisplayOrientationType) {
      return std::string(payload);
    }
  }
  return "";
}

}  // namespace

OrientationTracker::OrientationTracker(const AVStream& stream, const AVPacket& first_packet)
    : codec_id_(stream.codecpar->codec_id), stream_matrix_(find_stream_matrix(stream, first_packet)) {
  read_extradata(stream.codecpar->extradata, stream.codecpar->extradata_size);
}

// The configuration records of ISO/IEC 14496-15 start with their version, 1.
void OrientationTracker::read_extradata(const std::uint8_t* bytes, std::size_t byte_count) {
  if (const std::size_t offset = codec_id_ == AV_CODEC_ID_HEVC ? 21 : 4; byte_count > offset) {
    length_bytes_ = bytes[0] == 1 ? bytes[offset] % 4 + 1 : 0;
  }
}

void OrientationTracker::add_packet(std::int64_t packet_index, const AVPacket& packet) {
  if (!has_nal_units()) {
    return;
  }
  std::size_t extradata_bytes = 0;
  const std::uint8_t* extradata =
      av_packet_get_side_data(&packet, AV_PKT_DATA_NEW_EXTRADATA, &extradata_bytes);
  read_extradata(extradata, extradata_bytes);
  const bool is_hevc = codec_id_ == AV_CODEC_ID_HEVC;
  for (std::string_view bytes = to_string_view(ByteView(packet.data, packet.size)); !bytes.empty();) {
    std::string_view unit = consume_nal_unit(bytes, length_bytes_);
    const std::size_t type = is_hevc ? consume_big_endian(unit, 2) >> 9U : consume_big_endian(unit, 1) % 32;
    const bool is_idr = is_hevc ? type >= 16 && type <= 20 : type == 5;  // For H.265 also BLA.
    const bool is_sei = type == (is_hevc ? 39 : 6);
    if (is_idr) {
      changes_.try_emplace(packet_index, Change{stream_matrix_, stream_matrix_});
    } else if (const auto change = is_sei ? parse_message(find_orientation_payload(unit)) : std::nullopt) {
      changes_[packet_index] = *change;
    }
  }
  if (changes_.size() > kMaxChangeCount) {
    changes_.erase(changes_.begin());
  }
}

// The bits are: cancel, horizontal flip, vertical flip, 16 of anticlockwise rotation, and the persistence.
std::optional<OrientationTracker::Change> OrientationTracker::parse_message(std::string_view payload) const {
  if (!payload.empty() && static_cast<std::uint8_t>(payload.front()) >= 0x80) {
    return Change{stream_matrix_, stream_matrix_};
  }
  if (payload.size() < 3) {
    return std::nullopt;
  }
  const std::size_t bits = consume_big_endian(payload, 3);
  DisplayMatrix matrix = stream_matrix_;
  if (bits >> 5U != 0) {
    const auto horizontal_flip = static_cast<int>(bits >> 22U & 1U);
    const auto vertical_flip = static_cast<int>(bits >> 21U & 1U);
    const double degrees = static_cast<double>(bits >> 5U & 0xffffU) * 360 / 0x10000;
    // The message flips before it rotates, and libav rotates clockwise before it flips.
    av_display_rotation_set(matrix.data(), horizontal_flip == vertical_flip ? -degrees : degrees);
    av_display_matrix_flip(matrix.data(), horizontal_flip, vertical_flip);
  }
  // H.265 has a flag. H.264 has a repetition period, whose code is a single 1 bit for no persistence.
  const bool is_persistent = ((bits >> 4U & 1U) == 1) == (codec_id_ == AV_CODEC_ID_HEVC);
  return Change{matrix, is_persistent ? matrix : stream_matrix_};
}

DisplayMatrix OrientationTracker::add_frame(std::int64_t packet_index, const AVFrame& frame) {
  if (!has_nal_units()) {
    const AVFrameSideData* data = av_frame_get_side_data(&frame, AV_FRAME_DATA_DISPLAYMATRIX);
    return data != nullptr ? to_matrix(data->data, data->size).value_or(stream_matrix_) : stream_matrix_;
  }
  const auto change = changes_.extract(packet_index);
  if (change.empty()) {
    return persistent_matrix_;
  }
  persistent_matrix_ = change.mapped().persistent_matrix;
  return change.mapped().matrix;
}

}  // namespace privacy_relay
