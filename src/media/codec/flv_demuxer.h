#pragma once

#include <optional>

#include "media/codec/demuxer.h"

namespace privacy_relay {

// Reads a phone's RTMP messages, as records of codec_record.h whose bodies are those of FLV tags. libav reads
// H.265 in FLV only from FFmpeg 6.1 on. See the FLV specification 10.1, E.4, and Enhanced RTMP.
class FlvDemuxer final : public Demuxer {
 public:
  explicit FlvDemuxer(int descriptor) : descriptor_(descriptor) {}

  [[nodiscard]] bool read_packet(AVPacket& packet) override;
  [[nodiscard]] AVStream& get_stream() const override { return *video_.stream; }
  // TCP loses nothing, and the ingest process blocks for a slow decoder.
  [[nodiscard]] bool reports_every_loss() const override { return true; }
  [[nodiscard]] bool has_timestamps() const override { return true; }
  [[nodiscard]] bool is_recording() const override { return false; }

 private:
  struct Tag {
    AVCodecID codec = AV_CODEC_ID_NONE;
    bool is_configuration = false;
    std::int32_t presentation_offset = 0;  // In milliseconds.
    std::string_view payload;              // Empty if the tag has no media.
  };

  struct Track {
    AVStream* stream = nullptr;  // From the first frame on.
    std::optional<std::string> new_configuration;
  };

  [[nodiscard]] static Tag parse_video_tag(std::string_view body);
  [[nodiscard]] static Tag parse_audio_tag(std::string_view body);
  void fill_packet(Track& track, const Tag& tag, std::int64_t timestamp, AVPacket& packet);

  int descriptor_;
  std::unique_ptr<AVFormatContext, void (*)(AVFormatContext*)> context_{avformat_alloc_context(),
                                                                        avformat_free_context};
  Track video_;
  Track audio_;
  bool has_logged_audio_codec_ = false;
};

}  // namespace privacy_relay
