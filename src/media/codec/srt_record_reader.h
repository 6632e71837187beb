#pragma once

#include <algorithm>
#include <utility>

#include "media/codec/libav.h"
#include "media/video/codec_record.h"

namespace privacy_relay {

// Gives libav the MPEG-TS of the SRT datagrams that a gateway's ingest process writes to standard input.
class SrtRecordReader {
 public:
  SrtRecordReader() = default;
  SrtRecordReader(const SrtRecordReader&) = delete;
  SrtRecordReader& operator=(const SrtRecordReader&) = delete;

  [[nodiscard]] AVIOContext& get_stream() const { return *stream_; }
  // Call it after each read. Returns the number of datagrams that are missing before the bytes just read.
  [[nodiscard]] int count_lost_datagrams() {
    return static_cast<int>(std::exchange(record_.header.lost_datagram_count, 0));
  }

 private:
  static constexpr int kBufferBytes = 32 << 10;

  struct StreamDeleter {
    void operator()(AVIOContext* stream) const {
      av_freep(&stream->buffer);
      avio_context_free(&stream);
    }
  };

  // Never joins two datagrams.
  static int read_bytes(void* reader, std::uint8_t* buffer, int size) try {
    auto& self = *static_cast<SrtRecordReader*>(reader);
    if (self.unread_bytes_.empty()) {
      self.record_ = read_codec_record(STDIN_FILENO).value_or(CodecRecord{});
      self.unread_bytes_ = self.record_.bytes;
    }
    const std::size_t count = std::min<std::size_t>(size, self.unread_bytes_.size());
    std::ranges::copy(self.unread_bytes_.first(count), buffer);
    self.unread_bytes_ = self.unread_bytes_.subspan(count);
    return count > 0 ? static_cast<int>(count) : AVERROR(EIO);  // As libav reports the end of SRT.
  } catch (const std::runtime_error&) {
    return AVERROR_INVALIDDATA;
  }

  CodecRecord record_;
  ByteView unread_bytes_;
  std::unique_ptr<AVIOContext, StreamDeleter> stream_{
      avio_alloc_context(static_cast<std::uint8_t*>(av_malloc(kBufferBytes)), kBufferBytes, 0, this,
                         read_bytes, nullptr, nullptr)};
};

}  // namespace privacy_relay
