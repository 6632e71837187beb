#pragma once

#include "content/frame/picture.h"
#include "media/codec/libav.h"

namespace privacy_relay {

// Converts decoded frames of any size, pixel format, color space and orientation to upright, progressive
// pictures with square pixels.
class FrameConverter {
 public:
  // `max_height` is that of limit_picture_size().
  explicit FrameConverter(int max_height) : max_height_(max_height) {}

  // `header` supplies the timestamp and the duration. Throws std::runtime_error for an unsupported frame.
  [[nodiscard]] Buffer convert_frame(const AVFrame& frame, const DisplayMatrix& matrix, PictureHeader header);

 private:
  // Writes `frame` at `size` to scaled_frame_.
  void scale_frame(const AVFrame& frame, PictureSize size);

  int max_height_;
  std::unique_ptr<AVFilterGraph, LibavDeleter<avfilter_graph_free>> graph_;
  std::string graph_description_;
  LibavFrame scaled_frame_{av_frame_alloc()};
};

}  // namespace privacy_relay
