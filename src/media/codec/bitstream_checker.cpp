#include "media/codec/bitstream_checker.h"

extern "C" {
#include <libavutil/pixdesc.h>
}

#include <algorithm>
#include <cstring>

#include "media/codec/libav_versions.h"

namespace privacy_relay {
namespace {

// Each block of a new frame holds these bytes until it is decoded.
constexpr std::string_view kSentinel = "\xfd\x03\x9b\xf1\x07\xe8\x2c\xfa";
constexpr int kMinBlockSide = 16;
// The filters of adjacent blocks do not reach this row of a block. The next row has the other field.
constexpr int kSentinelRow = 4;
constexpr std::size_t kRecoveryPointType = 6;
constexpr int kH265SequenceParametersType = 33;
// In frames. H.265's order count has at least 4 bits, and some encoders add 2 for each frame.
constexpr int kMinOrderCountCycle = 8;

void visit_sentinels(const AVFrame& frame, const auto& visit) {
  const std::ptrdiff_t sample_bytes =
      av_pix_fmt_desc_get(static_cast<AVPixelFormat>(frame.format))->comp[0].step;
  for (std::ptrdiff_t y = kSentinelRow; y + 1 < frame.height; y += kMinBlockSide) {
    for (int x = 0; x + std::ssize(kSentinel) <= frame.width; x += kMinBlockSide) {
      visit(frame.data[0] + y * frame.linesize[0] + x * sample_bytes);
      visit(frame.data[0] + (y + 1) * frame.linesize[0] + x * sample_bytes);
    }
  }
}

}  // namespace

BitstreamChecker::BitstreamChecker(AVCodecContext& decoder) : codec_id_(decoder.codec_id) {
  decoder.opaque = this;
  decoder.get_buffer2 = allocate_frame;
  // Concealment overwrites the sentinels, but its error flags also show a slice that runs into the next one.
  // With threads they race with the output.
  if (codec_id_ != AV_CODEC_ID_H264 || decoder.thread_count > 1) {
    decoder.error_concealment = 0;
  }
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
  const std::scoped_lock lock(self.mutex_);
  Allocations& allocations = self.allocations_[std::abs(get_frame_tag(*frame))];
  // H.265 allocates the packet's frame before any substitute, and H.264 after them.
  if (++allocations.count > 1 && self.codec_id_ == AV_CODEC_ID_HEVC) {
    return 0;
  }
  visit_sentinels(*frame,
                  [](std::uint8_t* block) { std::memcpy(block, kSentinel.data(), kSentinel.size()); });
  allocations.decoder_frame = decoder->error_concealment != 0 ? frame : nullptr;
  av_frame_unref(allocations.frame.get());
  return av_frame_ref(allocations.frame.get(), frame);
}

BitstreamChecker::HeaderResult BitstreamChecker::check_headers(std::span<const NalUnit> units) {
  const bool is_idr = std::ranges::any_of(units, &NalUnit::is_idr);
  if (codec_id_ == AV_CODEC_ID_HEVC) {
    // The order counts of the references still fit after the loss of a whole cycle, or of an IDR frame and as
    // many frames as have followed the previous one.
    const int added_count = std::ranges::any_of(units, &NalUnit::starts_picture) ? 1 : 0;
    frame_count_since_idr_ = is_idr ? 0 : std::min(frame_count_since_idr_ + added_count, kMinOrderCountCycle);
    return {.is_self_contained =
                is_idr && std::ranges::count(units, kH265SequenceParametersType, &NalUnit::type) > 0,
            .max_visible_loss_count = std::max(0, frame_count_since_idr_ - 1)};
  }
  const auto is_recovery_point = [](const NalUnit& unit) {
    return find_sei_payload(unit, kRecoveryPointType).has_value();
  };
  return {.is_key = is_idr || std::ranges::any_of(units, is_recovery_point),
          .is_self_contained =
              is_idr && std::ranges::count(units, kH264SequenceParametersType, &NalUnit::type) > 0,
          .follows_loss = frame_numbers_.add_packet(units),
          .max_visible_loss_count = frame_numbers_.get_max_visible_loss_count()};
}

BitstreamChecker::DecodingResult BitstreamChecker::check_decoding(std::int64_t packet_index) {
  const std::scoped_lock lock(mutex_);
  const auto allocations = allocations_.extract(packet_index);
  if (allocations.empty()) {
    return {};
  }
  // The decoder allocates a substitute for each reference that the frame numbers of H.264 or the reference
  // picture set of H.265 name, and that it lacks.
  DecodingResult result{.follows_loss = allocations.mapped().count > 1};
  // The output has the same flags, but only after the B-frames that refer to this frame.
  const AVFrame* decoder_frame = allocations.mapped().decoder_frame;
  result.is_incomplete = decoder_frame != nullptr && decoder_frame->decode_error_flags != 0;
  visit_sentinels(*allocations.mapped().frame, [&](const std::uint8_t* block) {
    result.is_incomplete |= std::memcmp(block, kSentinel.data(), kSentinel.size()) == 0;
  });
  return result;
}

}  // namespace privacy_relay
