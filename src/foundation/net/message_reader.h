#pragma once

#include <optional>

#include "protocol/common.pb.h"
#include "protocol/runtime.h"

namespace privacy_relay {

// Splits a byte stream into messages.
class MessageReader {
 public:
  enum class Status : std::uint8_t { kIncomplete, kComplete, kInvalid };

  void set_max_body_bytes(std::size_t byte_count) { max_body_bytes_ = byte_count; }

  // Removes bytes from the front of `input`, up to the end of one message. After kComplete the caller must
  // call take_message(); after kInvalid it may only call get_error().
  [[nodiscard]] Status consume(Buffer& input);
  [[nodiscard]] Message take_message(TimePoint arrival_time);
  [[nodiscard]] std::size_t get_memory_bytes() const { return body_.size(); }
  [[nodiscard]] wire::Error get_error() const;

 private:
  MessageHeader header_;
  Buffer body_;
  std::size_t offset_ = 0;
  std::size_t max_body_bytes_ = kMaxMessageBytes;
  bool is_reading_body_ = false;
};

}  // namespace privacy_relay
