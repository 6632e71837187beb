#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>

#include "content/picture/input_pacing.h"
#include "foundation/base/buffer.h"
#include "media/codec/demuxer.h"

namespace privacy_relay {

struct DecoderOptions {
  std::string url;
  int max_height = 0;  // That of limit_picture_size().
  double max_frames_per_second = 0;
  std::string ca_path;  // That of Endpoint.
  // Sets PictureHeader::is_creator_only, for an input that may have lost data before its sender numbered it.
  bool is_creator_only = false;
  // No server has rewritten the timestamps, so lost frames always leave a gap in them.
  bool has_capture_times = false;
  // If set, it is called before the first picture.
  std::function<void(InputPacing)> on_start;
  // If set, it receives the packets of the first audio stream that follow the first picture. `timestamp` is
  // on the timeline of the pictures. In MPEG-TS, only the first packet of a batch has one.
  std::function<void(const AVStream&, const AVPacket&, std::optional<std::chrono::microseconds> timestamp)>
      on_audio_packet;
};

// Passes each picture of the input's video stream to `on_picture`, until the input ends. Subtitles and
// metadata are discarded, damaged pictures are obscured, and those of an input that can hide a loss are
// marked as creator_only. Throws std::runtime_error if the input cannot be read.
void decode_video(const DecoderOptions& options, const std::function<void(const Buffer&)>& on_picture);
// The same for a live input that is already open.
void decode_video(const DecoderOptions& options, Demuxer& demuxer,
                  const std::function<void(const Buffer&)>& on_picture);

}  // namespace privacy_relay
