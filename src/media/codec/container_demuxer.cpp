#include "media/codec/container_demuxer.h"

extern "C" {
#include <libavutil/opt.h>
}

#include <filesystem>

#include "media/codec/libav_log.h"

namespace privacy_relay {
namespace {

// Bounds the delay before a large file starts. A faster part beyond it is published at the declared rate.
constexpr std::chrono::seconds kMaxScanTime{2};

bool is_live_protocol(const std::string& url) {
  return is_network_url(url) && !url.starts_with("http");
}

int seek_to(AVIOContext* stream, std::int64_t position) {
  return static_cast<int>(std::min<std::int64_t>(0, avio_seek(stream, position, SEEK_SET)));
}

}  // namespace

ContainerDemuxer::ContainerDemuxer(const std::string& url, const std::string& ca_path)
    : url_(url),
      endpoint_(url, ca_path),
      bytes_(*endpoint_.open_stream(AVIO_FLAG_READ)),
      has_known_size_(avio_size(&bytes_) > 0),
      observer_(bytes_, std::bind_front(&ContainerDemuxer::observe_bytes, this)) {
  endpoint_.configure_context(*input_);
  input_->flags |= AVFMT_FLAG_CUSTOM_IO;
  input_->pb = &bytes_;
}

void ContainerDemuxer::observe_bytes(std::int64_t position, ByteView bytes) {
  length_.add_bytes(position, bytes);
  if (transport_stream_) {
    transport_stream_->add_bytes(position, bytes, endpoint_.count_lost_datagrams());
  }
}

void ContainerDemuxer::read_header() {
  // The content, such as a playlist, can open no other file or URL. Of its name libav gets only a file's
  // extension, because it could take the rest for the pattern of an image sequence.
  const std::string name = "input" + std::filesystem::path(is_file(url_) ? url_ : "").extension().string();
  LibavOptions options = {{"protocol_whitelist", "none"}};
  if (!has_known_size_) {
    av_dict_set(options.get(), "frame_size", "4096", 0);  // The read size for a photograph of unknown length.
  }
  AVFormatContext* input = input_.release();  // A failure frees it.
  const int status =
      endpoint_.call_with_timeout(avformat_open_input, &input, name.c_str(), nullptr, options.get());
  input_.reset(input);
  if (status < 0 || get_format_name() != "mpegts") {
    transport_stream_.reset();
  } else {
    check_status(av_opt_get_int(input, "ts_packetsize", AV_OPT_SEARCH_CHILDREN, &transport_packet_bytes_),
                 "get the size of an MPEG-TS packet");
  }
  check_status(status < 0 && can_check_length() && is_truncated() ? status : 0,
               "read the input, which is truncated");
  check_status(status, status == AVERROR_INVALIDDATA || status == AVERROR(EINVAL)
                           ? "open the input, which must be video or a photograph, and not a playlist"
                           : "open the input");
}

std::pair<int, double> ContainerDemuxer::analyze_streams() {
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
double ContainerDemuxer::measure_peak_rate(const AVStream& stream) {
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

bool ContainerDemuxer::read_packet(AVPacket& packet) {
  const auto deadline = Endpoint::Clock::now() + Endpoint::kTimeout;
  do {
    av_packet_unref(&packet);
    const int status = endpoint_.call_with_timeout(av_read_frame, input_.get(), &packet);
    if (transport_stream_) {
      transport_stream_->scan_until(avio_tell(&bytes_), transport_packet_bytes_);
      require_same_codec();
    }
    // libav takes the final boundary of multipart MJPEG for the start of an invalid part.
    const bool is_final_boundary =
        status == AVERROR_INVALIDDATA && get_format_name() == "mpjpeg" && bytes_.eof_reached != 0;
    if (endpoint_.is_end_status(is_final_boundary ? AVERROR_EOF : status)) {
      check_completeness();
      return false;
    }
    const bool is_cut_off = status == AVERROR_EOF || (status < 0 && can_check_length() && is_truncated());
    const bool needs_seek = !is_cut_off && status == AVERROR_INVALIDDATA && stream_index_ < 0 &&
                            bytes_.seekable == 0 && get_format_name().starts_with("mov");
    check_status(needs_seek ? status : 0,
                 "read an MP4 or MOV stream whose index follows its video; pass the file's path instead");
    check_status(status, is_cut_off ? "read the input, which is truncated" : "read the input");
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
    if (transport_stream_) {
      require_same_video(stream);
    } else {
      is_last_packet_incomplete_ = (packet.flags & AV_PKT_FLAG_CORRUPT) != 0;
      packet_end_position_ = avio_tell(&bytes_);
    }
    check_status(stream_index_ < 0 && Endpoint::Clock::now() > deadline ? AVERROR_STREAM_NOT_FOUND : 0,
                 "find video in the input");
  } while (packet.stream_index != stream_index_);
  const bool has_loss = transport_stream_ ? has_transport_stream_loss(packet) : is_last_packet_incomplete_;
  // Without a length for each frame, the demuxer returns whatever it had when the connection ended.
  const bool is_cut_off = endpoint_.is_input_cut_off() &&
                          !(transport_stream_ && transport_stream_->is_frame_complete(get_stream().id));
  packet.flags &= ~AV_PKT_FLAG_CORRUPT;
  packet.flags |= has_loss || is_cut_off ? AV_PKT_FLAG_CORRUPT : 0;
  return true;
}

// libav's own flag misses a lost frame, and its parser moves the flag to the previous packet. The end of
// `packet` is unknown, so any loss between its start and the read position counts.
bool ContainerDemuxer::has_transport_stream_loss(const AVPacket& packet) {
  const std::optional<std::int64_t> loss_position = transport_stream_->find_last_loss(get_stream().id);
  const bool is_new_loss = std::exchange(reported_loss_position_, loss_position) != loss_position;
  // Only the first frame of a PES packet has a position, which may precede the sync byte by a few bytes.
  const bool precedes_loss =
      packet.pos < 0 ? was_packet_corrupt_ : loss_position > packet.pos + transport_packet_bytes_ / 2;
  was_packet_corrupt_ = is_new_loss || precedes_loss;
  return was_packet_corrupt_;
}

// The 4-bit counter of MPEG-TS hides the loss of 16 packets, also in a recording. The other live protocols
// number nothing, and their servers discard frames for a slow reader. See journal/input-loss.md.
bool ContainerDemuxer::reports_every_loss() const {
  if (transport_stream_) {
    return endpoint_.has_sequence_numbers();
  }
  const bool has_frame_lengths = is_image_sequence() || (has_timestamps() && get_format_name() != "mpeg");
  return is_recording() && has_frame_lengths;
}

bool ContainerDemuxer::is_image_sequence() const {
  return get_format_name().starts_with("image2") || get_format_name().ends_with("_pipe");
}

// libav 5.1 does not flag raw video and images, whose timestamps it derives from the option "framerate".
bool ContainerDemuxer::has_timestamps() const {
  return (input_->iformat->flags & AVFMT_NOTIMESTAMPS) == 0 &&
         av_opt_find(input_.get(), "framerate", nullptr, 0, AV_OPT_SEARCH_CHILDREN) == nullptr;
}

// A live server may forward the metadata of a file.
bool ContainerDemuxer::is_recording() const {
  return has_known_size_ || (length_.is_declared_in_advance() && !is_live_protocol(url_));
}

// After an error, the rest of a stream may never end.
bool ContainerDemuxer::can_check_length() const {
  return has_known_size_ || (bytes_.eof_reached != 0 && bytes_.error == 0 && !is_live_protocol(url_));
}

bool ContainerDemuxer::is_truncated() {
  // libav skips some elements, and may stop before the last one.
  std::array<std::uint8_t, 4096> bytes{};
  while (const std::optional<std::int64_t> position = length_.get_next_position()) {
    const bool is_done = has_known_size_ && (*position >= avio_size(&bytes_) ||
                                             endpoint_.call_with_timeout(seek_to, &bytes_, *position) < 0);
    const std::int64_t start = avio_tell(&bytes_);
    const int count =
        is_done ? 0 : endpoint_.call_with_timeout(avio_read, &bytes_, bytes.data(), std::ssize(bytes));
    if (count <= 0) {
      break;
    }
    length_.add_bytes(start, std::span(bytes).first(count));
  }
  return (has_known_size_ ? avio_size(&bytes_) : bytes_.bytes_read) < length_.get_min_byte_count();
}

void ContainerDemuxer::check_completeness() {
  // A live sender may disconnect at any byte.
  if (is_live_protocol(url_)) {
    return;
  }
  // libav discards an incomplete frame of Y4M, which has nothing after its last one.
  const bool has_partial_frame =
      get_format_name() == "yuv4mpegpipe" && avio_tell(&bytes_) > packet_end_position_;
  check_status(is_last_packet_incomplete_ || has_partial_frame || is_truncated() ? AVERROR_EOF : 0,
               "read the input, which is truncated");
  if (stream_index_ >= 0 && !length_.is_declared() && !is_image_sequence()) {
    write_log_line("the input's container declares no length, so it is unknown whether it is complete");
  }
}

void ContainerDemuxer::require_same_codec() const {
  if (stream_index_ >= 0 && transport_stream_->has_type_changed(get_stream().id)) {
    throw std::runtime_error(
        fmt::format("the input's video has changed its codec on PID {}", get_stream().id));
  }
}

// libav reports the last frames of a replaced stream only at the end of the input, so following the new one
// would lose them.
void ContainerDemuxer::require_same_video(const AVStream& stream) {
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
