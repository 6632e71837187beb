#include "codec/frame_converter.h"

extern "C" {
#include <libswscale/swscale.h>
}

#include <libyuv/planar_functions.h>
#include <libyuv/rotate.h>

#include <cstring>

#include "picture/drawing.h"

namespace privacy_relay {
namespace {

constexpr int kMinHighDefinitionSide = 720;

// Players assume BT.601 for small untagged video, and BT.709 otherwise.
int get_color_space(const AVFrame& frame) {
  if (frame.colorspace != AVCOL_SPC_UNSPECIFIED && frame.colorspace != AVCOL_SPC_RGB) {
    return frame.colorspace;
  }
  return std::min(frame.width, frame.height) < kMinHighDefinitionSide ? SWS_CS_ITU601 : SWS_CS_ITU709;
}

template <typename Byte>
BasicPlane<Byte> flip_vertically(const BasicPlane<Byte>& plane, bool is_flipped) {
  return is_flipped ? BasicPlane<Byte>{plane.get_row(plane.height - 1).data(), -plane.stride, plane.width,
                                       plane.height}
                    : plane;
}

}  // namespace

FrameConverter::FrameConverter(const AVStream& stream, int max_height)
    : max_height_(max_height), scaler_(nullptr, sws_freeContext), scaled_frame_(av_frame_alloc()) {
  std::size_t byte_count = 0;
  const std::uint8_t* matrix = av_stream_get_side_data(&stream, AV_PKT_DATA_DISPLAYMATRIX, &byte_count);
  if (byte_count == sizeof(DisplayMatrix)) {
    std::memcpy(stream_matrix_.data(), matrix, byte_count);
  }
  display_matrix_ = stream_matrix_;
}

Buffer FrameConverter::convert_frame(const AVFrame& frame, PictureHeader header) {
  const AVFrameSideData* matrix = av_frame_get_side_data(&frame, AV_FRAME_DATA_DISPLAYMATRIX);
  if (matrix != nullptr && matrix->size == sizeof(DisplayMatrix)) {
    std::memcpy(display_matrix_.data(), matrix->data, matrix->size);
  } else if (frame.key_frame != 0) {
    display_matrix_ = stream_matrix_;
  }
  const double pixel_aspect =
      frame.sample_aspect_ratio.num > 0 ? std::clamp(av_q2d(frame.sample_aspect_ratio), 0.25, 4.0) : 1;
  const PictureSize size = limit_picture_size(
      {std::max(1, static_cast<int>(std::lround(frame.width * pixel_aspect))), frame.height}, max_height_);
  scale_frame(frame, size);

  // The matrix maps (x, y) to (m[0] x + m[3] y, m[1] x + m[4] y). It is rounded to a quarter turn.
  const bool is_transposed =
      std::abs(std::int64_t{display_matrix_[1]}) > std::abs(std::int64_t{display_matrix_[0]});
  const bool is_x_reversed = display_matrix_[is_transposed ? 3 : 0] < 0;
  const bool is_y_reversed = display_matrix_[is_transposed ? 1 : 4] < 0;
  header.size = is_transposed ? PictureSize{size.height, size.width} : size;
  return create_picture(header, [&](const MutablePictureView& picture) {
    for (std::size_t index = 0; index < picture.planes.size(); ++index) {
      const int divisor = index == 0 ? 1 : 2;
      const auto from =
          flip_vertically<const std::uint8_t>({scaled_frame_->data[index], scaled_frame_->linesize[index],
                                               size.width / divisor, size.height / divisor},
                                              is_transposed && is_x_reversed);
      const auto to = flip_vertically(picture.planes[index], is_y_reversed);
      const auto copy_plane = is_transposed   ? libyuv::TransposePlane
                              : is_x_reversed ? libyuv::MirrorPlane
                                              : libyuv::CopyPlane;
      copy_plane(from.data, from.stride, to.data, to.stride, from.width, from.height);
    }
  });
}

void FrameConverter::scale_frame(const AVFrame& frame, PictureSize size) {
  const int color_space = get_color_space(frame);
  const int is_full_range = frame.color_range == AVCOL_RANGE_JPEG ? 1 : 0;
  const std::array parameters = {frame.width,   frame.height, frame.format, color_space,
                                 is_full_range, size.width,   size.height};
  if (std::exchange(scaler_parameters_, parameters) != parameters) {
    scaler_.reset(sws_getContext(frame.width, frame.height, static_cast<AVPixelFormat>(frame.format),
                                 size.width, size.height, AV_PIX_FMT_YUV420P, SWS_BICUBIC, nullptr, nullptr,
                                 nullptr));
    if (!scaler_) {
      throw std::runtime_error(fmt::format("cannot convert frames of {} x {} pixels with pixel format {}",
                                           frame.width, frame.height, frame.format));
    }
    constexpr int kUnity = 1 << 16;
    sws_setColorspaceDetails(scaler_.get(), sws_getCoefficients(color_space), is_full_range,
                             sws_getCoefficients(SWS_CS_ITU709), 0, 0, kUnity, kUnity);
    av_frame_unref(scaled_frame_.get());
    scaled_frame_->format = AV_PIX_FMT_YUV420P;
    scaled_frame_->width = size.width;
    scaled_frame_->height = size.height;
    check_status(av_frame_get_buffer(scaled_frame_.get(), 0), "allocate a frame");
  }
  check_status(sws_scale(scaler_.get(), frame.data, frame.linesize, 0, frame.height, scaled_frame_->data,
                         scaled_frame_->linesize),
               "convert a frame");
}

}  // namespace privacy_relay
