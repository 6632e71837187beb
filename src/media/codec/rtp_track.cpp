#include "media/codec/rtp_track.h"

#include <algorithm>
#include <cstdio>

#include "media/codec/demuxer.h"
#include "media/codec/nal_units.h"

namespace privacy_relay {
namespace {

constexpr int kMaxPacketBytes = 1 << 16;
constexpr std::size_t kMaxEncodedFrameBytes = 64 << 20;
constexpr int kAacFrameSampleCount = 1024;

}  // namespace

void RtpTrack::ByteStreamDeleter::operator()(AVIOContext* stream) const {
  av_freep(&stream->buffer);
  avio_context_free(&stream);
}

RtpTrack::RtpTrack(const std::string& description) {
  std::sscanf(description.c_str(), "%*s %*s %*s %3d", &payload_type_);
  const std::string session = "v=0\r\n" + description;
  pending_bytes_ = session;
  byte_stream_ = create_byte_stream(false);
  input_->pb = byte_stream_.get();
  // libav's parser would hold each frame until the next one begins.
  input_->flags |= AVFMT_FLAG_CUSTOM_IO | AVFMT_FLAG_NOPARSE | AVFMT_FLAG_NOFILLIN;
  input_->correct_ts_overflow = 0;
  LibavOptions options = {
      {"sdp_flags", "custom_io"}, {"reorder_queue_size", "0"}, {"protocol_whitelist", "none"}};
  AVFormatContext* input = input_.release();  // A failure frees it.
  const int status = avformat_open_input(&input, "", av_find_input_format("sdp"), options.get());
  input_.reset(input);
  check_status(status, "parse the description of the input");
  is_transport_stream_ = input_->nb_streams == 0;
  byte_stream_ = create_byte_stream(true);
  input_->pb = byte_stream_.get();
}

// libav reads a writable stream without a buffer, one packet at a time, and does not remember EAGAIN.
RtpTrack::ByteStream RtpTrack::create_byte_stream(bool is_unbuffered) {
  return ByteStream(avio_alloc_context(static_cast<std::uint8_t*>(av_malloc(kMaxPacketBytes)),
                                       kMaxPacketBytes, is_unbuffered ? 1 : 0, this, read_pending_bytes,
                                       nullptr, nullptr));
}

int RtpTrack::read_pending_bytes(void* track, std::uint8_t* buffer, int size) {
  RtpTrack& self = *static_cast<RtpTrack*>(track);
  const std::string_view bytes = consume_bytes(self.pending_bytes_, size);
  std::ranges::copy(bytes, buffer);
  const int end_status = self.byte_stream_->write_flag != 0 ? AVERROR(EAGAIN) : AVERROR_EOF;
  return bytes.empty() ? end_status : static_cast<int>(bytes.size());
}

void RtpTrack::set_time_origin(std::uint32_t timestamp, std::chrono::microseconds delay) {
  timestamp_ = timestamp;
  time_ =
      is_transport_stream_ ? 0 : av_rescale_q(delay.count(), kMicrosecondTimeBase, get_stream(0).time_base);
}

std::optional<std::chrono::microseconds> RtpTrack::find_time(std::uint32_t timestamp) const {
  if (!timestamp_ || is_transport_stream_) {
    return std::nullopt;
  }
  return std::chrono::microseconds(av_rescale_q(time_ + static_cast<std::int32_t>(timestamp - *timestamp_),
                                                input_->streams[0]->time_base, kMicrosecondTimeBase));
}

void RtpTrack::push_packet(const RtpPacket& packet) {
  // A gap may hold the end of one frame and the start of another.
  lost_count_ = std::min(lost_count_ + packet.lost_count, RtpSequencer::kMaxDistance);
  is_frame_corrupt_ |= packet.lost_count > 0 && !frame_bytes_.empty();
  if (packet.payload_type != payload_type_) {
    return;
  }
  const bool lacks_start = !is_transport_stream_ && check_fragments(packet);
  if (packet.timestamp != timestamp_) {
    finish_frame();
    time_ += static_cast<std::int32_t>(packet.timestamp - timestamp_.value());
    timestamp_ = packet.timestamp;
    audio_offset_ = 0;
  }
  is_frame_corrupt_ |= lacks_start;
  pending_bytes_ = packet.bytes;
  const LibavPacket payload(av_packet_alloc());
  for (; av_read_frame(input_.get(), payload.get()) >= 0; av_packet_unref(payload.get())) {
    const AVStream& stream = get_stream(payload->stream_index);
    if (is_transport_stream_) {
      payload->flags |= is_video(stream) && std::exchange(lost_count_, 0) > 0 ? AV_PKT_FLAG_CORRUPT : 0;
      frames_.emplace_back(av_packet_clone(payload.get()));
    } else if (is_video(stream)) {
      add_payload(*payload);
    } else {
      add_audio_frame(*payload);
    }
  }
  pending_bytes_ = {};
  if (packet.has_marker && !has_marked_slices_) {
    finish_frame();
  }
}

// Chromium discards the rest of a frame for a new key frame, before it numbers the packets. See RFC
// 6184, 5.8, and RFC 7798, 4.4.3.
bool RtpTrack::check_fragments(const RtpPacket& packet) {
  const AVCodecID codec = get_stream(0).codecpar->codec_id;
  const NalUnit unit = parse_nal_unit(codec, packet.get_payload());
  if (!has_nal_units(codec) || unit.body.empty()) {
    return false;
  }
  const bool is_fragment = unit.type == (codec == AV_CODEC_ID_HEVC ? 49 : 28);
  const bool is_continuation = is_fragment && (unit.body.front() & 0x80) == 0;
  const bool is_final = !is_fragment || (unit.body.front() & 0x40) != 0 || packet.has_marker;
  const bool was_unfinished = std::exchange(is_unit_unfinished_, !is_final);
  is_frame_corrupt_ |= was_unfinished && !is_continuation;
  return is_continuation && !was_unfinished;
}

void RtpTrack::add_payload(const AVPacket& payload) {
  if (frame_bytes_.size() > kMaxEncodedFrameBytes) {
    throw std::runtime_error(fmt::format("the input has a frame of over {} bytes", kMaxEncodedFrameBytes));
  }
  if (frame_bytes_.empty()) {
    preceding_loss_count_ = std::exchange(lost_count_, 0);
  }
  is_frame_corrupt_ |= std::exchange(lost_count_, 0) > 0 || (payload.flags & AV_PKT_FLAG_CORRUPT) != 0;
  frame_bytes_ += to_string_view(ByteView(payload.data, payload.size));
}

// A packet may hold several frames of AAC, and has the timestamp of the first.
void RtpTrack::add_audio_frame(AVPacket& frame) {
  frame.pts = frame.dts = time_ + audio_offset_;
  audio_offset_ += kAacFrameSampleCount;
  frames_.emplace_back(av_packet_clone(&frame));
}

void RtpTrack::finish_frame() {
  if (frame_bytes_.empty()) {
    return;
  }
  const AVCodecID codec = get_stream(0).codecpar->codec_id;
  const ByteView bytes(reinterpret_cast<const std::uint8_t*>(frame_bytes_.data()), frame_bytes_.size());
  const std::vector<NalUnit> units = split_nal_units(codec, bytes, 0);
  const auto slice = std::ranges::find_if(units, &NalUnit::is_slice);
  if (has_nal_units(codec) && slice == units.end()) {
    return;
  }
  has_marked_slices_ |= std::exchange(finished_time_, time_) == time_ && slice != units.end() &&
                        !slice->starts_picture() && !is_frame_corrupt_;
  AVPacket& frame = *frames_.emplace_back(av_packet_alloc());
  check_status(av_new_packet(&frame, static_cast<int>(bytes.size())), "allocate a frame");
  std::ranges::copy(bytes, frame.data);
  frame.pts = time_;
  frame.flags = is_frame_corrupt_ || preceding_loss_count_ > 0 ? AV_PKT_FLAG_CORRUPT : 0;
  set_preceding_loss_count(frame, std::exchange(is_frame_corrupt_, false) ? 0 : preceding_loss_count_);
  frame_bytes_.clear();
}

// No later packet can show whether this frame is complete.
void RtpTrack::flush_frame() {
  is_frame_corrupt_ = true;
  finish_frame();
}

bool RtpTrack::pop_frame(AVPacket& frame) {
  if (frames_.empty()) {
    return false;
  }
  av_packet_unref(&frame);
  av_packet_move_ref(&frame, frames_.front().get());
  frames_.pop_front();
  return true;
}

}  // namespace privacy_relay
