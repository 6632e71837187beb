#pragma once

#include <string>

#include "codec/libav.h"
#include "frame/picture.h"

namespace privacy_relay {

// Writes H.264 of one size, in the container that the URL's protocol or extension implies. A picture of
// another size is scaled to fit, with black bars. All methods throw std::runtime_error if the output fails.
class Encoder {
 public:
  // `header` supplies the size and the nominal frame duration.
  Encoder(const std::string& url, const PictureHeader& header);

  // `picture` must be valid, with a timestamp at least 1 ms after the previous one.
  void encode_picture(ByteView picture);
  void finish();

 private:
  void open_encoder(const PictureHeader& header);
  // Null flushes the encoder.
  void encode_frame(const AVFrame* frame);

  std::unique_ptr<AVFormatContext, void (*)(AVFormatContext*)> output_;
  CodecContext encoder_;
  LibavFrame frame_{av_frame_alloc()};
  LibavPacket packet_{av_packet_alloc()};
};

}  // namespace privacy_relay
