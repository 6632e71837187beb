#pragma once

#include "media/codec/container_length.h"
#include "media/codec/demuxer.h"
#include "media/codec/endpoint.h"
#include "media/codec/read_observer.h"
#include "media/codec/transport_stream_monitor.h"

namespace privacy_relay {

// Reads a byte stream: any input but RTSP and RTP.
class ContainerDemuxer final : public Demuxer {
 public:
  // The arguments are those of Endpoint.
  ContainerDemuxer(const std::string& url, const std::string& ca_path);

  // Use it only in place of read_header().
  [[nodiscard]] AVIOContext& get_byte_stream() const { return bytes_; }
  // The following methods require it.
  void read_header();
  // Consumes the input. Returns the index of its main video stream and its highest frame rate.
  [[nodiscard]] std::pair<int, double> analyze_streams();
  // The default is the stream of the first video packet.
  void select_stream(int index) { stream_index_ = index; }

  [[nodiscard]] bool read_packet(AVPacket& packet) override;
  [[nodiscard]] AVStream& get_stream() const override { return *input_->streams[stream_index_]; }
  [[nodiscard]] bool reports_every_loss() const override;
  [[nodiscard]] bool has_timestamps() const override;
  [[nodiscard]] bool is_recording() const override;

 private:
  [[nodiscard]] std::string_view get_format_name() const { return input_->iformat->name; }
  [[nodiscard]] bool is_image_sequence() const;
  void observe_bytes(std::int64_t position, ByteView bytes);
  [[nodiscard]] double measure_peak_rate(const AVStream& stream);
  [[nodiscard]] bool can_check_length() const;
  // Consumes the rest of the input. True if the container declares more data than the input has.
  [[nodiscard]] bool is_truncated();
  // Throws if the input, which has ended, is truncated, and logs if that is unknown.
  void check_completeness();
  [[nodiscard]] bool has_transport_stream_loss(const AVPacket& packet);
  // Throws if `stream`, which has delivered a packet, has replaced the input's video.
  void require_same_video(const AVStream& stream);
  void require_same_codec() const;

  std::string url_;
  Endpoint endpoint_;
  AVIOContext& bytes_;
  bool has_known_size_;
  ContainerLength length_;
  // Reset if the header shows another format.
  std::optional<TransportStreamMonitor> transport_stream_{std::in_place};
  ReadObserver observer_;
  FormatContext input_{avformat_alloc_context()};
  int stream_index_ = -1;
  int audio_stream_index_ = -1;
  bool is_last_packet_incomplete_ = false;
  std::int64_t packet_end_position_ = 0;

  // The rest is for MPEG-TS.
  std::int64_t transport_packet_bytes_ = 0;
  std::optional<std::int64_t> reported_loss_position_;
  bool was_packet_corrupt_ = false;
  // The selected stream once it has had a packet, and before that the first video stream.
  int program_video_index_ = -1;
};

}  // namespace privacy_relay
