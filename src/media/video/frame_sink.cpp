#include "media/video/frame_sink.h"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <iostream>

namespace privacy_relay {
namespace {

std::string select_format_name(const FrameSinkOptions& options) {
  if (!options.format_name.empty()) {
    return options.format_name;
  }
  constexpr auto kVideoExtensions = std::to_array<std::string_view>({".mp4", ".mkv", ".mov", ".ts", ".flv"});
  const auto is_extension = [&](std::string_view extension) { return options.location.ends_with(extension); };
  return is_codec_url(options.location) || std::ranges::any_of(kVideoExtensions, is_extension) ? "h264"
                                                                                               : "frames";
}

OutputFormat get_output_format(const std::string& format_name) {
  if (format_name == "json") {
    return OutputFormat::kJson;
  }
  return format_name == "y4m" ? OutputFormat::kY4m : OutputFormat::kFrames;
}

}  // namespace

FrameSink::FrameSink(const FrameSinkOptions& options)
    : location_(options.location),
      format_name_(select_format_name(options)),
      output_(location_ == "-" && format_name_ != "h264" ? std::cout : file_),
      frame_writer_(output_, get_output_format(format_name_), options.frames_per_second) {
  if (location_ == "-" && format_name_ != "json" && isatty(STDOUT_FILENO) != 0) {
    throw std::invalid_argument("standard output is a terminal: use --output FILE, a pipe or --format json");
  }
  if (format_name_ == "h264") {
    // A write to an encoder that has failed must report an error instead of ending this process.
    std::signal(SIGPIPE, SIG_IGN);
    encoder_ = CodecProcess::start_encoder(location_ == "-" ? "pipe:1" : to_codec_url(location_),
                                           options.ca_path, options.is_audio_omitted);
  } else if (is_codec_url(location_)) {
    throw std::invalid_argument("--output is a URL, which needs --format h264");
  }
}

void FrameSink::open_output() {
  if (&output_ == &file_) {
    file_.open(encoder_ ? encoder_->get_pipe_path().string() : location_, std::ios::binary);
    if (!file_) {
      throw std::system_error(errno, std::generic_category(), fmt::format("cannot open {}", location_));
    }
  }
}

void FrameSink::write_frame(const OutputFrame& frame) {
  const bool is_picture = frame.format == FrameFormat::kPicture;
  if (format_name_ == (is_picture ? "y4m" : "h264")) {
    throw std::invalid_argument(fmt::format("--format {} cannot write the {} of this stream; use --format {}",
                                            format_name_, get_name(frame.format),
                                            is_picture ? "h264" : "y4m"));
  }
  if (!is_picture || format_name_ == "json") {
    frame_writer_.write_frame(frame);
    return;
  }
  if (!picture_writer_) {
    picture_writer_.emplace(output_, frame.frames_per_second, encoder_ != nullptr);
  }
  picture_writer_->write_frame(frame);
}

std::optional<Duration> FrameSink::write_filler() {
  if (!picture_writer_) {
    return std::nullopt;
  }
  picture_writer_->write_filler();
  return picture_writer_->get_frame_duration();
}

void FrameSink::finish() {
  if (picture_writer_) {
    picture_writer_->finish();
  } else {
    frame_writer_.finish();
  }
  file_.close();
  if (encoder_ && !encoder_->finish()) {
    throw std::runtime_error("the encoder did not complete --output");
  }
}

}  // namespace privacy_relay
