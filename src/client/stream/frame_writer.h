#pragma once

#include <cstdint>
#include <optional>
#include <ostream>
#include <vector>

#include "client/stream/subscriber.h"

namespace privacy_relay {

enum class OutputFormat : std::uint8_t {
  kFrames,  // Concatenated frames, as `publish` reads them.
  kY4m,     // Monochrome YUV4MPEG2. Every picture is scaled to the size of the first.
  kJson,    // One line of metadata for each frame, without pixels.
};

// Writes one picture or line for each output frame, and renders black frames. A black frame of unknown
// dimensions gets those of the previous frame, or of the next one if there is none.
class FrameWriter {
 public:
  // `frames_per_second` replaces the stream's declared rate in the Y4M header. Only kJson accepts pictures.
  FrameWriter(std::ostream& output, OutputFormat format, std::optional<double> frames_per_second)
      : output_(output), format_(format), frames_per_second_(frames_per_second) {}

  // Both throw std::runtime_error if the output fails, or if a verified frame is invalid.
  void write_frame(const OutputFrame& frame);
  // Writes the black frames that still wait for dimensions.
  void finish();

 private:
  void write_waiting_black_frames();
  void write_picture(const Buffer& frame);
  void write_y4m_picture(ByteView frame);
  void flush_output();

  std::ostream& output_;
  OutputFormat format_;
  std::optional<double> frames_per_second_;
  Dimensions dimensions_;
  Dimensions video_dimensions_;
  std::vector<std::uint8_t> picture_;
  std::uint64_t waiting_black_count_ = 0;
};

}  // namespace privacy_relay
