#pragma once

#include <fstream>

#include "client/stream/frame_writer.h"
#include "media/video/codec_process.h"
#include "media/video/picture_writer.h"

namespace privacy_relay {

struct FrameSinkOptions {
  std::string location = "-";  // A file, a URL for "h264", or "-" for standard output.
  std::string format_name;     // "frames", "y4m", "h264" or "json". Empty selects by the location.
  std::optional<double> frames_per_second;  // See FrameWriter.
  std::string ca_path;                      // See CodecProcess.
  bool is_audio_omitted = false;            // Otherwise RTMP gets a silent track.
};

// The destination of `subscribe`. All methods throw std::runtime_error or std::invalid_argument.
class FrameSink {
 public:
  explicit FrameSink(const FrameSinkOptions& options);

  // Creates or truncates a file. Call it before the first frame.
  void open_output();
  void write_frame(const OutputFrame& frame);
  // Writes a black picture that stands for no frame, if the output has pictures. Returns its duration.
  [[nodiscard]] std::optional<Duration> write_filler();
  void finish();
  // The format that the output needs or already has, and otherwise `default_format`.
  [[nodiscard]] FrameFormat get_expected_format(FrameFormat default_format) const {
    return picture_writer_ || encoder_ ? FrameFormat::kPicture : default_format;
  }

 private:
  std::string location_;
  std::string format_name_;
  // It starts early, because loading libav takes longer than several frames.
  std::unique_ptr<CodecProcess> encoder_;
  std::ofstream file_;
  std::ostream& output_;
  FrameWriter frame_writer_;
  std::optional<PictureWriter> picture_writer_;
};

}  // namespace privacy_relay
