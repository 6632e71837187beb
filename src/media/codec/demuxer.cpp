#include "media/codec/demuxer.h"

#include <filesystem>

#include "media/codec/libav_log.h"

namespace privacy_relay {
namespace {

// Bounds the delay before a large file starts. A faster part beyond it is published at the declared rate.
constexpr std::chrono::seconds kMaxScanTime{2};

bool is_video(const AVStream& stream) {
  return stream.codecpar->codec_type == AVMEDIA_TYPE_VIDEO &&
         (stream.disposition & AV_DISPOSITION_ATTACHED_PIC) == 0;
}

}  // namespace

Demuxer::Demuxer(const std::string& url, const std::string& ca_path) : url_(url), endpoint_(url, ca_path) {
  endpoint_.configure_context(*input_);
  if (!url.starts_with("rtsp:") && !url.starts_with("rtp:")) {
    input_->flags |= AVFMT_FLAG_CUSTOM_IO;
    input_->pb = endpoint_.open_stream(AVIO_FLAG_READ);
    stream_types_.emplace(*input_->pb);
  }
}

void Demuxer::read_header() {
  // The content of a byte stream, such as a playlist, can open no other file or URL. Of its name libav gets
  // only a file's extension, because it could take the rest for the pattern of an image sequence.
  const bool is_byte_stream = input_->pb != nullptr;
  const std::string name = "input" + std::filesystem::path(is_file(url_) ? url_ : "").extension().string();
  LibavOptions options = {{"protocol_whitelist", is_byte_stream ? "none" : "rtp,tcp,udp"},
                          {"rtsp_flags", "prefer_tcp"}};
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
  if (!is_transport_stream()) {
    stream_types_.reset();
  }
}

std::pair<int, double> Demuxer::analyze_streams() {
  check_status(avformat_find_stream_info(input_.get(), nullptr), "analyze the input");
  const int index = check_status(av_find_best_stream(input_.get(), AVMEDIA_TYPE_VIDEO, -1, -1, nullptr, 0),
                                 "find video in the input");
  AVStream* stream = input_->streams[index];
  const double initial_rate = av_q2d(av_guess_frame_rate(input_.get(), stream, nullptr));
  const double peak_rate = measure_peak_rate(*stream);
  // Rounded timestamps must not change the rate of a constant-rate file.
  return {index, peak_rate > 1.01 * initial_rate ? peak_rate : initial_rate};
}

// Each measurement spans at least 1 s.
double Demuxer::measure_peak_rate(const AVStream& stream) {
  const auto deadline = Endpoint::Clock::now() + kMaxScanTime;
  const LibavPacket packet(av_packet_alloc());
  double peak_rate = 0;
  double start_seconds = INFINITY;
  int frame_count = 0;
  for (; Endpoint::Clock::now() < deadline && av_read_frame(input_.get(), packet.get()) >= 0;
       av_packet_unref(packet.get())) {
    if (packet->stream_index != stream.index || packet->dts == AV_NOPTS_VALUE) {
      continue;
    }
    const double seconds = static_cast<double>(packet->dts) * av_q2d(stream.time_base);
    ++frame_count;
    if (seconds < start_seconds || seconds >= start_seconds + 1) {
      peak_rate = std::max(peak_rate, std::exchange(frame_count, 0) / (seconds - start_seconds));
      start_seconds = seconds;
    }
  }
  return peak_rate;
}

bool Demuxer::read_packet(AVPacket& packet) {
  const auto deadline = Endpoint::Clock::now() + Endpoint::kTimeout;
  do {
    av_packet_unref(&packet);
    const int status = endpoint_.call_with_timeout(av_read_frame, input_.get(), &packet);
    require_same_codec();
    if (endpoint_.is_end_status(status) && !is_truncated()) {
      return false;
    }
    check_status(status, status == AVERROR_EOF ? "read the input, which is truncated" : "read the input");
    const AVStream& stream = *input_->streams[packet.stream_index];
    if (stream_index_ < 0 && is_video(stream)) {
      stream_index_ = stream.index;
    }
    if (audio_stream_index_ < 0 && stream.codecpar->codec_type == AVMEDIA_TYPE_AUDIO) {
      audio_stream_index_ = stream.index;
    }
    if (stream.index == audio_stream_index_ && on_audio_packet) {
      on_audio_packet(stream, packet);
    }
    if (is_transport_stream()) {
      require_same_video(stream);
    } else {
      is_last_packet_incomplete_ = (packet.flags & AV_PKT_FLAG_CORRUPT) != 0;
    }
    check_status(stream_index_ < 0 && Endpoint::Clock::now() > deadline ? AVERROR_STREAM_NOT_FOUND : 0,
                 "find video in the input");
  } while (packet.stream_index != stream_index_);
  // MPEG-TS has no length for a frame, so the demuxer returns whatever it had when the connection ended.
  if (endpoint_.is_input_cut_off()) {
    packet.flags |= AV_PKT_FLAG_CORRUPT;
  }
  return true;
}

bool Demuxer::is_truncated() const {
  // A live sender may disconnect at any byte.
  if (is_network_url(url_) && !url_.starts_with("http")) {
    return false;
  }
  if (is_last_packet_incomplete_ || has_truncation_report()) {
    return true;
  }
  if (stream_index_ < 0 || !std::string_view(input_->iformat->name).starts_with("mov")) {
    return false;
  }
  // An MP4 file that ends between two samples has no incomplete packet.
  const AVIndexEntry* last_sample =
      avformat_index_get_entry(&get_stream(), avformat_index_get_entries_count(&get_stream()) - 1);
  return last_sample != nullptr &&
         last_sample->pos + last_sample->size > std::max(avio_size(input_->pb), input_->pb->bytes_read);
}

void Demuxer::require_same_codec() const {
  if (stream_types_ && stream_index_ >= 0 && stream_types_->has_changed(get_stream().id)) {
    throw std::runtime_error(
        fmt::format("the input's video has changed its codec on PID {}", get_stream().id));
  }
}

// libav reports the last frames of a replaced stream only at the end of the input, so following the new one
// would lose them.
void Demuxer::require_same_video(const AVStream& stream) {
  const auto is_in_program = [this](int index) {
    return av_find_program_from_stream(input_.get(), nullptr, index) != nullptr;
  };
  if (!is_video(stream) || !is_in_program(stream.index)) {
    return;
  }
  if (program_video_index_ >= 0 && !is_in_program(program_video_index_)) {
    throw std::runtime_error(fmt::format("the input's video has changed from PID {} to PID {}",
                                         input_->streams[program_video_index_]->id, stream.id));
  }
  if (program_video_index_ < 0 || stream.index == stream_index_) {
    program_video_index_ = stream.index;
  }
}

}  // namespace privacy_relay
