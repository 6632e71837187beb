#pragma once

#include "codec/libav.h"
#include "frame/picture.h"

struct SwsContext;

namespace privacy_relay {

// Converts decoded frames of any size, pixel format and orientation to upright pictures with square pixels.
class FrameConverter {
 public:
  // `max_height` is that of limit_picture_size().
  FrameConverter(const AVStream& stream, int max_height);

  // `header` supplies the timestamp and the duration. Throws std::runtime_error for an unsupported frame.
  [[nodiscard]] Buffer convert_frame(const AVFrame& frame, PictureHeader header);

 private:
  using DisplayMatrix = std::array<std::int32_t, 9>;

  // Writes `frame` at `size` to scaled_frame_.
  void scale_frame(const AVFrame& frame, PictureSize size);

  int max_height_;
  DisplayMatrix stream_matrix_ = {1, 0, 0, 0, 1};
  // A frame's matrix replaces the stream's until the next key frame, as in H.264.
  DisplayMatrix display_matrix_{};
  std::unique_ptr<SwsContext, void (*)(SwsContext*)> scaler_;
  std::array<int, 7> scaler_parameters_{};
  LibavFrame scaled_frame_;
};

}  // namespace privacy_relay
