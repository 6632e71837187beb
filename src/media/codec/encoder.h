#pragma once

#include <string>

#include "content/frame/picture.h"
#include "media/codec/endpoint.h"
#include "media/codec/sound_buffer.h"

namespace privacy_relay {

enum class AudioTracks : std::uint8_t {
  kNone,
  kAacForRtmp,  // Platforms require one.
  kAacAndOpus,
};

// Writes H.264 of one size, in the container that the URL's protocol or extension implies. A picture of
// another size is scaled to fit, with black bars. Audio tracks are silent except for add_sound().
// All methods throw std::runtime_error if the output fails.
class Encoder {
 public:
  // `header` supplies the size and the nominal frame duration. `ca_path` is that of Endpoint.
  Encoder(const std::string& url, const PictureHeader& header, const std::string& ca_path = {},
          AudioTracks audio_tracks = AudioTracks::kAacForRtmp);

  // `picture` must be valid, and `timestamp` at least 1 ms after the previous one.
  void encode_picture(ByteView picture, std::chrono::microseconds timestamp);
  // The next picture writes the sound.
  void add_sound(std::chrono::microseconds timestamp, std::span<const std::int16_t> samples);
  // Writes silence up to `timestamp`, in the track of `codec` or else in all. Sound for that time is
  // discarded.
  void encode_silence(std::chrono::microseconds timestamp, std::optional<AVCodecID> codec = std::nullopt);
  void finish();

 private:
  struct Track {
    CodecContext encoder;
    LibavFrame frame{av_frame_alloc()};
    AVStream* stream = nullptr;
  };

  struct AudioTrack : Track {
    SoundBuffer sound{0};
  };

  void add_video_track(const PictureHeader& header, bool is_bit_rate_limited);
  void add_audio_track(AVCodecID codec, std::chrono::microseconds start_time);
  // Opens the configured encoder of `track`, allocates its configured frame, and adds its stream.
  void open_track(Track& track, LibavOptions options);
  void encode_sound(AudioTrack& track);
  // Null flushes the encoder.
  void encode_frame(const Track& track, const AVFrame* frame);
  void write_packets();

  Endpoint endpoint_;
  std::unique_ptr<AVFormatContext, void (*)(AVFormatContext*)> output_{nullptr, avformat_free_context};
  Track video_;
  std::vector<AudioTrack> audio_tracks_;
  std::chrono::microseconds next_key_frame_time_{};
  LibavPacket packet_{av_packet_alloc()};
  std::vector<LibavPacket> encoded_packets_;
};

}  // namespace privacy_relay
