#pragma once

#include <functional>

#include "media/codec/bitstream_checker.h"
#include "media/codec/damage_tracker.h"
#include "media/codec/orientation_tracker.h"

namespace privacy_relay {

struct DecodedFrame {
  AVFrame& frame;
  DisplayMatrix matrix;
  bool is_intact;  // False if the frame may depend on lost or invalid data.
};

// Decodes the packets of one video stream, and tracks their damage and orientation.
class VideoDecoder {
 public:
  using FrameHandler = std::function<void(const DecodedFrame&)>;

  // Throws std::runtime_error if libav cannot decode the codec.
  VideoDecoder(const AVStream& stream, const AVPacket& first_packet);

  // `packet` has the flags of Demuxer::read_packet(). An empty one flushes the decoder.
  void decode_packet(AVPacket& packet, const FrameHandler& on_frame);
  // Returns the frames per second that the bitstream declares.
  [[nodiscard]] std::optional<double> find_declared_rate() const;

 private:
  void add_extradata(ByteView extradata);
  void send_packet(AVPacket& packet);

  CodecContext decoder_;
  std::optional<BitstreamChecker> checker_;
  OrientationTracker orientation_;
  DamageTracker damage_;
  std::size_t length_prefix_bytes_ = 0;
  std::int64_t packet_index_ = 0;
  LibavFrame frame_{av_frame_alloc()};
};

}  // namespace privacy_relay
