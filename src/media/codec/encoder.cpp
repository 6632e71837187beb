#include "media/codec/encoder.h"

#include "content/picture/drawing.h"

namespace privacy_relay {
namespace {

constexpr AVRational kEncoderTimeBase = {1, 90'000};
// A viewer that joins waits for a key frame, and platforms require one every 2 s.
constexpr auto kKeyFramePeriod = 1s;
// The limit of a network output: 3.7 Mbit/s for 720p.
constexpr int kMaxBitRatePerPixel = 4;
constexpr int kMinBitRateLimit = 1'000'000;
constexpr int kAacBitRate = 128'000;
constexpr int kOpusBitRate = 64'000;
// What an encoder and the RTP muxer need before they send the first packet.
constexpr auto kInitialAacSilence = 110ms;
constexpr auto kInitialOpusSilence = 27ms;

// Null selects the container by the file name's extension.
const char* get_container_name(const std::string& url) {
  if (is_file(url)) {
    return nullptr;
  }
  if (url.starts_with("rtmp")) {
    return "flv";
  }
  return url.starts_with("rtsp") ? "rtsp" : "mpegts";
}

CodecContext create_encoder(AVCodecID id) {
  const AVCodec* codec = avcodec_find_encoder(id);
  check_status(codec == nullptr ? AVERROR_ENCODER_NOT_FOUND : 0,
               fmt::format("encode {}", avcodec_get_name(id)));
  return CodecContext(avcodec_alloc_context3(codec));
}

// Returns the largest centered box in `outer` with the aspect ratio of `inner`.
Box fit_box(PictureSize inner, PictureSize outer) {
  const int width = std::clamp(inner.width * outer.height / inner.height & ~1, 2, outer.width);
  const int height = std::clamp(inner.height * outer.width / inner.width & ~1, 2, outer.height);
  return {(outer.width - width) / 4 * 2, (outer.height - height) / 4 * 2, width, height};
}

}  // namespace

Encoder::Encoder(const std::string& url, const PictureHeader& header, const std::string& ca_path,
                 AudioTracks audio_tracks)
    : endpoint_(url, ca_path) {
  AVFormatContext* output = nullptr;
  check_status(avformat_alloc_output_context2(&output, nullptr, get_container_name(url), url.c_str()),
               "select a container for the output; use a name that ends in .mp4, .mkv, .ts or .flv");
  output_.reset(output);
  add_video_track(header, is_network_url(url));
  if (audio_tracks == AudioTracks::kAacAndOpus ||
      (audio_tracks == AudioTracks::kAacForRtmp && url.starts_with("rtmp"))) {
    add_audio_track(AV_CODEC_ID_AAC, header.timestamp);
  }
  if (audio_tracks == AudioTracks::kAacAndOpus) {
    add_audio_track(AV_CODEC_ID_OPUS, header.timestamp);
  }
  endpoint_.configure_context(*output);
  if ((output->oformat->flags & AVFMT_NOFILE) == 0) {
    output->pb = endpoint_.open_stream(AVIO_FLAG_WRITE);
  }
  // A fragmented MP4 file stays playable if this process is killed.
  LibavOptions options = {{"movflags", "frag_keyframe+empty_moov+default_base_moof"},
                          {"flvflags", is_file(url) ? "0" : "no_duration_filesize"},
                          {"flush_packets", "1"},
                          {"rtsp_transport", "tcp"}};
  check_status(endpoint_.call_with_timeout(avformat_write_header, output, options.get()), "start the output");
}

void Encoder::add_video_track(const PictureHeader& header, bool is_bit_rate_limited) {
  video_.encoder = create_encoder(AV_CODEC_ID_H264);
  AVCodecContext& encoder = *video_.encoder;
  video_.frame->width = encoder.width = header.size.width;
  video_.frame->height = encoder.height = header.size.height;
  video_.frame->format = encoder.pix_fmt = AV_PIX_FMT_YUV420P;
  encoder.color_range = AVCOL_RANGE_MPEG;
  encoder.colorspace = AVCOL_SPC_BT709;
  encoder.color_primaries = AVCOL_PRI_BT709;
  encoder.color_trc = AVCOL_TRC_BT709;
  encoder.time_base = kEncoderTimeBase;
  // The limit on the fraction turns 33,333 microseconds into 30/1, and 33,367 into 2997/100.
  encoder.framerate = av_d2q(1 / to_seconds(header.duration), 3'000);
  encoder.thread_count = 1;
  if (is_bit_rate_limited) {
    encoder.rc_max_rate = encoder.rc_buffer_size =
        std::max(kMinBitRateLimit, kMaxBitRatePerPixel * encoder.width * encoder.height);
  }
  // Half the time of the preset superfast, for about the same quality. See journal/gateway-cost.md.
  open_track(video_, {{"preset", "ultrafast"},
                      {"x264-params", "deblock=1:cabac=1:8x8dct=1:crf=21"},
                      {"tune", "zerolatency"},
                      {"forced-idr", "1"}});
}

void Encoder::add_audio_track(AVCodecID codec, std::chrono::microseconds start_time) {
  AudioTrack& track = audio_tracks_.emplace_back();
  track.encoder = create_encoder(codec);
  AVCodecContext& encoder = *track.encoder;
  const bool is_aac = codec == AV_CODEC_ID_AAC;
  av_channel_layout_default(&encoder.ch_layout, kSoundChannelCount);
  track.frame->ch_layout = encoder.ch_layout;
  track.frame->format = encoder.sample_fmt = is_aac ? AV_SAMPLE_FMT_FLTP : AV_SAMPLE_FMT_S16;
  track.frame->nb_samples = is_aac ? 1024 : 960;  // Their frame sizes.
  encoder.sample_rate = kSoundSampleRate;
  encoder.bit_rate = is_aac ? kAacBitRate : kOpusBitRate;
  encoder.time_base = {1, kSoundSampleRate};
  open_track(track, {{"aac_coder", "fast"}, {"compression_level", is_aac ? nullptr : "5"}});
  // The first packet then has the timestamp of the first picture.
  track.sound = SoundBuffer(SoundBuffer::to_position(start_time) + encoder.initial_padding);
  // An RTSP server aligns the tracks by the arrival of their first packets, so those must leave together.
  track.sound.advance_to_picture(start_time + (is_aac ? kInitialAacSilence : kInitialOpusSilence));
}

void Encoder::add_sound(std::chrono::microseconds timestamp, std::span<const std::int16_t> samples) {
  for (AudioTrack& track : audio_tracks_) {
    track.sound.add_sound(timestamp, samples);
  }
}

void Encoder::open_track(Track& track, LibavOptions options) {
  if ((output_->oformat->flags & AVFMT_GLOBALHEADER) != 0) {
    track.encoder->flags |= AV_CODEC_FLAG_GLOBAL_HEADER;
  }
  check_status(avcodec_open2(track.encoder.get(), nullptr, options.get()), "open the encoder");
  check_status(av_frame_get_buffer(track.frame.get(), 0), "allocate a frame");
  track.stream = avformat_new_stream(output_.get(), nullptr);
  track.stream->time_base = track.encoder->time_base;
  track.stream->avg_frame_rate = track.encoder->framerate;
  check_status(avcodec_parameters_from_context(track.stream->codecpar, track.encoder.get()),
               "configure the output");
}

void Encoder::encode_picture(ByteView picture, std::chrono::microseconds timestamp) {
  const PictureHeader header = parse_picture_header(picture).value();
  AVFrame& frame = *video_.frame;
  check_status(av_frame_make_writable(&frame), "allocate a frame");
  MutablePictureView canvas;
  for (std::size_t index = 0; index < canvas.planes.size(); ++index) {
    const int divisor = index == 0 ? 1 : 2;
    canvas.planes[index] = {frame.data[index], frame.linesize[index], frame.width / divisor,
                            frame.height / divisor};
  }
  if (header.size != canvas.get_size()) {
    fill_picture(canvas, kBlack);
  }
  scale_picture(view_picture(picture), canvas.crop(fit_box(header.size, canvas.get_size())));
  frame.pts = av_rescale_q(timestamp.count(), kMicrosecondTimeBase, kEncoderTimeBase);
  // The encoder's own period counts frames, and a live input may be far below its nominal rate.
  frame.pict_type = AV_PICTURE_TYPE_NONE;
  if (timestamp + header.duration / 2 >= next_key_frame_time_) {
    frame.pict_type = AV_PICTURE_TYPE_I;
    next_key_frame_time_ = timestamp + kKeyFramePeriod;
  }
  encode_frame(video_, &frame);
  for (AudioTrack& track : audio_tracks_) {
    track.sound.advance_to_picture(timestamp);
    encode_sound(track);
  }
  write_packets();
}

void Encoder::encode_silence(std::chrono::microseconds timestamp, std::optional<AVCodecID> codec) {
  for (AudioTrack& track : audio_tracks_) {
    if (!codec || track.encoder->codec_id == codec) {
      track.sound.add_silence_until(SoundBuffer::to_position(timestamp));
      encode_sound(track);
    }
  }
  write_packets();
}

void Encoder::encode_sound(AudioTrack& track) {
  AVFrame& frame = *track.frame;
  for (std::vector<std::int16_t> samples; !(samples = track.sound.take_samples(frame.nb_samples)).empty();) {
    check_status(av_frame_make_writable(&frame), "allocate a frame");
    if (frame.format == AV_SAMPLE_FMT_S16) {
      std::ranges::copy(samples, reinterpret_cast<std::int16_t*>(frame.data[0]));
    }
    for (std::size_t index = 0; frame.format == AV_SAMPLE_FMT_FLTP && index < samples.size(); ++index) {
      reinterpret_cast<float*>(frame.data[index % kSoundChannelCount])[index / kSoundChannelCount] =
          static_cast<float>(samples[index]) / -INT16_MIN;
    }
    frame.pts = track.sound.get_position() - frame.nb_samples;
    encode_frame(track, &frame);
  }
}

void Encoder::finish() {
  encode_frame(video_, nullptr);
  write_packets();
  check_status(endpoint_.call_with_timeout(av_write_trailer, output_.get()), "finish the output");
  endpoint_.finish_output();
}

void Encoder::encode_frame(const Track& track, const AVFrame* frame) {
  AVCodecContext* encoder = track.encoder.get();
  check_status(avcodec_send_frame(encoder, frame), "encode a frame");
  int status = 0;
  while ((status = avcodec_receive_packet(encoder, packet_.get())) >= 0) {
    if (&track == &video_) {
      packet_->duration = av_rescale_q(1, av_inv_q(encoder->framerate), encoder->time_base);
    }
    packet_->stream_index = track.stream->index;
    av_packet_rescale_ts(packet_.get(), encoder->time_base, track.stream->time_base);
    av_packet_move_ref(encoded_packets_.emplace_back(av_packet_alloc()).get(), packet_.get());
  }
  check_status(status == AVERROR(EAGAIN) || status == AVERROR_EOF ? 0 : status, "encode a frame");
}

void Encoder::write_packets() {
  for (const LibavPacket& packet : std::exchange(encoded_packets_, {})) {
    check_status(endpoint_.call_with_timeout(av_write_frame, output_.get(), packet.get()),
                 "write the output");
  }
}

}  // namespace privacy_relay
