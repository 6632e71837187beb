// Ownership and error handling for libav.
#pragma once

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavfilter/avfilter.h>
#include <libavformat/avformat.h>
}

#include <fmt/format.h>

#include <array>
#include <memory>
#include <stdexcept>

namespace privacy_relay {

inline constexpr AVRational kMicrosecondTimeBase = {1, 1'000'000};
// A larger frame is refused before its memory is allocated. This admits a phone's 108-megapixel photograph.
inline constexpr std::int64_t kMaxInputPixelCount = std::int64_t{1} << 27U;

[[nodiscard]] inline bool is_file(const std::string& url) {
  return url.starts_with("file:");
}

[[nodiscard]] inline bool is_network_url(const std::string& url) {
  return !is_file(url) && !url.starts_with("pipe:");
}

[[nodiscard]] inline bool is_video(const AVStream& stream) {
  return stream.codecpar->codec_type == AVMEDIA_TYPE_VIDEO &&
         (stream.disposition & AV_DISPOSITION_ATTACHED_PIC) == 0;
}

template <auto Release>
struct LibavDeleter {
  void operator()(auto* object) const { Release(&object); }
};

// See libavutil/display.h.
using DisplayMatrix = std::array<std::int32_t, 9>;
using CodecContext = std::unique_ptr<AVCodecContext, LibavDeleter<avcodec_free_context>>;
using FormatContext = std::unique_ptr<AVFormatContext, LibavDeleter<avformat_close_input>>;
using LibavFrame = std::unique_ptr<AVFrame, LibavDeleter<av_frame_free>>;
using LibavPacket = std::unique_ptr<AVPacket, LibavDeleter<av_packet_free>>;

class LibavOptions {
 public:
  LibavOptions(std::initializer_list<std::pair<const char*, const char*>> entries) {
    for (const auto& [key, value] : entries) {
      av_dict_set(&dictionary_, key, value, 0);
    }
  }
  LibavOptions(const LibavOptions&) = delete;
  LibavOptions& operator=(const LibavOptions&) = delete;
  ~LibavOptions() { av_dict_free(&dictionary_); }

  [[nodiscard]] AVDictionary** get() { return &dictionary_; }

 private:
  AVDictionary* dictionary_ = nullptr;
};

// Throws std::runtime_error if `status` is an error. `action` has no URL, because one may contain a password.
inline int check_status(int status, std::string_view action) {
  if (status < 0) {
    std::array<char, AV_ERROR_MAX_STRING_SIZE> text{};
    av_strerror(status, text.data(), text.size());
    throw std::runtime_error(fmt::format("cannot {}: {}", action, text.data()));
  }
  return status;
}

}  // namespace privacy_relay
