// The records on the pipes between a gateway and its codec processes. Both ends are of one build and host.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <optional>
#include <stdexcept>
#include <system_error>
#include <vector>

#include "content/frame/frame.h"

namespace privacy_relay {

// Sound is interleaved 16-bit samples with this rate and channel count.
inline constexpr int kSoundSampleRate = 48'000;
inline constexpr int kSoundChannelCount = 2;

// The URLs of a decoder whose standard input has a phone's RTMP messages or SRT datagrams as records.
inline constexpr std::string_view kRtmpRecordInput = "rtmp-records:";
inline constexpr std::string_view kSrtRecordInput = "srt-records:";

enum class CodecRecordKind : std::uint32_t { kPicture, kSound };

struct CodecRecordHeader {
  CodecRecordKind kind = CodecRecordKind::kPicture;
  std::uint32_t byte_count = 0;
  // Of the first sample of sound, on the timeline of the pictures.
  std::chrono::microseconds timestamp{};
  // For an encoder: a picture that it has not read by then is black, and the sound before it is discarded.
  TimePoint expiry{};
  std::int64_t lost_datagram_count = 0;  // Before this datagram of SRT.
};

struct CodecRecord {
  CodecRecordHeader header;
  std::vector<std::uint8_t> bytes;
};

// Blocks. Returns false if the reader has closed the pipe.
[[nodiscard]] inline bool write_codec_record(int descriptor, CodecRecordHeader header, ByteView body) {
  header.byte_count = static_cast<std::uint32_t>(body.size());
  for (ByteView bytes : {ByteView(reinterpret_cast<const std::uint8_t*>(&header), sizeof(header)), body}) {
    while (!bytes.empty()) {
      const ssize_t size = TEMP_FAILURE_RETRY(write(descriptor, bytes.data(), bytes.size()));
      if (size < 0) {
        return false;
      }
      bytes = bytes.subspan(static_cast<std::size_t>(size));
    }
  }
  return true;
}

// Blocks. Returns nullopt once the writer has closed the pipe, also inside a record. Throws
// std::runtime_error for a record that is too long.
[[nodiscard]] inline std::optional<CodecRecord> read_codec_record(int descriptor) {
  const auto fill_bytes = [descriptor](MutableByteView bytes) {
    while (!bytes.empty()) {
      const ssize_t size = TEMP_FAILURE_RETRY(read(descriptor, bytes.data(), bytes.size()));
      if (size <= 0) {
        return false;
      }
      bytes = bytes.subspan(static_cast<std::size_t>(size));
    }
    return true;
  };
  CodecRecord record;
  if (!fill_bytes({reinterpret_cast<std::uint8_t*>(&record.header), sizeof(record.header)})) {
    return std::nullopt;
  }
  if (record.header.byte_count > kMaxFrameBytes) {
    throw std::runtime_error("a codec record exceeds the size of the largest picture");
  }
  record.bytes.resize(record.header.byte_count);
  return fill_bytes(record.bytes) ? std::optional(std::move(record)) : std::nullopt;
}

}  // namespace privacy_relay
