#include "media/codec/decoder.h"

#include <cstring>
#include <exception>
#include <filesystem>

#include "content/picture/input_timeline.h"
#include "content/picture/mask.h"
#include "media/codec/container_demuxer.h"
#include "media/codec/frame_converter.h"
#include "media/codec/libav_log.h"
#include "media/codec/photograph.h"
#include "media/codec/rtp_demuxer.h"
#include "media/codec/video_decoder.h"

namespace privacy_relay {
namespace {

using PictureHandler = std::function<void(const Buffer&)>;
using Time = InputTimeline::Time;

Time get_frame_duration(double frames_per_second) {
  return Time(std::lround(1e6 / frames_per_second));
}

bool is_datagram_url(const std::string& url) {
  return url.starts_with("udp") || url.starts_with("srt") || url.starts_with("rist");
}

std::optional<Time> to_input_time(std::int64_t timestamp, const AVStream& stream) {
  if (timestamp == AV_NOPTS_VALUE) {
    return std::nullopt;
  }
  // The limits keep the sum of a few times from overflowing.
  return Time(std::clamp(av_rescale_q(timestamp, stream.time_base, kMicrosecondTimeBase), INT64_MIN / 4,
                         INT64_MAX / 4));
}

Buffer obscure_picture(const Buffer& picture) {
  Buffer obscured = apply_mask(picture.view(), {});
  write_picture_header(obscured.mutable_view(), parse_picture_header(picture.view()).value());
  return obscured;
}

// Turns the packets of one input into pictures.
class PictureDecoder {
 public:
  // `rate` is the one to declare.
  PictureDecoder(const DecoderOptions& options, const Demuxer& demuxer, const AVPacket& first_packet,
                 double rate, const PictureHandler& on_picture)
      : options_(options),
        demuxer_(demuxer),
        on_picture_(on_picture),
        duration_(get_frame_duration(rate)),
        timeline_(duration_, get_frame_duration(options.max_frames_per_second)),
        decoder_(demuxer.get_stream(), first_packet, demuxer.is_recording(), options.has_capture_times),
        converter_(options.max_height) {}

  // An empty packet flushes the decoder.
  void decode_packet(AVPacket& packet) {
    decoder_.decode_packet(packet, [this](const DecodedFrame& frame) { emit_frame(frame); });
  }

  void emit_audio_packet(const AVStream& stream, const AVPacket& packet) {
    if (const std::optional<Time> time = to_input_time(packet.pts, stream); time_offset_) {
      options_.on_audio_packet(stream, packet, time ? std::optional(*time + *time_offset_) : std::nullopt);
    }
  }

  [[nodiscard]] bool has_decoded_frame() const { return pacing_.has_value(); }

 private:
  void emit_frame(const DecodedFrame& decoded) {
    if (!pacing_) {
      pacing_ = select_pacing();
      if (options_.on_start) {
        options_.on_start(*pacing_);
      }
    }
    const std::optional<Time> input_time = get_input_time(decoded.frame);
    const std::optional<Time> timestamp = timeline_.map_timestamp(input_time);
    if (!timestamp) {
      return;
    }
    time_offset_ = input_time ? std::optional(*timestamp - *input_time) : time_offset_;
    if (std::exchange(was_intact_, decoded.is_intact) && !decoded.is_intact) {
      write_log_line(
          fmt::format("the input is damaged at {:.2f} s, and is obscured until an intact key frame",
                      to_seconds(*timestamp)));
    }
    const bool may_hide_loss = can_hide_loss();
    if (may_hide_loss && !options_.is_creator_only && !std::exchange(has_logged_hidden_loss_, true)) {
      write_log_line(
          "this input can lose video without a trace, so its policy is creator_only; `strangers` needs RTSP, "
          "RTP, "
          "SRT, or a file such as MP4 or Matroska");
    }
    const bool is_loss_possible = decoded.may_follow_hidden_loss && decoded.is_intact && !is_intra_only();
    if (!std::exchange(was_loss_possible_, is_loss_possible) && is_loss_possible && !may_hide_loss &&
        !options_.is_creator_only) {
      write_log_line(
          fmt::format("the input has a timestamp gap or zero padding at {:.2f} s that could hide a loss, so "
                      "its policy is creator_only until the next key frame",
                      to_seconds(*timestamp)));
    }
    decoded.frame.sample_aspect_ratio =
        av_guess_sample_aspect_ratio(nullptr, &demuxer_.get_stream(), &decoded.frame);
    const Buffer picture = converter_.convert_frame(
        decoded.frame, decoded.matrix,
        {.timestamp = *timestamp,
         .duration = duration_,
         .is_creator_only = options_.is_creator_only || may_hide_loss || is_loss_possible});
    on_picture_(decoded.is_intact ? picture : obscure_picture(picture));
  }

  // A lost frame of an intra-only codec damages no other, and only datagrams can lose a part of one.
  [[nodiscard]] bool can_hide_loss() const {
    return !demuxer_.reports_every_loss() && (!is_intra_only() || is_datagram_url(options_.url));
  }

  [[nodiscard]] bool is_intra_only() const {
    const AVCodecID codec = demuxer_.get_stream().codecpar->codec_id;
    return (avcodec_descriptor_get(codec)->props & AV_CODEC_PROP_INTRA_ONLY) != 0;
  }

  [[nodiscard]] InputPacing select_pacing() const {
    if (is_datagram_url(options_.url) || options_.url.starts_with("rtmp") || is_rtp_url(options_.url)) {
      return InputPacing::kArrival;
    }
    if (!is_network_url(options_.url) || demuxer_.is_recording()) {
      return InputPacing::kRecording;
    }
    return demuxer_.has_timestamps() || decoder_.find_declared_rate() ? InputPacing::kScheduled
                                                                      : InputPacing::kArrival;
  }

  // Without timestamps, a frame has the time of its arrival, or follows the bitstream's rate, or else --fps.
  [[nodiscard]] std::optional<Time> get_input_time(const AVFrame& frame) {
    if (demuxer_.has_timestamps()) {
      return to_input_time(frame.best_effort_timestamp, demuxer_.get_stream());
    }
    if (pacing_ == InputPacing::kArrival) {
      return std::chrono::duration_cast<Time>(std::chrono::steady_clock::now().time_since_epoch());
    }
    untimed_seconds_ += 1 / decoder_.find_declared_rate().value_or(options_.max_frames_per_second);
    return Time(std::llround(untimed_seconds_ * 1e6));
  }

  const DecoderOptions& options_;
  const Demuxer& demuxer_;
  const PictureHandler& on_picture_;
  Time duration_;
  InputTimeline timeline_;
  VideoDecoder decoder_;
  FrameConverter converter_;
  std::optional<InputPacing> pacing_;  // From the first frame on.
  std::optional<Time> time_offset_;    // From the input's times to those of the pictures.
  double untimed_seconds_ = 0;
  bool was_intact_ = true;
  bool was_loss_possible_ = false;
  bool has_logged_hidden_loss_ = false;
};

// Returns the frame rate to declare. Only a regular file is analyzed: reading ahead would delay a live input,
// whose rate varies anyway. A second demuxer does it, so that `demuxer` reports each loss with its packet.
double analyze_input(const DecoderOptions& options, ContainerDemuxer& demuxer) {
  if (!is_file(options.url) || !std::filesystem::is_regular_file(options.url.substr(std::strlen("file:"))) ||
      !demuxer.has_timestamps()) {
    return options.max_frames_per_second;
  }
  ContainerDemuxer analyzer(options.url, {});
  analyzer.read_header();
  const auto [stream_index, rate] = analyzer.analyze_streams();
  demuxer.select_stream(stream_index);
  return rate >= 1 ? std::min(rate, options.max_frames_per_second) : options.max_frames_per_second;
}

void decode_packets(const DecoderOptions& options, Demuxer& demuxer, double rate,
                    const PictureHandler& on_picture) {
  const LibavPacket packet(av_packet_alloc());
  check_status(demuxer.read_packet(*packet) ? 0 : AVERROR_STREAM_NOT_FOUND, "find video in the input");
  PictureDecoder decoder(options, demuxer, *packet, rate, on_picture);
  if (options.on_audio_packet) {
    demuxer.on_audio_packet = std::bind_front(&PictureDecoder::emit_audio_packet, &decoder);
  }
  std::exception_ptr failure;
  for (bool has_packet = true; has_packet;) {
    // An empty packet, which repeats the previous frame, would flush the decoder.
    if (packet->size > 0) {
      decoder.decode_packet(*packet);
    }
    try {
      has_packet = demuxer.read_packet(*packet);
    } catch (const std::runtime_error&) {
      failure = std::current_exception();  // The pictures that the decoder holds are still written.
      has_packet = false;
    }
  }
  av_packet_unref(packet.get());
  decoder.decode_packet(*packet);
  if (failure) {
    std::rethrow_exception(failure);
  }
  check_status(decoder.has_decoded_frame() ? 0 : AVERROR_INVALIDDATA,
               "decode any picture; the input must be intact video or a photograph, and not a playlist");
}

}  // namespace

void decode_video(const DecoderOptions& options, Demuxer& demuxer, const PictureHandler& on_picture) {
  decode_packets(options, demuxer, options.max_frames_per_second, on_picture);
}

void decode_video(const DecoderOptions& options, const PictureHandler& on_picture) {
  if (is_rtp_url(options.url)) {
    RtpDemuxer demuxer(options.url, options.on_audio_packet != nullptr);
    decode_video(options, demuxer, on_picture);
    return;
  }
  ContainerDemuxer demuxer(options.url, options.ca_path);
  if (!is_network_url(options.url) && is_heif(demuxer.get_byte_stream())) {
    const Buffer picture = FrameConverter(options.max_height)
                               .convert_frame(*decode_heif(demuxer.get_byte_stream()), kIdentityMatrix,
                                              {.duration = get_frame_duration(options.max_frames_per_second),
                                               .is_creator_only = options.is_creator_only});
    if (options.on_start) {
      options.on_start(InputPacing::kRecording);
    }
    on_picture(picture);
    return;
  }
  demuxer.read_header();
  decode_packets(options, demuxer, analyze_input(options, demuxer), on_picture);
}

}  // namespace privacy_relay
