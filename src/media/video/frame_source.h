#pragma once

#include "client/stream/frame_reader.h"
#include "media/video/codec_process.h"

namespace privacy_relay {

// The frames of `publish --input`: concatenated frames of either format, or the pictures of anything that
// libav reads.
class FrameSource {
 public:
  // The limits apply only to video. Throws std::runtime_error if `location` cannot be opened.
  FrameSource(const std::string& location, int max_height, double max_frames_per_second,
              const std::string& ca_path);

  // Like FrameReader::read_frame(). It also throws std::runtime_error at the end if the decoder has failed.
  [[nodiscard]] std::optional<Buffer> read_frame();
  [[nodiscard]] bool is_at_end() const { return reader_.is_at_end(); }
  [[nodiscard]] int get_descriptor() const { return reader_.get_descriptor(); }
  [[nodiscard]] bool is_video() const { return decoder_ != nullptr; }

 private:
  std::unique_ptr<CodecProcess> decoder_;
  FrameReader reader_;
};

}  // namespace privacy_relay
