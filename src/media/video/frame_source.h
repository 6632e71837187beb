#pragma once

#include "client/stream/frame_reader.h"
#include "content/picture/input_pacing.h"
#include "media/video/codec_process.h"

namespace privacy_relay {

// The frames of `publish --input`: concatenated frames of either format, or the pictures of anything that
// libav reads.
class FrameSource {
 public:
  // `options` apply only to video. Throws std::runtime_error if `location` cannot be opened.
  FrameSource(const std::string& location, const VideoInputOptions& options);

  // Like FrameReader::read_frame(). It also throws std::runtime_error at the end if the decoder has failed.
  [[nodiscard]] std::optional<Buffer> read_frame();
  [[nodiscard]] bool is_at_end() const { return reader_.is_at_end(); }
  [[nodiscard]] int get_descriptor() const { return reader_.get_descriptor(); }
  [[nodiscard]] bool is_video() const { return decoder_ != nullptr; }
  // Requires that a frame has been read.
  [[nodiscard]] InputPacing get_pacing() const { return pacing_.value_or(InputPacing::kRecording); }

 private:
  std::unique_ptr<CodecProcess> decoder_;
  FrameReader reader_;
  std::optional<InputPacing> pacing_;
};

}  // namespace privacy_relay
