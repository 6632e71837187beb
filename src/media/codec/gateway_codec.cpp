#include "media/codec/gateway_codec.h"

#include <thread>

extern "C" {
#include <libswresample/swresample.h>
}

#include "content/frame/picture.h"
#include "foundation/base/system_clock.h"
#include "media/codec/container_demuxer.h"
#include "media/codec/flv_demuxer.h"
#include "media/codec/libav_log.h"
#include "media/codec/rtp_demuxer.h"
#include "media/codec/track_interleaver.h"
#include "media/sandbox/sandbox.h"
#include "media/video/codec_record.h"

namespace privacy_relay {
namespace {

void write_record(const CodecRecordHeader& header, ByteView bytes) {
  if (!write_codec_record(STDOUT_FILENO, header, bytes)) {
    throw std::system_error(errno, std::generic_category(), "cannot write to the gateway");
  }
}

// Converts the packets of one audio stream to the samples of codec_record.h.
class SoundDecoder {
 public:
  explicit SoundDecoder(TrackInterleaver& output) : output_(output) {}

  // A packet that cannot be decoded becomes silence, and only the first is logged.
  void decode_packet(const AVStream& stream, const AVPacket& packet,
                     std::optional<std::chrono::microseconds> packet_time) {
    next_timestamp_ = packet_time ? packet_time : next_timestamp_;
    if (!next_timestamp_) {
      return;
    }
    std::chrono::microseconds& timestamp = *next_timestamp_;
    try {
      if (!decoder_) {
        open_decoder(stream);
      }
      check_status(avcodec_send_packet(decoder_.get(), &packet), "decode the input's sound");
      while (avcodec_receive_frame(decoder_.get(), frame_.get()) >= 0) {
        const std::chrono::microseconds duration(
            av_rescale(frame_->nb_samples, 1'000'000, frame_->sample_rate));
        output_.add_sound(timestamp, duration, [timestamp, samples = resample_frame()] {
          write_record({.kind = CodecRecordKind::kSound, .timestamp = timestamp}, samples.view());
        });
        timestamp += duration;
      }
    } catch (const std::runtime_error& error) {
      if (!std::exchange(has_failed_, true)) {
        write_log_line(error.what());
      }
    }
  }

 private:
  void open_decoder(const AVStream& stream) {
    const AVCodec* codec = avcodec_find_decoder(stream.codecpar->codec_id);
    check_status(codec == nullptr ? AVERROR_DECODER_NOT_FOUND : 0, "decode the input's sound");
    CodecContext decoder(avcodec_alloc_context3(codec));
    check_status(avcodec_parameters_to_context(decoder.get(), stream.codecpar),
                 "configure the sound's decoder");
    check_status(avcodec_open2(decoder.get(), codec, nullptr), "open the sound's decoder");
    decoder_ = std::move(decoder);
  }

  Buffer resample_frame() {
    const LibavFrame output(av_frame_alloc());
    av_channel_layout_default(&output->ch_layout, kSoundChannelCount);
    output->sample_rate = kSoundSampleRate;
    output->format = AV_SAMPLE_FMT_S16;
    const int status = swr_convert_frame(resampler_.get(), output.get(), frame_.get());
    if (status < 0) {
      swr_close(resampler_.get());  // The next frame configures it again, as after a change of the rate.
    }
    check_status(status, "resample the input's sound");
    return Buffer::copy_from(
        {output->data[0], sizeof(std::int16_t) * kSoundChannelCount * output->nb_samples});
  }

  TrackInterleaver& output_;
  std::optional<std::chrono::microseconds> next_timestamp_;
  CodecContext decoder_;
  LibavFrame frame_{av_frame_alloc()};
  std::unique_ptr<SwrContext, LibavDeleter<swr_free>> resampler_{swr_alloc()};
  bool has_failed_ = false;
};

// Blocks a phone that sends faster than real time, whose codecs would take the cores of other streams.
class InputThrottle {
 public:
  void wait_for_picture(Duration timestamp) {
    const Duration now = read_clock(CLOCK_BOOTTIME);
    const Duration step = std::min(timestamp - std::exchange(previous_timestamp_, timestamp), kMaxStep);
    due_time_ = std::max(due_time_, now - kMaxCredit) + step * 100 / kMaxSpeedPercent;
    std::this_thread::sleep_for(due_time_ - now);
  }

 private:
  // For the backlog with which a sender connects, and for that of a stall.
  static constexpr Duration kMaxCredit = 15s;
  // A jump of the timestamps must not delay a live input.
  static constexpr Duration kMaxStep = 1s;
  // A phone's clock may be fast.
  static constexpr int kMaxSpeedPercent = 101;

  Duration previous_timestamp_{};
  Duration due_time_ = Duration::min();
};

// Enters the sandbox before it reads any of the phone's media.
std::unique_ptr<Demuxer> open_input(const std::string& url, bool has_sound) {
  if (is_rtp_url(url)) {
    auto demuxer = std::make_unique<RtpDemuxer>(url, has_sound);
    enter_sandbox(SandboxProfile::kCodec);
    return demuxer;
  }
  enter_sandbox(SandboxProfile::kCodec);
  if (url == kRtmpRecordInput) {
    install_log_handler("pipe:0");
    return std::make_unique<FlvDemuxer>(STDIN_FILENO);
  }
  auto demuxer = std::make_unique<ContainerDemuxer>(url, "");
  demuxer->read_header();
  return demuxer;
}

}  // namespace

void decode_to_records(DecoderOptions options, bool has_sound) {
  options.has_capture_times = true;
  InputThrottle throttle;
  TrackInterleaver output;
  SoundDecoder sound(output);
  if (has_sound) {
    options.on_audio_packet = std::bind_front(&SoundDecoder::decode_packet, &sound);
  }
  decode_video(options, *open_input(options.url, has_sound), [&](const Buffer& picture) {
    const auto timestamp = parse_picture_header(picture.view()).value().timestamp;
    throttle.wait_for_picture(timestamp);
    output.add_picture(timestamp, [picture] { write_record({}, picture.view()); });
  });
  output.finish();
}

}  // namespace privacy_relay
