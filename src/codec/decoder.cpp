#include "codec/decoder.h"

#include "codec/frame_converter.h"
#include "picture/input_timeline.h"

namespace privacy_relay {
namespace {

using InputContext = std::unique_ptr<AVFormatContext, LibavDeleter<avformat_close_input>>;

// A larger frame is refused before its memory is allocated. This admits a phone's 108-megapixel photograph.
constexpr std::int64_t kMaxInputPixelCount = std::int64_t{1} << 27U;

InputContext open_input(const std::string& url) {
  // Frames that arrive during the analysis are delayed by it. The default is 5 s.
  LibavOptions options = {{"rw_timeout", kNetworkTimeoutMicroseconds},
                          {"analyzeduration", is_file(url) ? "0" : "500000"}};
  AVFormatContext* context = nullptr;
  check_status(avformat_open_input(&context, url.c_str(), nullptr, options.get()), "open the input");
  InputContext input(context);
  check_status(avformat_find_stream_info(context, nullptr), "analyze the input");
  return input;
}

CodecContext open_decoder(const AVCodec* codec, const AVStream& stream) {
  CodecContext decoder(avcodec_alloc_context3(codec));
  check_status(avcodec_parameters_to_context(decoder.get(), stream.codecpar), "configure the decoder");
  decoder->pkt_timebase = stream.time_base;
  decoder->max_pixels = kMaxInputPixelCount;
  check_status(avcodec_open2(decoder.get(), codec, nullptr), "open the decoder");
  return decoder;
}

std::optional<InputTimeline::Time> get_input_time(const AVFrame& frame, const AVStream& stream) {
  if (frame.best_effort_timestamp == AV_NOPTS_VALUE) {
    return std::nullopt;
  }
  // The limits keep the difference of two times from overflowing.
  return InputTimeline::Time(
      std::clamp(av_rescale_q(frame.best_effort_timestamp, stream.time_base, kMicrosecondTimeBase),
                 INT64_MIN / 4, INT64_MAX / 4));
}

}  // namespace

void decode_video(const DecoderOptions& options, const std::function<void(const Buffer&)>& on_picture) {
  const InputContext input = open_input(options.url);
  const AVCodec* codec = nullptr;
  AVStream& stream = *input->streams[check_status(
      av_find_best_stream(input.get(), AVMEDIA_TYPE_VIDEO, -1, -1, &codec, 0), "find video in the input")];
  const CodecContext decoder = open_decoder(codec, stream);

  // A phone's rate varies with the light, so the start of a live input does not predict it.
  const double input_rate =
      is_file(options.url) ? av_q2d(av_guess_frame_rate(input.get(), &stream, nullptr)) : 0;
  const double rate =
      input_rate >= 1 ? std::min(input_rate, options.max_frames_per_second) : options.max_frames_per_second;
  const InputTimeline::Time duration(std::lround(1e6 / rate));
  InputTimeline timeline(duration);
  FrameConverter converter(stream, options.max_height);
  const LibavPacket packet(av_packet_alloc());
  const LibavFrame frame(av_frame_alloc());
  int status = 0;
  while (status >= 0) {
    av_packet_unref(packet.get());
    status = av_read_frame(input.get(), packet.get());
    if (status >= 0 && packet->stream_index != stream.index) {
      continue;
    }
    // libav logs a damaged packet, and decoding continues with the next one. Null flushes the decoder.
    avcodec_send_packet(decoder.get(), status >= 0 ? packet.get() : nullptr);
    while (avcodec_receive_frame(decoder.get(), frame.get()) >= 0) {
      if (const auto timestamp = timeline.map_timestamp(get_input_time(*frame, stream))) {
        on_picture(converter.convert_frame(*frame, {.timestamp = *timestamp, .duration = duration}));
      }
    }
  }
  // RTMP and SRT report the sender's disconnection as EIO, and have no other way to end.
  if (status != AVERROR_EOF && (status != AVERROR(EIO) || is_file(options.url))) {
    check_status(status, "read the input");
  }
}

}  // namespace privacy_relay
