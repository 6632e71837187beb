#pragma once

#include <functional>

#include "media/codec/endpoint.h"
#include "media/codec/stream_type_monitor.h"

namespace privacy_relay {

// Reads the packets of an input's video stream. All methods throw std::runtime_error if the input fails.
class Demuxer {
 public:
  // `ca_path` is that of Endpoint.
  Demuxer(const std::string& url, const std::string& ca_path);

  // The input's bytes, or null for RTSP and RTP. Use them only in place of read_header().
  [[nodiscard]] AVIOContext* get_byte_stream() const { return input_->pb; }
  void read_header();
  // Consumes the input. Returns the index of its main video stream and its highest frame rate.
  [[nodiscard]] std::pair<int, double> analyze_streams();
  // The default is the stream of the first video packet.
  void select_stream(int index) { stream_index_ = index; }

  // MPEG-TS has no length for a frame, and counts its packets modulo 16. Requires read_header().
  [[nodiscard]] bool is_transport_stream() const {
    return std::string_view(input_->iformat->name) == "mpegts";
  }
  // False for RTP and Matroska, for which libav guesses them. Requires read_header().
  [[nodiscard]] bool has_decoding_times() const {
    const std::string_view name = input_->iformat->name;
    return name != "rtsp" && name != "rtp" && !name.starts_with("matroska");
  }

  // read_packet() passes it the packets of the first audio stream.
  std::function<void(const AVStream&, const AVPacket&)> on_audio_packet;

  // Returns false at the end of the input.
  [[nodiscard]] bool read_packet(AVPacket& packet);
  // Requires that a packet has been read.
  [[nodiscard]] AVStream& get_stream() const { return *input_->streams[stream_index_]; }

 private:
  [[nodiscard]] double measure_peak_rate(const AVStream& stream);
  // True if the container declares more data than the input had. Requires that the input has ended.
  [[nodiscard]] bool is_truncated() const;
  // Throws if `stream`, which has delivered a packet, has replaced the input's video.
  void require_same_video(const AVStream& stream);
  void require_same_codec() const;

  std::string url_;
  Endpoint endpoint_;
  std::optional<StreamTypeMonitor> stream_types_;  // Of a byte stream that may be MPEG-TS.
  std::unique_ptr<AVFormatContext, LibavDeleter<avformat_close_input>> input_{avformat_alloc_context()};
  int stream_index_ = -1;
  int audio_stream_index_ = -1;
  bool is_last_packet_incomplete_ = false;
  // In MPEG-TS, the selected stream once it has had a packet, and before that the first video stream.
  int program_video_index_ = -1;
};

}  // namespace privacy_relay
