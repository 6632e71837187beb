#pragma once

#include <functional>
#include <map>
#include <utility>

#include "foundation/base/buffer.h"
#include "media/codec/libav.h"

namespace privacy_relay {

// Reports each block that libav reads from a stream, with its position in the input.
class ReadObserver {
 public:
  using Handler = std::function<void(std::int64_t position, ByteView bytes)>;

  // `stream` must outlive this object, and be read only by the calling thread.
  ReadObserver(AVIOContext& stream, Handler on_read)
      : stream_(stream),
        read_function_(std::exchange(stream.read_packet, read_bytes)),
        on_read_(std::move(on_read)) {
    observers[stream.opaque] = this;
  }
  ReadObserver(const ReadObserver&) = delete;
  ReadObserver& operator=(const ReadObserver&) = delete;
  ~ReadObserver() {
    stream_.read_packet = read_function_;
    observers.erase(stream_.opaque);
  }

 private:
  static int read_bytes(void* opaque, std::uint8_t* buffer, int size) {
    const ReadObserver& self = *observers.at(opaque);
    const int count = self.read_function_(opaque, buffer, size);
    if (count > 0) {
      self.on_read_(self.stream_.pos, {buffer, static_cast<std::size_t>(count)});
    }
    return count;
  }

  // By AVIOContext::opaque, which is the only context of a read.
  static inline thread_local std::map<void*, const ReadObserver*> observers;

  AVIOContext& stream_;
  decltype(AVIOContext::read_packet) read_function_;
  Handler on_read_;
};

}  // namespace privacy_relay
