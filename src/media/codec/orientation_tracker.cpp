#include "media/codec/orientation_tracker.h"

extern "C" {
#include <libavutil/display.h>
}

#include <cstring>

#include "media/codec/libav_versions.h"
#include "media/codec/photograph.h"

namespace privacy_relay {
namespace {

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
  const ByteView bytes = find_side_data(stream, AV_PKT_DATA_DISPLAYMATRIX);
  return to_matrix(bytes.data(), bytes.size())
      .value_or(find_exif_orientation(stream.codecpar->codec_id, first_packet).value_or(kIdentityMatrix));
}

}  // namespace

OrientationTracker::OrientationTracker(const AVStream& stream, const AVPacket& first_packet)
    : codec_id_(stream.codecpar->codec_id), stream_matrix_(find_stream_matrix(stream, first_packet)) {}

void OrientationTracker::add_packet(std::int64_t packet_index, std::span<const NalUnit> units) {
  for (const NalUnit& unit : units) {
    if (unit.is_idr) {
      changes_.try_emplace(packet_index, Change{stream_matrix_, stream_matrix_});
    } else if (const auto change =
                   parse_message(find_sei_payload(unit, kDisplayOrientationType).value_or(""))) {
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
  if (!has_nal_units(codec_id_)) {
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
