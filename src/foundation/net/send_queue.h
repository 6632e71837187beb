#pragma once

#include <vector>

#include "protocol/runtime.h"

namespace privacy_relay {

// The plaintext that a connection has yet to encrypt. Payloads are shared, not copied.
class SendQueue {
 public:
  static constexpr std::size_t kMaxTakenBytes = std::size_t{16} << 10U;

  void push_message(MessageType type, ByteView head, const Buffer& payload);
  // Queues `bytes` without a message header.
  void push_bytes(Buffer bytes);
  // Removes the first `byte_count` bytes, at most kMaxTakenBytes, and returns them in one piece. The result
  // is valid until this thread's next call, on any queue.
  [[nodiscard]] ByteView take_bytes(std::size_t byte_count);

  // Returns the size of the next TLS record: at most `max_bytes`, and without splitting a payload that fits
  // into the following record, because its receiver would have to copy it.
  [[nodiscard]] std::size_t count_record_bytes(std::size_t max_bytes) const;

  // Includes what each queued Buffer costs besides its content.
  [[nodiscard]] std::size_t get_memory_bytes() const {
    return byte_count_ + segments_.size() * kSegmentOverheadBytes;
  }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  // Returns the first contiguous bytes. Requires get_byte_count() > 0.
  [[nodiscard]] ByteView get_front() const { return segments_[first_index_].view().subspan(first_offset_); }
  [[nodiscard]] const void* get_storage_address() const { return segments_.data(); }
  // Requires byte_count <= get_front().size().
  void consume(std::size_t byte_count);

 private:
  static constexpr std::size_t kSegmentOverheadBytes = 192;

  std::vector<Buffer> segments_;
  std::size_t first_index_ = 0;
  std::size_t first_offset_ = 0;
  std::size_t byte_count_ = 0;
};

}  // namespace privacy_relay
