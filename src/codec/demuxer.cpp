#include "codec/demuxer.h"

#include <filesystem>

namespace privacy_relay {

Demuxer::Demuxer(const std::string& url, const std::string& ca_path) : url_(url), endpoint_(url, ca_path) {
  endpoint_.configure_context(*input_);
  if (!url.starts_with("rtsp:") && !url.starts_with("rtp:")) {
    input_->flags |= AVFMT_FLAG_CUSTOM_IO;
    input_->pb = endpoint_.open_stream(AVIO_FLAG_READ);
  }
}

void Demuxer::read_header() {
  // The content of a byte stream, such as a playlist, can open no other file or URL. Of its name libav gets
  // only a file's extension, because it could take the rest for the pattern of an image sequence.
  const bool is_byte_stream = input_->pb != nullptr;
  const std::string name = "input" + std::filesystem::path(is_file(url_) ? url_ : "").extension().string();
  LibavOptions options = {{"protocol_whitelist", is_byte_stream ? "none" : "rtp,tcp,udp"}};
  if (is_byte_stream && avio_size(input_->pb) <= 0) {
    av_dict_set(options.get(), "frame_size", "4096", 0);  // The read size for a photograph of unknown length.
  }
  AVFormatContext* input = input_.release();  // A failure frees it.
  const int status = endpoint_.call_with_timeout(
      avformat_open_input, &input, is_byte_stream ? name.c_str() : url_.c_str(), nullptr, options.get());
  input_.reset(input);
  check_status(status, status == AVERROR_INVALIDDATA || status == AVERROR(EINVAL)
                           ? "open the input, which must be video or a photograph, and not a playlist"
                           : "open the input");
}

std::pair<int, double> Demuxer::analyze_streams() {
  check_status(avformat_find_stream_info(input_.get(), nullptr), "analyze the input");
  const int index = check_status(av_find_best_stream(input_.get(), AVMEDIA_TYPE_VIDEO, -1, -1, nullptr, 0),
                                 "find video in the input");
  return {index, av_q2d(av_guess_frame_rate(input_.get(), input_->streams[index], nullptr))};
}

bool Demuxer::read_packet(AVPacket& packet) {
  const auto deadline = Endpoint::Clock::now() + Endpoint::kTimeout;
  do {
    av_packet_unref(&packet);
    const int status = endpoint_.call_with_timeout(av_read_frame, input_.get(), &packet);
    // RTMP and SRT report the sender's disconnection as EIO, and have no other way to end.
    if (status == AVERROR_EOF ||
        (status == AVERROR(EIO) && (url_.starts_with("rtmp") || url_.starts_with("srt:")))) {
      return false;
    }
    check_status(status, "read the input");
    const AVStream& stream = *input_->streams[packet.stream_index];
    if (stream_index_ < 0 && stream.codecpar->codec_type == AVMEDIA_TYPE_VIDEO &&
        (stream.disposition & AV_DISPOSITION_ATTACHED_PIC) == 0) {
      stream_index_ = stream.index;
    }
    check_status(stream_index_ < 0 && Endpoint::Clock::now() > deadline ? AVERROR_STREAM_NOT_FOUND : 0,
                 "find video in the input");
  } while (packet.stream_index != stream_index_);
  // MPEG-TS has no length for a frame, so the demuxer returns whatever it had when the connection ended.
  if (input_->pb != nullptr && input_->pb->error < 0) {
    packet.flags |= AV_PKT_FLAG_CORRUPT;
  }
  return true;
}

}  // namespace privacy_relay
