#pragma once

#include <chrono>
#include <functional>
#include <string>

#include "foundation/base/buffer.h"
#include "media/codec/libav.h"

namespace privacy_relay {

struct DecoderOptions {
  std::string url;
  int max_height = 0;  // That of limit_picture_size().
  double max_frames_per_second = 0;
  std::string ca_path;  // That of Endpoint.
  // If set, it receives the packets of the first audio stream that follow the first picture. `timestamp` is
  // on the timeline of the pictures.
  std::function<void(const AVStream&, const AVPacket&, std::chrono::microseconds timestamp)> on_audio_packet;
};

// Passes each picture of the input's video stream to `on_picture`, until the input ends. Audio, subtitles and
// metadata are discarded, and damaged pictures are obscured. Throws std::runtime_error if the input cannot be
// read.
void decode_video(const DecoderOptions& options, const std::function<void(const Buffer&)>& on_picture);

}  // namespace privacy_relay
