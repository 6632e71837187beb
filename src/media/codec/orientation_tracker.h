#pragma once

#include <map>
#include <optional>

#include "media/codec/nal_units.h"

namespace privacy_relay {

inline constexpr DisplayMatrix kIdentityMatrix = {1, 0, 0, 0, 1};

// Determines the orientation of each decoded frame. It reads the display orientation SEI messages of H.264
// and H.265 itself, because libav 5.1 does not report where one ends.
class OrientationTracker {
 public:
  OrientationTracker(const AVStream& stream, const AVPacket& first_packet);

  // Call it in decoding order.
  void add_packet(std::int64_t packet_index, std::span<const NalUnit> units);
  // Call it for a corrupt packet, whose bytes can read as an orientation message.
  void discard_packet(std::int64_t packet_index) { changes_.erase(packet_index); }
  // Call it in display order, also for a frame that is dropped. Returns the orientation of `frame`.
  [[nodiscard]] DisplayMatrix add_frame(std::int64_t packet_index, const AVFrame& frame);

 private:
  struct Change {
    DisplayMatrix matrix;             // Of the packet's frame.
    DisplayMatrix persistent_matrix;  // Of the frames after it.
  };

  [[nodiscard]] std::optional<Change> parse_message(std::string_view payload) const;

  AVCodecID codec_id_;
  DisplayMatrix stream_matrix_;
  DisplayMatrix persistent_matrix_ = stream_matrix_;
  std::map<std::int64_t, Change> changes_;  // By the index of a packet whose frame is not decoded yet.
};

}  // namespace privacy_relay
