#include "media/codec/bitstream_checker.h"

extern "C" {
#include <libavutil/pixdesc.h>
}

#include <algorithm>
#include <cstring>
#include <utility>

namespace privacy_relay {
namespace {

// Each block of a new H.265 frame holds these bytes until it is decoded.
constexpr std::string_view kSentinel = "\xfd\x03\x9b\xf1\x07\xe8\x2c\xfa";
constexpr int kMinBlockSide = 16;
// The filters of adjacent blocks do not reach this row of a block.
constexpr int kSentinelRow = 4;
constexpr std::size_t kRecoveryPointType = 6;

void visit_sentinels(const AVFrame& frame, const auto& visit) {
  const std::ptrdiff_t sample_bytes =
      av_pix_fmt_desc_get(static_cast<AVPixelFormat>(frame.format))->comp[0].step;
  for (std::ptrdiff_t y = kSentinelRow; y < frame.height; y += kMinBlockSide) {
    for (int x = 0; x + std::ssize(kSentinel) <= frame.width; x += kMinBlockSide) {
      visit(frame.data[0] + y * frame.linesize[0] + x * sample_bytes);
    }
  }
}

}  // namespace

BitstreamChecker::BitstreamChecker(AVCodecContext& decoder) : codec_id_(decoder.codec_id) {
  decoder.opaque = this;
  decoder.get_buffer2 = allocate_frame;
  // The synthesis of film grain would allocate a second frame.
  decoder.export_side_data |= AV_CODEC_EXPORT_DATA_FILM_GRAIN;
}

void BitstreamChecker::add_extradata(ByteView extradata) {
  if (codec_id_ == AV_CODEC_ID_H264) {
    frame_numbers_.add_extradata(extradata);
  }
}

int BitstreamChecker::allocate_frame(AVCodecContext* decoder, AVFrame* frame, int flags) {
  if (const int status = avcodec_default_get_buffer2(decoder, frame, flags); status < 0) {
    return status;
  }
  BitstreamChecker& self = *static_cast<BitstreamChecker*>(decoder->opaque);
  // H.265 allocates the packet's frame before any substitute, and H.264 after them.
  if (++self.allocation_count_ == 1 && self.codec_id_ == AV_CODEC_ID_HEVC) {
    visit_sentinels(*frame,
                    [](std::uint8_t* block) { std::memcpy(block, kSentinel.data(), kSentinel.size()); });
    return av_frame_ref(self.samples_.get(), frame);
  }
  self.decoder_frame_ = frame;
  return 0;
}

BitstreamChecker::Result BitstreamChecker::check_packet(std::span<const NalUnit> units) {
  // The decoder allocates a substitute for each reference that the frame numbers of H.264 or the reference
  // picture set of H.265 name, and that it lacks.
  Result result{.follows_loss = std::exchange(allocation_count_, 0) > 1};
  if (codec_id_ == AV_CODEC_ID_H264) {
    // The output has the same flags, but only after the B-frames that refer to this frame.
    result.is_incomplete = decoder_frame_ != nullptr && decoder_frame_->decode_error_flags != 0;
    result.follows_loss |= frame_numbers_.add_packet(units);
    result.max_visible_loss_count = frame_numbers_.get_max_visible_loss_count();
    result.is_self_contained = std::ranges::any_of(units, &NalUnit::is_idr) &&
                               std::ranges::count(units, kH264SequenceParametersType, &NalUnit::type) > 0;
    result.is_key = std::ranges::any_of(
        units, [](const NalUnit& unit) { return unit.is_idr || find_sei_payload(unit, kRecoveryPointType); });
  } else if (samples_->data[0] != nullptr) {
    visit_sentinels(*samples_, [&](const std::uint8_t* block) {
      result.is_incomplete |= std::memcmp(block, kSentinel.data(), kSentinel.size()) == 0;
    });
    av_frame_unref(samples_.get());
  }
  return result;
}

}  // namespace privacy_relay
