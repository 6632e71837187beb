#include "media/codec/frame_converter.h"

extern "C" {
#include <libavfilter/buffersink.h>
#include <libavfilter/buffersrc.h>
#include <libavutil/pixdesc.h>
}

#include <libyuv/planar_functions.h>
#include <libyuv/rotate.h>

#include <cstring>

#include "content/picture/drawing.h"
#include "media/codec/libav_versions.h"

namespace privacy_relay {
namespace {

constexpr int kMinHighDefinitionSide = 720;
// One thread cannot tone-map 720p at 30 frames/s.
constexpr int kFilterThreadCount = 4;

// Returns the name that the `scale` filter has for the color matrix of `frame`.
std::string_view get_color_matrix_name(const AVFrame& frame) {
  switch (frame.colorspace) {
    case AVCOL_SPC_BT709:
      return "bt709";
    case AVCOL_SPC_FCC:
    case AVCOL_SPC_BT470BG:
    case AVCOL_SPC_SMPTE170M:
      return "bt601";
    case AVCOL_SPC_SMPTE240M:
      return "smpte240m";
    case AVCOL_SPC_BT2020_NCL:
    case AVCOL_SPC_BT2020_CL:
      return "bt2020";
    default:
      // Players assume BT.601 for small untagged video, and BT.709 otherwise.
      return std::min(frame.width, frame.height) < kMinHighDefinitionSide ? "bt601" : "bt709";
  }
}

// Returns the filter graph that converts `frame` to the samples of a picture of `size`. No filter holds a
// frame back or combines two frames, so the graph adds no delay, and a damaged frame affects no other.
std::string describe_filter_graph(const AVFrame& frame, PictureSize size) {
  const bool is_hdr = frame.color_trc == AVCOL_TRC_SMPTE2084 || frame.color_trc == AVCOL_TRC_ARIB_STD_B67;
  const bool is_display_p3 = frame.color_primaries == AVCOL_PRI_SMPTE432;
  std::string graph = fmt::format(
      "buffer@input=video_size={}x{}:pix_fmt={}:time_base=1,{}"
      "scale={}:{}:flags=bicubic:in_color_matrix={}:in_range={}:out_range=tv:out_color_matrix=",
      frame.width, frame.height, frame.format, is_interlaced(frame) ? "field," : "", size.width, size.height,
      get_color_matrix_name(frame), frame.color_range == AVCOL_RANGE_JPEG ? "pc" : "auto");
  if (is_hdr || is_display_p3 || frame.color_primaries == AVCOL_PRI_BT2020) {
    // 203 cd/m2 is the reference white of HDR (ITU-R BT.2408).
    graph += fmt::format(
        "bt2020,format=yuv420p10,zscale=min=2020_ncl:tin={}:pin={}:t=linear:p=709:npl=203,format=gbrpf32,{}"
        "zscale=t=709:m=709:r=tv",
        is_hdr ? av_color_transfer_name(frame.color_trc) : "709", is_display_p3 ? "smpte432" : "2020",
        is_hdr ? "tonemap=mobius:param=0.5:desat=0:peak=5," : "");
  } else {
    graph += "bt709";
  }
  return graph + ",format=yuv420p,buffersink@output";
}

template <typename Byte>
BasicPlane<Byte> flip_vertically(const BasicPlane<Byte>& plane, bool is_flipped) {
  return is_flipped ? BasicPlane<Byte>{plane.get_row(plane.height - 1).data(), -plane.stride, plane.width,
                                       plane.height}
                    : plane;
}

}  // namespace

Buffer FrameConverter::convert_frame(const AVFrame& frame, const DisplayMatrix& matrix,
                                     PictureHeader header) {
  const double pixel_aspect =
      frame.sample_aspect_ratio.num > 0 ? std::clamp(av_q2d(frame.sample_aspect_ratio), 0.25, 4.0) : 1;
  const PictureSize size = limit_picture_size(
      {std::max(1, static_cast<int>(std::lround(frame.width * pixel_aspect))), frame.height}, max_height_);
  scale_frame(frame, size);

  // The matrix maps (x, y) to (m[0] x + m[3] y, m[1] x + m[4] y). It is rounded to a quarter turn.
  const bool is_transposed = std::abs(std::int64_t{matrix[1]}) > std::abs(std::int64_t{matrix[0]});
  const bool is_x_reversed = matrix[is_transposed ? 3 : 0] < 0;
  const bool is_y_reversed = matrix[is_transposed ? 1 : 4] < 0;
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
  const std::string description = describe_filter_graph(frame, size);
  if (std::exchange(graph_description_, description) != description) {
    graph_.reset(avfilter_graph_alloc());
    graph_->nb_threads = kFilterThreadCount;
    const std::string action = fmt::format("convert frames of {} x {} pixels with pixel format {}",
                                           frame.width, frame.height, frame.format);
    check_status(avfilter_graph_parse_ptr(graph_.get(), description.c_str(), nullptr, nullptr, nullptr),
                 action);
    check_status(avfilter_graph_config(graph_.get(), nullptr), action);
  }
  av_frame_unref(scaled_frame_.get());
  check_status(av_buffersrc_write_frame(avfilter_graph_get_filter(graph_.get(), "buffer@input"), &frame),
               "convert a frame");
  check_status(av_buffersink_get_frame(avfilter_graph_get_filter(graph_.get(), "buffersink@output"),
                                       scaled_frame_.get()),
               "convert a frame");
}

}  // namespace privacy_relay
