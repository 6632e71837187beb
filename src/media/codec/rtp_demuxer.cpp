#include "media/codec/rtp_demuxer.h"

#include <algorithm>

#include "media/codec/endpoint.h"

namespace privacy_relay {
namespace {

constexpr int kFirstDynamicPayloadType = 96;
constexpr std::uint64_t kRtcpSenderReportType = 200;
constexpr std::size_t kSenderReportBytes = 28;
constexpr std::uint64_t kRtcpGoodbyeType = 203;

// Receives at an rtp:// URL. Without a description, the payload type must be a static one, as for MPEG-TS.
class UdpSource final : public RtpSource {
 public:
  explicit UdpSource(const std::string& url)
      : endpoint_(url, {}), stream_(*endpoint_.open_stream(AVIO_FLAG_READ)) {
    std::optional<RtpPacket> packet;
    while (!packet) {
      packet = RtpPacket::parse(receive_bytes());
    }
    if (packet->payload_type >= kFirstDynamicPayloadType) {
      throw std::runtime_error(
          fmt::format("RTP payload type {} needs a description; use rtsp://, or send MPEG-TS over RTP",
                      packet->payload_type));
    }
    tracks_.push_back({fmt::format("m=video 0 RTP/AVP {}\r\n", packet->payload_type)});
    unread_byte_count_ = packet->bytes.size();
  }

  [[nodiscard]] const std::vector<Track>& get_tracks() const override { return tracks_; }

  [[nodiscard]] std::optional<Datagram> read_datagram() override {
    const std::size_t byte_count = std::exchange(unread_byte_count_, 0);
    return Datagram{.bytes = byte_count > 0 ? std::string_view(buffer_.data(), byte_count) : receive_bytes()};
  }

 private:
  std::string_view receive_bytes() {
    const int count = endpoint_.call_with_timeout(
        avio_read_partial, &stream_, reinterpret_cast<std::uint8_t*>(buffer_.data()), buffer_.size());
    return {buffer_.data(), static_cast<std::size_t>(check_status(count, "read the input"))};
  }

  Endpoint endpoint_;
  AVIOContext& stream_;
  std::array<char, 1 << 16> buffer_{};
  std::size_t unread_byte_count_ = 0;
  std::vector<Track> tracks_;
};

// See RFC 3550, 6.1 and 6.6.
bool has_rtcp_goodbye(std::string_view bytes) {
  while (bytes.size() >= 4) {
    if (consume_big_endian(bytes, 2) % 0x100 == kRtcpGoodbyeType) {
      return true;
    }
    consume_bytes(bytes, 4 * consume_big_endian(bytes, 2));
  }
  return false;
}

}  // namespace

RtpDemuxer::RtpDemuxer(const std::string& url, bool needs_audio)
    : source_(url.starts_with("rtsp:") ? open_rtsp_source(url, needs_audio)
                                       : std::make_unique<UdpSource>(url)) {
  const std::vector<RtpSource::Track>& tracks = source_->get_tracks();
  // Otherwise the arrival of their first packets aligns the tracks.
  const bool has_common_start = std::ranges::all_of(
      tracks, [](const RtpSource::Track& track) { return track.start_timestamp.has_value(); });
  for (const RtpSource::Track& track : tracks) {
    receivers_.emplace_back(track.description);
    if (has_common_start) {
      receivers_.back().track.set_time_origin(*track.start_timestamp, {});
    }
  }
}

bool RtpDemuxer::read_packet(AVPacket& packet) {
  const auto deadline = Endpoint::Clock::now() + Endpoint::kTimeout;
  while (!pop_video_frame(packet)) {
    if (has_ended_) {
      return false;
    }
    check_status(video_stream_ == nullptr && Endpoint::Clock::now() > deadline ? AVERROR_STREAM_NOT_FOUND : 0,
                 "find video in the input");
    receive_datagram();
  }
  return true;
}

void RtpDemuxer::receive_datagram() {
  const std::optional<RtpSource::Datagram> datagram = source_->read_datagram();
  const auto now = Endpoint::Clock::now();
  if (!datagram) {
    has_ended_ = true;
  } else if (std::optional<RtpPacket> packet = RtpPacket::parse(datagram->bytes)) {
    Receiver& receiver = receivers_.at(datagram->track_index);
    if (!receiver.track.has_time_origin()) {
      receiver.track.set_time_origin(
          packet->timestamp, std::chrono::duration_cast<std::chrono::microseconds>(now - start_time_));
    }
    receiver.sequencer.push_packet(std::move(*packet), now);
  } else {
    has_ended_ = datagram->track_index == 0 && has_rtcp_goodbye(datagram->bytes);
    read_sender_report(datagram->bytes, receivers_.at(datagram->track_index));
  }
  for (Receiver& receiver : receivers_) {
    while (const auto packet =
               receiver.sequencer.pop_packet(has_ended_ ? RtpSequencer::TimePoint::max() : now)) {
      receiver.track.push_packet(*packet);
    }
    if (has_ended_) {
      receiver.track.flush_frame();
    }
  }
}

// See RFC 3550, 6.4.1. A report is first in its compound packet.
void RtpDemuxer::read_sender_report(std::string_view bytes, Receiver& receiver) {
  if (bytes.size() < kSenderReportBytes || consume_big_endian(bytes, 2) % 0x100 != kRtcpSenderReportType) {
    return;
  }
  consume_bytes(bytes, 6);  // The length and the source.
  const std::chrono::seconds seconds(consume_big_endian(bytes, 4));
  const std::chrono::microseconds fraction(consume_big_endian(bytes, 4) * 1'000'000 >> 32U);
  if (const auto time = receiver.track.find_time(static_cast<std::uint32_t>(consume_big_endian(bytes, 4)))) {
    receiver.clock_offset = seconds + fraction - *time;
  }
}

bool RtpDemuxer::pop_video_frame(AVPacket& packet) {
  for (Receiver& receiver : receivers_) {
    while (receiver.track.pop_frame(packet)) {
      AVStream& stream = receiver.track.get_stream(packet.stream_index);
      if (video_stream_ == nullptr && is_video(stream)) {
        video_stream_ = &stream;
      } else if (audio_stream_ == nullptr && stream.codecpar->codec_type == AVMEDIA_TYPE_AUDIO) {
        audio_stream_ = &stream;
      }
      if (&stream == video_stream_) {
        return true;
      }
      if (&stream == audio_stream_ && on_audio_packet) {
        // Only the sound follows the reports, so that a step of the sender's clock moves no picture.
        if (const auto video_offset = receivers_.front().clock_offset;
            video_offset && receiver.clock_offset && &receiver != &receivers_.front()) {
          packet.pts += av_rescale_q((*receiver.clock_offset - *video_offset).count(), kMicrosecondTimeBase,
                                     stream.time_base);
        }
        on_audio_packet(stream, packet);
      }
    }
  }
  return false;
}

}  // namespace privacy_relay
