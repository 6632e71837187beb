// What differs between FFmpeg 5.1 and 7.
#pragma once

#include "foundation/base/buffer.h"
#include "media/codec/libav.h"

namespace privacy_relay {

#if LIBAVCODEC_VERSION_INT >= AV_VERSION_INT(60, 31, 100)

[[nodiscard]] inline bool is_key_frame(const AVFrame& frame) {
  return (frame.flags & AV_FRAME_FLAG_KEY) != 0;
}

[[nodiscard]] inline bool is_interlaced(const AVFrame& frame) {
  return (frame.flags & AV_FRAME_FLAG_INTERLACED) != 0;
}

// The frame that `decoder` makes of `packet` returns `tag` from get_frame_tag().
inline void tag_packet(AVCodecContext& decoder, AVPacket& packet, std::int64_t tag) {
  decoder.flags |= AV_CODEC_FLAG_COPY_OPAQUE;
  packet.opaque = reinterpret_cast<void*>(tag);
}

[[nodiscard]] inline std::int64_t get_frame_tag(const AVFrame& frame) {
  return reinterpret_cast<std::int64_t>(frame.opaque);
}

[[nodiscard]] inline ByteView find_side_data(const AVStream& stream, AVPacketSideDataType type) {
  const AVPacketSideData* data =
      av_packet_side_data_get(stream.codecpar->coded_side_data, stream.codecpar->nb_coded_side_data, type);
  return data != nullptr ? ByteView(data->data, data->size) : ByteView();
}

#else

[[nodiscard]] inline bool is_key_frame(const AVFrame& frame) {
  return frame.key_frame != 0;
}

[[nodiscard]] inline bool is_interlaced(const AVFrame& frame) {
  return frame.interlaced_frame != 0;
}

inline void tag_packet(AVCodecContext& decoder, AVPacket& /*packet*/, std::int64_t tag) {
  decoder.reordered_opaque = tag;
}

[[nodiscard]] inline std::int64_t get_frame_tag(const AVFrame& frame) {
  return frame.reordered_opaque;
}

[[nodiscard]] inline ByteView find_side_data(const AVStream& stream, AVPacketSideDataType type) {
  std::size_t byte_count = 0;
  const std::uint8_t* bytes = av_stream_get_side_data(&stream, type, &byte_count);
  return {bytes, byte_count};
}

#endif

}  // namespace privacy_relay
