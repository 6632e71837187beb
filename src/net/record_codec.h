#pragma once

#include <string>

#include "net/send_queue.h"

namespace privacy_relay {

// Appends to memory that the caller owns.
struct OutputCursor {
  MutableByteView storage;
  std::size_t size = 0;

  [[nodiscard]] MutableByteView get_free_space() const { return storage.subspan(size); }
  [[nodiscard]] ByteView get_content() const { return storage.first(size); }
};

enum class TlsStatus : std::uint8_t { kOk, kNeedsInput, kClosed, kFailed };

class RecordCodec {
 public:
  virtual ~RecordCodec() = default;
  [[nodiscard]] virtual TlsStatus open_record(ByteView& input, Buffer& plaintext, OutputCursor& output) = 0;
  [[nodiscard]] virtual bool seal_records(SendQueue& queue, OutputCursor& output) = 0;
  virtual void seal_close_notification(OutputCursor& output) = 0;
  [[nodiscard]] virtual const std::string& get_error() const = 0;
};

}  // namespace privacy_relay
