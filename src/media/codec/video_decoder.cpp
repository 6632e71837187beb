#include "media/codec/video_decoder.h"

#include "media/codec/demuxer.h"
#include "media/codec/libav_versions.h"

namespace privacy_relay {
namespace {

// An encoder of a variable rate declares its clock instead, such as 1,000 or 90,000.
constexpr double kMaxDeclaredRate = 480;

CodecContext create_decoder(const AVStream& stream) {
  const AVCodec* codec = avcodec_find_decoder(stream.codecpar->codec_id);
  check_status(codec == nullptr ? AVERROR_DECODER_NOT_FOUND : 0, "decode the input's video");
  CodecContext decoder(avcodec_alloc_context3(codec));
  check_status(avcodec_parameters_to_context(decoder.get(), stream.codecpar), "configure the decoder");
  decoder->pkt_timebase = stream.time_base;
  decoder->max_pixels = kMaxInputPixelCount;
  decoder->framerate = {0, 1};
  return decoder;
}

}  // namespace

VideoDecoder::VideoDecoder(const AVStream& stream, const AVPacket& first_packet)
    : decoder_(create_decoder(stream)), orientation_(stream, first_packet) {
  if (has_nal_units(decoder_->codec_id)) {
    checker_.emplace(*decoder_);
  } else {
    // With H.264 and H.265 it would also refuse invalid metadata, which some cameras put into every frame.
    decoder_->err_recognition |= AV_EF_EXPLODE;
  }
  add_extradata(ByteView(decoder_->extradata, decoder_->extradata_size));
  check_status(avcodec_open2(decoder_.get(), nullptr, nullptr), "open the decoder");
}

void VideoDecoder::add_extradata(ByteView extradata) {
  length_prefix_bytes_ = get_length_prefix_bytes(decoder_->codec_id, extradata);
  if (checker_) {
    checker_->add_extradata(extradata);
  }
}

void VideoDecoder::decode_packet(AVPacket& packet, const FrameHandler& on_frame) {
  if (packet.size == 0) {
    avcodec_send_packet(decoder_.get(), nullptr);
  } else {
    send_packet(packet);
  }
  int status = 0;
  while ((status = avcodec_receive_frame(decoder_.get(), frame_.get())) >= 0) {
    const std::int64_t tag = get_frame_tag(*frame_);
    const std::int64_t packet_index = std::abs(tag);
    if (frame_->decode_error_flags != 0 || (frame_->flags & AV_FRAME_FLAG_CORRUPT) != 0) {
      damage_.record_corrupt_packet(packet_index);
    }
    const DecodedFrame frame{*frame_, orientation_.add_frame(packet_index, *frame_),
                             damage_.add_frame(packet_index, is_key_frame(*frame_))};
    if (tag >= 0) {
      on_frame(frame);
    }
  }
  if (status != AVERROR(EAGAIN) && status != AVERROR_EOF) {
    damage_.record_corrupt_packet(packet_index_);
  }
}

void VideoDecoder::send_packet(AVPacket& packet) {
  std::size_t extradata_bytes = 0;
  if (const std::uint8_t* extradata =
          av_packet_get_side_data(&packet, AV_PKT_DATA_NEW_EXTRADATA, &extradata_bytes)) {
    add_extradata({extradata, extradata_bytes});
  }
  const std::vector<NalUnit> units =
      split_nal_units(decoder_->codec_id, ByteView(packet.data, packet.size), length_prefix_bytes_);
  const int loss_count = get_preceding_loss_count(packet);
  // libav would hide a key frame that an edit list trims from damage_, so a negative tag marks it instead.
  ++packet_index_;
  tag_packet(*decoder_, packet, (packet.flags & AV_PKT_FLAG_DISCARD) != 0 ? -packet_index_ : packet_index_);
  packet.flags &= ~AV_PKT_FLAG_DISCARD;
  // The H.264 decoder also refuses a packet that has only metadata.
  const bool is_refused = avcodec_send_packet(decoder_.get(), &packet) < 0 &&
                          (units.empty() || std::ranges::any_of(units, &NalUnit::is_slice));
  const BitstreamChecker::Result result =
      checker_ ? checker_->check_packet(units) : BitstreamChecker::Result{};
  // A media server discards a browser's padding packets, which leaves a gap without a loss.
  const bool is_gap_checked =
      loss_count > 0 && (loss_count <= result.max_visible_loss_count || result.is_self_contained);
  if (is_refused || result.is_incomplete || ((packet.flags & AV_PKT_FLAG_CORRUPT) != 0 && !is_gap_checked)) {
    damage_.record_corrupt_packet(packet_index_);
    return;  // Corrupt bytes can read as an orientation message.
  }
  if (result.follows_loss) {
    damage_.record_loss_before(packet_index_);
  }
  if (result.is_key) {
    damage_.add_key_packet(packet_index_);
  }
  orientation_.add_packet(packet_index_, units);
}

std::optional<double> VideoDecoder::find_declared_rate() const {
  const double rate = av_q2d(decoder_->framerate);
  return rate > 0 && rate <= kMaxDeclaredRate ? std::optional(rate) : std::nullopt;
}

}  // namespace privacy_relay
