#include "codec/encoder.h"

#include "picture/drawing.h"

namespace privacy_relay {
namespace {

constexpr AVRational kEncoderTimeBase = {1, 90'000};
// A viewer that joins waits for a key frame.
constexpr auto kKeyFramePeriod = 1s;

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

void close_output(AVFormatContext* output) {
  avio_closep(&output->pb);
  avformat_free_context(output);
}

// Returns the largest centered box in `outer` with the aspect ratio of `inner`.
Box fit_box(PictureSize inner, PictureSize outer) {
  const int width = std::clamp(inner.width * outer.height / inner.height & ~1, 2, outer.width);
  const int height = std::clamp(inner.height * outer.width / inner.width & ~1, 2, outer.height);
  return {(outer.width - width) / 4 * 2, (outer.height - height) / 4 * 2, width, height};
}

}  // namespace

Encoder::Encoder(const std::string& url, const PictureHeader& header) : output_(nullptr, close_output) {
  AVFormatContext* output = nullptr;
  check_status(avformat_alloc_output_context2(&output, nullptr, get_container_name(url), url.c_str()),
               "select a container for the output; use a name that ends in .mp4, .mkv, .ts or .flv");
  output_.reset(output);
  open_encoder(header);
  AVStream* stream = avformat_new_stream(output, nullptr);
  stream->time_base = kEncoderTimeBase;
  stream->avg_frame_rate = encoder_->framerate;
  check_status(avcodec_parameters_from_context(stream->codecpar, encoder_.get()), "configure the output");
  // A fragmented MP4 file stays playable if this process is killed.
  LibavOptions options = {{"rw_timeout", kNetworkTimeoutMicroseconds},
                          {"movflags", "frag_keyframe+empty_moov+default_base_moof"},
                          {"flvflags", is_file(url) ? "0" : "no_duration_filesize"},
                          {"flush_packets", "1"}};
  if ((output->oformat->flags & AVFMT_NOFILE) == 0) {
    check_status(avio_open2(&output->pb, url.c_str(), AVIO_FLAG_WRITE, nullptr, options.get()),
                 "open the output");
  }
  check_status(avformat_write_header(output, options.get()), "start the output");
  frame_->format = encoder_->pix_fmt;
  frame_->width = encoder_->width;
  frame_->height = encoder_->height;
  check_status(av_frame_get_buffer(frame_.get(), 0), "allocate a frame");
}

void Encoder::open_encoder(const PictureHeader& header) {
  const AVCodec* codec = avcodec_find_encoder(AV_CODEC_ID_H264);
  check_status(codec == nullptr ? AVERROR_ENCODER_NOT_FOUND : 0, "encode H.264");
  encoder_.reset(avcodec_alloc_context3(codec));
  encoder_->width = header.size.width;
  encoder_->height = header.size.height;
  encoder_->pix_fmt = AV_PIX_FMT_YUV420P;
  encoder_->color_range = AVCOL_RANGE_MPEG;
  encoder_->colorspace = AVCOL_SPC_BT709;
  encoder_->color_primaries = AVCOL_PRI_BT709;
  encoder_->color_trc = AVCOL_TRC_BT709;
  encoder_->time_base = kEncoderTimeBase;
  // The limit on the fraction turns 33,333 microseconds into 30/1, and 33,367 into 2997/100.
  encoder_->framerate = av_d2q(1 / to_seconds(header.duration), 3'000);
  encoder_->gop_size = std::max(1, static_cast<int>(kKeyFramePeriod / header.duration));
  encoder_->thread_count = 1;
  if ((output_->oformat->flags & AVFMT_GLOBALHEADER) != 0) {
    encoder_->flags |= AV_CODEC_FLAG_GLOBAL_HEADER;
  }
  LibavOptions options = {{"preset", "superfast"}, {"tune", "zerolatency"}};
  check_status(avcodec_open2(encoder_.get(), codec, options.get()), "open the encoder");
}

void Encoder::encode_picture(ByteView picture) {
  const PictureHeader header = parse_picture_header(picture).value();
  check_status(av_frame_make_writable(frame_.get()), "allocate a frame");
  MutablePictureView canvas;
  for (std::size_t index = 0; index < canvas.planes.size(); ++index) {
    const int divisor = index == 0 ? 1 : 2;
    canvas.planes[index] = {frame_->data[index], frame_->linesize[index], frame_->width / divisor,
                            frame_->height / divisor};
  }
  if (header.size != canvas.get_size()) {
    fill_picture(canvas, kBlack);
  }
  scale_picture(view_picture(picture), canvas.crop(fit_box(header.size, canvas.get_size())));
  frame_->pts = av_rescale_q(header.timestamp.count(), kMicrosecondTimeBase, kEncoderTimeBase);
  encode_frame(frame_.get());
}

void Encoder::finish() {
  encode_frame(nullptr);
  check_status(av_write_trailer(output_.get()), "finish the output");
  check_status(avio_closep(&output_->pb), "close the output");
}

void Encoder::encode_frame(const AVFrame* frame) {
  check_status(avcodec_send_frame(encoder_.get(), frame), "encode a frame");
  int status = 0;
  while ((status = avcodec_receive_packet(encoder_.get(), packet_.get())) >= 0) {
    packet_->duration = av_rescale_q(1, av_inv_q(encoder_->framerate), kEncoderTimeBase);
    av_packet_rescale_ts(packet_.get(), kEncoderTimeBase, output_->streams[0]->time_base);
    check_status(av_write_frame(output_.get(), packet_.get()), "write the output");
  }
  check_status(status == AVERROR(EAGAIN) || status == AVERROR_EOF ? 0 : status, "encode a frame");
}

}  // namespace privacy_relay
