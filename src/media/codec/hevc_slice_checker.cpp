#include "media/codec/hevc_slice_checker.h"

extern "C" {
#include <libavutil/pixdesc.h>
}

#include <algorithm>

#include "foundation/base/buffer.h"

namespace privacy_relay {
namespace {

// Each block of a new frame holds these bytes until it is decoded.
constexpr std::string_view kSentinel = "\xfd\x03\x9b\xf1\x07\xe8\x2c\xfa";
constexpr int kMinBlockSide = 16;
// The filters of adjacent blocks do not reach this row of a block.
constexpr int kSentinelRow = 4;

}  // namespace

HevcSliceChecker::HevcSliceChecker(AVCodecContext& decoder) {
  decoder.opaque = this;
  decoder.get_buffer2 = allocate_frame;
  de265_set_parameter_bool(parser_.get(), DE265_DECODER_PARAM_DISABLE_DEBLOCKING, 1);
  de265_set_parameter_bool(parser_.get(), DE265_DECODER_PARAM_DISABLE_SAO, 1);
}

int HevcSliceChecker::allocate_frame(AVCodecContext* decoder, AVFrame* frame, int flags) {
  if (const int status = avcodec_default_get_buffer2(decoder, frame, flags); status < 0) {
    return status;
  }
  const std::ptrdiff_t sample_bytes = av_pix_fmt_desc_get(decoder->pix_fmt)->comp[0].step;
  for (std::ptrdiff_t y = kSentinelRow; y < frame->height; y += kMinBlockSide) {
    for (int x = 0; x + std::ssize(kSentinel) <= frame->width; x += kMinBlockSide) {
      std::ranges::copy(kSentinel, frame->data[0] + y * frame->linesize[0] + x * sample_bytes);
    }
  }
  AVFrame* last_frame = static_cast<HevcSliceChecker*>(decoder->opaque)->last_frame_.get();
  av_frame_unref(last_frame);
  return av_frame_ref(last_frame, frame);
}

bool HevcSliceChecker::check_packet(const AVPacket& packet) {
  if (needs_key_packet_ && (packet.flags & AV_PKT_FLAG_KEY) != 0) {
    de265_reset(parser_.get());
    needs_key_packet_ = false;
  }
  const bool is_damaged = has_undecoded_block() || (!needs_key_packet_ && has_unterminated_slice(packet));
  av_frame_unref(last_frame_.get());
  return !is_damaged;
}

bool HevcSliceChecker::has_undecoded_block() const {
  const ByteView luma(last_frame_->data[0],
                      static_cast<std::size_t>(last_frame_->linesize[0]) * last_frame_->height);
  return to_string_view(luma).find(kSentinel) != std::string_view::npos;
}

// libav ignores a missing end of a slice or of a row. Other warnings may come from what libde265 does not
// support.
bool HevcSliceChecker::has_unterminated_slice(const AVPacket& packet) {
  de265_push_data(parser_.get(), packet.data, packet.size, 0, nullptr);
  de265_push_end_of_frame(parser_.get());
  for (int has_more = 1; has_more != 0 && de265_decode(parser_.get(), &has_more) == DE265_OK;) {
    while (de265_get_next_picture(parser_.get()) != nullptr) {
    }
  }
  bool is_unterminated = false;
  for (de265_error warning{}; (warning = de265_get_warning(parser_.get())) != DE265_OK;) {
    is_unterminated |=
        warning == DE265_WARNING_CTB_OUTSIDE_IMAGE_AREA || warning == DE265_WARNING_EOSS_BIT_NOT_SET;
  }
  // After an error the rest of the packet would accumulate in the queue.
  needs_key_packet_ = de265_get_number_of_NAL_units_pending(parser_.get()) > 0;
  return is_unterminated;
}

}  // namespace privacy_relay
