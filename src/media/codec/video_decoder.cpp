#include "media/codec/video_decoder.h"

#include "media/codec/demuxer.h"
#include "media/codec/libav_versions.h"

namespace privacy_relay {
namespace {

// An encoder of a variable rate declares its clock instead, such as 1,000 or 90,000.
constexpr double kMaxDeclaredRate = 480;
// A phone's 4K recording at 60 frames/s needs nearly this many cores.
constexpr int kThreadCount = 4;
// Until then the usual step of the timestamps is unknown.
constexpr int kMinTimedPacketCount = 4;

CodecContext create_decoder(const AVStream& stream) {
  const AVCodec* codec = avcodec_find_decoder(stream.codecpar->codec_id);
  check_status(
      codec == nullptr ? AVERROR_DECODER_NOT_FOUND : 0,
      stream.codecpar->codec_id == AV_CODEC_ID_NONE
          ? "decode the input's video, whose codec is unknown; H.265 and AV1 in FLV or RTMP need FFmpeg 7"
          : fmt::format("decode the input's video, which is {}",
                        avcodec_get_name(stream.codecpar->codec_id)));
  CodecContext decoder(avcodec_alloc_context3(codec));
  check_status(avcodec_parameters_to_context(decoder.get(), stream.codecpar), "configure the decoder");
  decoder->pkt_timebase = stream.time_base;
  decoder->max_pixels = kMaxInputPixelCount;
  decoder->framerate = {0, 1};
  return decoder;
}

}  // namespace

VideoDecoder::VideoDecoder(const AVStream& stream, const AVPacket& first_packet, bool is_recording,
                           bool has_capture_times)
    : decoder_(create_decoder(stream)),
      orientation_(stream, first_packet),
      is_recording_(is_recording),
      has_capture_times_(has_capture_times) {
  if (has_nal_units(decoder_->codec_id)) {
    const std::size_t prefix_bytes =
        get_length_prefix_bytes(decoder_->codec_id, ByteView(decoder_->extradata, decoder_->extradata_size));
    const auto units =
        split_nal_units(decoder_->codec_id, ByteView(first_packet.data, first_packet.size), prefix_bytes);
    // See the constructor of BitstreamChecker.
    const bool needs_error_flags =
        decoder_->codec_id == AV_CODEC_ID_H264 && std::ranges::count(units, true, &NalUnit::is_slice) > 1;
    decoder_->thread_type = FF_THREAD_FRAME;
    decoder_->thread_count = is_recording && !needs_error_flags ? kThreadCount : 1;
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
  const bool is_flushing = packet.size == 0;
  if (!is_flushing) {
    prepare_packet(packet);
  }
  if (avcodec_send_packet(decoder_.get(), is_flushing ? nullptr : &packet) < 0) {
    record_error(is_flushing);
  }
  for (int status = 0; (status = avcodec_receive_frame(decoder_.get(), frame_.get())) != AVERROR(EAGAIN) &&
                       status != AVERROR_EOF;) {
    if (status < 0) {
      check_status(status == AVERROR(ENOMEM) ? status : 0, "decode the input's video");
      record_error(is_flushing);
      if (!checker_) {
        break;  // An external decoder may repeat its error.
      }
      continue;
    }
    const std::int64_t tag = get_frame_tag(*frame_);
    const std::int64_t packet_index = std::abs(tag);
    const bool follows_gap = has_timestamp_gap(*frame_, packet_index);
    // The decoder finishes packets in order, and a frame refers only to earlier ones.
    check_packets(packet_index);
    if (follows_gap) {
      possible_damage_.record_loss_before(
          0);  // The frames that are displayed later may have earlier packets.
    }
    // Without concealment, the H.264 decoder sets an error flag for every frame of several slices.
    if ((!checker_ && frame_->decode_error_flags != 0) || (frame_->flags & AV_FRAME_FLAG_CORRUPT) != 0) {
      damage_.record_corrupt_packet(packet_index);
    }
    const DecodedFrame frame{*frame_, orientation_.add_frame(packet_index, *frame_),
                             damage_.add_frame(packet_index, is_key_frame(*frame_)),
                             !possible_damage_.add_frame(packet_index, is_key_frame(*frame_))};
    if (tag >= 0) {
      on_frame(frame);
    }
  }
  // A frame's second field is in the next packet.
  check_packets(packet_index_ - decoder_->thread_count);
}

bool VideoDecoder::has_timestamp_gap(const AVFrame& frame, std::int64_t packet_index) {
  // With reordering, the frames of one loss need not be adjacent in display order.
  const auto packet = decoder_->has_b_frames > 0
                          ? pending_packets_.end()
                          : std::ranges::find(pending_packets_, packet_index, &PendingPacket::index);
  return frame.best_effort_timestamp != AV_NOPTS_VALUE &&
         timestamp_gaps_.add_frame(
             frame.best_effort_timestamp, is_key_frame(frame),
             packet != pending_packets_.end() ? packet->headers.max_visible_loss_count : 0);
}

// With n threads, the result of a packet follows n - 1 packets later. The H.264 decoder also refuses a packet
// that has only metadata.
void VideoDecoder::record_error(bool is_flushing) {
  const std::int64_t first_index = std::max<std::int64_t>(1, packet_index_ - (decoder_->thread_count - 1));
  const std::int64_t last_index = is_flushing ? packet_index_ : first_index;
  const auto is_candidate = [&](const PendingPacket& packet) {
    return packet.index >= first_index && packet.index <= last_index;
  };
  if (std::ranges::any_of(pending_packets_, [&](const PendingPacket& packet) {
        return is_candidate(packet) && packet.is_metadata;
      })) {
    return;
  }
  for (PendingPacket& packet : pending_packets_) {
    packet.is_corrupt |= is_candidate(packet);
  }
  if (pending_packets_.empty() || pending_packets_.front().index > first_index) {
    damage_.record_corrupt_packet(first_index);
  }
}

void VideoDecoder::check_packets(std::int64_t last_index) {
  for (; !pending_packets_.empty() && pending_packets_.front().index <= last_index;
       pending_packets_.pop_front()) {
    const PendingPacket& packet = pending_packets_.front();
    const auto result =
        checker_ ? checker_->check_decoding(packet.index) : BitstreamChecker::DecodingResult{};
    if (packet.is_corrupt || result.is_incomplete) {
      damage_.record_corrupt_packet(packet.index);
      orientation_.discard_packet(packet.index);
      continue;
    }
    if (packet.headers.follows_loss || result.follows_loss) {
      damage_.record_loss_before(packet.index);
    }
    if (packet.may_lack_end) {
      possible_damage_.record_corrupt_packet(packet.index);
    }
    if (packet.headers.is_key) {
      damage_.add_key_packet(packet.index);
      possible_damage_.add_key_packet(packet.index);
    }
  }
}

void VideoDecoder::prepare_packet(AVPacket& packet) {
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
  const auto headers = checker_ ? checker_->check_headers(units) : BitstreamChecker::HeaderResult{};
  // A media server discards a browser's padding packets, which leaves a gap without a loss.
  // A probe of the bandwidth has more packets than the bitstream can vouch for, but it takes no time.
  const int visible_count = headers.max_visible_loss_count;
  const bool has_time_for_hidden_loss = packet_times_.add_frame(packet.pts, false, visible_count) ||
                                        !has_capture_times_ || packet_index_ <= kMinTimedPacketCount ||
                                        decoder_->has_b_frames > 0;
  const bool is_gap_checked = loss_count > 0 && (loss_count <= visible_count || headers.is_self_contained ||
                                                 (visible_count > 0 && !has_time_for_hidden_loss));
  const ZeroRun zero_run = is_recording_ ? find_zero_run(units) : ZeroRun::kNone;
  pending_packets_.push_back(
      {.index = packet_index_,
       .is_metadata = !units.empty() && std::ranges::none_of(units, &NalUnit::is_slice),
       .is_corrupt = ((packet.flags & AV_PKT_FLAG_CORRUPT) != 0 && !is_gap_checked) ||
                     zero_run == ZeroRun::kInsideSlice,
       .may_lack_end = zero_run == ZeroRun::kEndOfSlice,
       .headers = headers});
  orientation_.add_packet(packet_index_, units);
}

std::optional<double> VideoDecoder::find_declared_rate() const {
  const double rate = av_q2d(decoder_->framerate);
  return rate > 0 && rate <= kMaxDeclaredRate ? std::optional(rate) : std::nullopt;
}

}  // namespace privacy_relay
