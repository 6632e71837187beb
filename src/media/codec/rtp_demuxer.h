#pragma once

#include "media/codec/demuxer.h"
#include "media/codec/rtp_source.h"
#include "media/codec/rtp_track.h"

namespace privacy_relay {

[[nodiscard]] inline bool is_rtp_url(const std::string& url) {
  return url.starts_with("rtsp:") || url.starts_with("rtp:");
}

// Reads an rtsp:// or rtp:// URL. libav's own demuxers do not report a gap in the sequence numbers.
class RtpDemuxer final : public Demuxer {
 public:
  RtpDemuxer(const std::string& url, bool needs_audio);

  [[nodiscard]] bool read_packet(AVPacket& packet) override;
  [[nodiscard]] AVStream& get_stream() const override { return *video_stream_; }
  [[nodiscard]] bool reports_every_loss() const override { return true; }
  [[nodiscard]] bool has_timestamps() const override { return true; }
  [[nodiscard]] bool is_recording() const override { return false; }

 private:
  struct Receiver {
    explicit Receiver(const std::string& description) : track(description) {}

    RtpSequencer sequencer;
    RtpTrack track;
    // From the track's times to the sender's wall clock, by its latest sender report.
    std::optional<std::chrono::microseconds> clock_offset;
  };

  void receive_datagram();
  static void read_sender_report(std::string_view bytes, Receiver& receiver);
  // Returns false if no frame of the video is complete.
  [[nodiscard]] bool pop_video_frame(AVPacket& packet);

  std::unique_ptr<RtpSource> source_;
  std::deque<Receiver> receivers_;
  RtpSequencer::TimePoint start_time_ = std::chrono::steady_clock::now();
  AVStream* video_stream_ = nullptr;
  const AVStream* audio_stream_ = nullptr;
  bool has_ended_ = false;
};

}  // namespace privacy_relay
