#include "media/codec/decoder.h"

#include <cstring>
#include <deque>
#include <exception>
#include <filesystem>
#include <thread>

#include "content/picture/input_timeline.h"
#include "content/picture/mask.h"
#include "media/codec/damage_tracker.h"
#include "media/codec/demuxer.h"
#include "media/codec/frame_converter.h"
#include "media/codec/hevc_slice_checker.h"
#include "media/codec/libav_log.h"
#include "media/codec/orientation_tracker.h"
#include "media/codec/photograph.h"

namespace privacy_relay {
namespace {

using PictureHandler = std::function<void(const Buffer&)>;

// The longest run of B-frames that x264 and x265 produce.
constexpr std::size_t kMaxBFrameCount = 16;

CodecContext open_decoder(const AVStream& stream) {
  const AVCodec* codec = avcodec_find_decoder(stream.codecpar->codec_id);
  check_status(codec == nullptr ? AVERROR_DECODER_NOT_FOUND : 0, "decode the input's video");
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

// Turns the packets of one video stream into pictures.
class StreamDecoder {
 public:
  StreamDecoder(const Demuxer& demuxer, const AVPacket& first_packet, FrameConverter& converter,
                InputTimeline::Time duration, InputTimeline::Time min_duration, bool is_file_input)
      : stream_(demuxer.get_stream()),
        converter_(converter),
        duration_(duration),
        is_file_input_(is_file_input),
        has_decoding_times_(demuxer.has_decoding_times()),
        timeline_(duration, min_duration),
        decoder_(open_decoder(stream_)),
        orientation_(stream_, first_packet) {
    if (decoder_->codec_id == AV_CODEC_ID_HEVC && demuxer.is_transport_stream()) {
      slice_checker_.emplace(*decoder_);
    }
  }

  // An empty packet flushes the decoder.
  void decode_packet(AVPacket& packet, const PictureHandler& on_picture) {
    if (take_damage_report() || (packet.flags & AV_PKT_FLAG_CORRUPT) != 0) {
      damage_.record_demuxer_loss();
    }
    const bool is_key = (packet.flags & AV_PKT_FLAG_KEY) != 0;
    if (are_packet_times_ordered()) {
      check_time_step(has_decoding_times_ ? packet.dts : packet.pts, is_key);
    }
    const std::int64_t packet_index = damage_.add_packet(is_key);
    // libav would hide a key frame that an edit list trims from damage_, so a negative index marks it
    // instead.
    decoder_->reordered_opaque = packet_index * ((packet.flags & AV_PKT_FLAG_DISCARD) != 0 ? -1 : 1);
    packet.flags &= ~AV_PKT_FLAG_DISCARD;
    if (avcodec_send_packet(decoder_.get(), &packet) < 0) {
      damage_.record_damage();
    }
    check_slices(packet);
    // Corrupt bytes can read as an orientation message.
    if (!damage_.may_packet_be_corrupt()) {
      orientation_.add_packet(packet_index, packet);
    }
    while (receive_frame()) {
      const DisplayMatrix matrix = orientation_.add_frame(std::abs(frame_->reordered_opaque), *frame_);
      if (frame_->reordered_opaque < 0) {
        continue;
      }
      const bool may_hide_loss =
          !is_file_input_ && !are_packet_times_ordered() && frame_->pict_type == AV_PICTURE_TYPE_B;
      // A reference also ends the run of B-frames if the frame rate limit drops it.
      if (!may_hide_loss) {
        b_frame_count_ = 0;
      }
      if (const auto timestamp = timeline_.map_timestamp(get_input_time(*frame_, stream_))) {
        frame_->sample_aspect_ratio = av_guess_sample_aspect_ratio(nullptr, &stream_, frame_.get());
        const Buffer picture =
            converter_.convert_frame(*frame_, matrix, {.timestamp = *timestamp, .duration = duration_});
        time_offset_ = *timestamp - get_input_time(*frame_, stream_).value_or(*timestamp);
        if (std::exchange(was_intact_, damage_.is_intact()) && !damage_.is_intact()) {
          write_log_line(
              fmt::format("the input is damaged at {:.2f} s, and is obscured until an intact key frame",
                          to_seconds(*timestamp)));
        }
        held_pictures_.push_back({picture, damage_.is_intact()});
        b_frame_count_ = std::min(b_frame_count_ + (may_hide_loss ? 1 : 0), kMaxBFrameCount);
        delay_count_ = std::max(delay_count_, b_frame_count_);
        release_pictures(delay_count_, on_picture);
      }
    }
    if (packet.size == 0) {
      // B-frames precede their reference in display order, so it is lost if they are the last.
      obscure_b_frames();
      while (!held_pictures_.empty()) {
        std::this_thread::sleep_for(duration_);  // `publish` would drop a burst.
        release_pictures(held_pictures_.size() - 1, on_picture);
      }
    }
  }

  [[nodiscard]] std::optional<InputTimeline::Time> get_time_offset() const { return time_offset_; }

 private:
  struct HeldPicture {
    Buffer picture;
    bool is_intact;
  };

  // Without decoding times, a lost frame shows only after the B-frames that refer to it, so those are held.
  void obscure_b_frames() {
    std::for_each_n(held_pictures_.rbegin(), b_frame_count_,
                    [](HeldPicture& held) { held.is_intact = false; });
  }

  void release_pictures(std::size_t held_count, const PictureHandler& on_picture) {
    for (; held_pictures_.size() > held_count; held_pictures_.pop_front()) {
      const auto& [picture, is_intact] = held_pictures_.front();
      on_picture(is_intact ? picture : apply_mask(picture.view(), {}));
    }
  }

  [[nodiscard]] bool are_packet_times_ordered() const {
    return has_decoding_times_ || decoder_->has_b_frames == 0;
  }

  void check_time_step(std::int64_t time, bool is_key) {
    // An edited file has gaps without any loss.
    if (!is_file_input_ && time != AV_NOPTS_VALUE &&
        gaps_.add_packet(static_cast<double>(time) * av_q2d(stream_.time_base), is_key,
                         decoder_->has_b_frames > 0)) {
      damage_.record_damage();
      obscure_b_frames();
    }
  }

  void check_slices(const AVPacket& packet) {
    if (!slice_checker_ || packet.size == 0) {
      return;
    }
    if (damage_.may_packet_be_corrupt() || !slice_checker_->check_packet(packet)) {
      damage_.record_damage();
      slice_checker_->skip_to_key_packet();
    }
  }

  [[nodiscard]] bool receive_frame() {
    const int status = avcodec_receive_frame(decoder_.get(), frame_.get());
    if (take_damage_report() || (status < 0 && status != AVERROR(EAGAIN) && status != AVERROR_EOF) ||
        frame_->decode_error_flags != 0 || (frame_->flags & AV_FRAME_FLAG_CORRUPT) != 0) {
      damage_.record_damage();
    }
    if (status >= 0) {
      if (!are_packet_times_ordered()) {
        check_time_step(frame_->pts, frame_->key_frame != 0);
      }
      damage_.add_frame(std::abs(frame_->reordered_opaque), frame_->key_frame != 0);
    }
    return status >= 0;
  }

  AVStream& stream_;
  FrameConverter& converter_;
  InputTimeline::Time duration_;
  bool is_file_input_;
  std::optional<InputTimeline::Time> time_offset_;
  bool has_decoding_times_;
  InputTimeline timeline_;
  std::optional<HevcSliceChecker> slice_checker_;
  CodecContext decoder_;
  OrientationTracker orientation_;
  LibavFrame frame_{av_frame_alloc()};
  FrameGapDetector gaps_{to_seconds(duration_), decoder_->codec_id == AV_CODEC_ID_H264};
  DamageTracker damage_;
  std::deque<HeldPicture> held_pictures_;
  std::size_t b_frame_count_ = 0;  // At the end of held_pictures_.
  // The longest such run. Every picture is delayed by as many, because `publish` would drop a burst.
  std::size_t delay_count_ = 0;
  bool was_intact_ = true;
};

InputTimeline::Time get_frame_duration(double frames_per_second) {
  return InputTimeline::Time(std::lround(1e6 / frames_per_second));
}

// Returns the frame rate to declare. Only a regular file is analyzed: reading ahead would delay a live input,
// whose rate varies anyway. A second demuxer does it, so that `demuxer` reports each loss with its packet.
double analyze_input(const DecoderOptions& options, Demuxer& demuxer) {
  if (!is_file(options.url) || !std::filesystem::is_regular_file(options.url.substr(std::strlen("file:")))) {
    return options.max_frames_per_second;
  }
  Demuxer analyzer(options.url, {});
  analyzer.read_header();
  const auto [stream_index, rate] = analyzer.analyze_streams();
  demuxer.select_stream(stream_index);
  return rate >= 1 ? std::min(rate, options.max_frames_per_second) : options.max_frames_per_second;
}

}  // namespace

void decode_video(const DecoderOptions& options, const PictureHandler& on_picture) {
  Demuxer demuxer(options.url, options.ca_path);
  FrameConverter converter(options.max_height);
  if (!is_network_url(options.url) && is_heif(*demuxer.get_byte_stream())) {
    on_picture(converter.convert_frame(*decode_heif(*demuxer.get_byte_stream()), kIdentityMatrix,
                                       {.duration = get_frame_duration(options.max_frames_per_second)}));
    return;
  }
  demuxer.read_header();
  const double rate = analyze_input(options, demuxer);
  std::ignore = take_damage_report();  // No packet of `demuxer` has been read yet.
  const LibavPacket packet(av_packet_alloc());
  check_status(demuxer.read_packet(*packet) ? 0 : AVERROR_STREAM_NOT_FOUND, "find video in the input");
  StreamDecoder decoder(demuxer, *packet, converter, get_frame_duration(rate),
                        get_frame_duration(options.max_frames_per_second), is_file(options.url));
  demuxer.on_audio_packet = [&](const AVStream& stream, const AVPacket& audio) {
    if (const auto offset = decoder.get_time_offset();
        offset && options.on_audio_packet && audio.pts != AV_NOPTS_VALUE) {
      options.on_audio_packet(
          stream, audio,
          *offset + InputTimeline::Time(av_rescale_q(audio.pts, stream.time_base, kMicrosecondTimeBase)));
    }
  };
  std::exception_ptr failure;
  for (bool has_packet = true; has_packet;) {
    decoder.decode_packet(*packet, on_picture);
    try {
      has_packet = demuxer.read_packet(*packet);
    } catch (const std::runtime_error&) {
      failure = std::current_exception();  // The pictures that the decoder holds are still written.
      has_packet = false;
    }
  }
  av_packet_unref(packet.get());
  decoder.decode_packet(*packet, on_picture);
  if (failure) {
    std::rethrow_exception(failure);
  }
}

}  // namespace privacy_relay
