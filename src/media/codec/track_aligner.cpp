#include "media/codec/track_aligner.h"

#include <algorithm>

#include "media/codec/container_demuxer.h"
#include "media/codec/libav_log.h"
#include "media/codec/nal_units.h"

namespace privacy_relay {
namespace {

// Between the arrivals of one frame in the two inputs.
constexpr std::chrono::milliseconds kMaxArrivalDifference{900};
// Several seconds of either track.
constexpr std::size_t kMaxFrameCount = 1024;
constexpr std::size_t kAdtsHeaderBytes = 7;

// Returns the bytes of a frame that no container changes.
std::string_view get_coded_bytes(const AVCodecParameters& codec, const AVPacket& packet) {
  const ByteView bytes(packet.data, packet.size);
  const std::size_t prefix_bytes =
      get_length_prefix_bytes(codec.codec_id, ByteView(codec.extradata, codec.extradata_size));
  for (const NalUnit& unit : split_nal_units(codec.codec_id, bytes, prefix_bytes)) {
    if (unit.is_slice) {
      return unit.body.substr(0, unit.body.find_last_not_of('\0') + 1);
    }
  }
  const bool has_adts_header = codec.codec_id == AV_CODEC_ID_AAC && bytes.size() > kAdtsHeaderBytes &&
                               bytes[0] == 0xff && bytes[1] >= 0xf0;
  return to_string_view(bytes.subspan(has_adts_header ? kAdtsHeaderBytes : 0));
}

}  // namespace

TrackAligner::TrackAligner(const std::string& clock_url)
    : thread_([this, clock_url](const std::stop_token& stop_token) {
        read_clock_input(clock_url, stop_token);
      }) {}

void TrackAligner::read_clock_input(const std::string& url, const std::stop_token& stop_token) try {
  ContainerDemuxer demuxer(url, {}, stop_token);
  demuxer.read_header();
  demuxer.on_audio_packet = [this](const AVStream& stream, const AVPacket& packet) {
    record_frame(stream, packet, &Track::clock_frames);
  };
  const LibavPacket packet(av_packet_alloc());
  while (!stop_token.stop_requested() && demuxer.read_packet(*packet)) {
    record_frame(demuxer.get_stream(), *packet, &Track::clock_frames);
  }
} catch (const std::runtime_error& error) {
  if (!stop_token.stop_requested()) {
    write_log_line(fmt::format("the sound keeps the media server's estimated timing: {}", error.what()));
  }
}

void TrackAligner::record_frame(const AVStream& stream, const AVPacket& packet,
                                std::deque<Fingerprint> Track::*frames) {
  if (packet.pts == AV_NOPTS_VALUE) {
    return;
  }
  const Fingerprint frame{
      std::hash<std::string_view>()(get_coded_bytes(*stream.codecpar, packet)),
      std::chrono::microseconds(av_rescale_q(packet.pts, stream.time_base, kMicrosecondTimeBase)),
      Clock::now()};
  const std::scoped_lock lock(mutex_);
  std::deque<Fingerprint>& history = tracks_[is_video(stream) ? 1 : 0].*frames;
  history.push_back(frame);
  if (history.size() > kMaxFrameCount) {
    history.pop_front();
  }
}

void TrackAligner::add_packet(const AVStream& stream, const AVPacket& packet) {
  if (thread_.get_stop_token().stop_requested()) {
    return;
  }
  record_frame(stream, packet, &Track::input_frames);
  const std::scoped_lock lock(mutex_);
  std::ranges::for_each(tracks_, match_frames);
  if (const auto& [audio, video] = tracks_; audio.offset && video.offset) {
    audio_correction_ = *audio.offset - *video.offset;
    thread_.request_stop();
  }
}

// Silence and still pictures repeat their frames, so a frame counts only if no other could be its copy.
void TrackAligner::match_frames(Track& track) {
  for (; !track.offset && !track.clock_frames.empty(); track.clock_frames.pop_front()) {
    const Fingerprint& frame = track.clock_frames.front();
    if (track.input_frames.empty() ||
        track.input_frames.back().arrival_time < frame.arrival_time + kMaxArrivalDifference) {
      return;
    }
    const auto is_copy = [&frame](const Fingerprint& other) {
      return other.hash == frame.hash &&
             std::chrono::abs(other.arrival_time - frame.arrival_time) <= kMaxArrivalDifference;
    };
    if (std::ranges::count_if(track.input_frames, is_copy) == 1) {
      track.offset = frame.timestamp - std::ranges::find_if(track.input_frames, is_copy)->timestamp;
    }
  }
}

}  // namespace privacy_relay
