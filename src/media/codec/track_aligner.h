#pragma once

#include <array>
#include <chrono>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>

#include "media/codec/libav.h"

namespace privacy_relay {

// Finds the true offset between the audio and the video of an RTSP input. A media server gives each RTP track
// a random origin and relates the two by their arrival, but keeps the sender's timestamps in a container. So
// this class reads the same stream in a container until it has found one frame of each track in both inputs.
// See journal/input-time-and-length.md.
class TrackAligner {
 public:
  // Reads `clock_url` on a thread of its own. A failure is logged, and leaves the correction at 0.
  explicit TrackAligner(const std::string& clock_url);

  // Call it for each packet of the RTSP input.
  void add_packet(const AVStream& stream, const AVPacket& packet);
  // To be added to the audio's timestamps. It changes once.
  [[nodiscard]] std::chrono::microseconds get_audio_correction() const { return audio_correction_; }

 private:
  using Clock = std::chrono::steady_clock;

  struct Fingerprint {
    std::size_t hash = 0;
    std::chrono::microseconds timestamp;
    Clock::time_point arrival_time;
  };

  struct Track {
    std::deque<Fingerprint> input_frames;
    std::deque<Fingerprint> clock_frames;
    std::optional<std::chrono::microseconds> offset;  // From the input's timestamps to the sender's.
  };

  void read_clock_input(const std::string& url, const std::stop_token& stop_token);
  void record_frame(const AVStream& stream, const AVPacket& packet, std::deque<Fingerprint> Track::*frames);
  static void match_frames(Track& track);

  std::mutex mutex_;
  std::array<Track, 2> tracks_;  // Audio and video.
  std::chrono::microseconds audio_correction_{};
  std::jthread thread_;
};

}  // namespace privacy_relay
