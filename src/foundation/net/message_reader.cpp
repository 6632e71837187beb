#include "foundation/net/message_reader.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/codec.h"

namespace privacy_relay {

namespace {

// A body of at least half a TLS record shares the record's memory. A smaller one is copied, so that keeping
// it does not keep the whole record.
constexpr std::size_t kMinSharedBytes = std::size_t{8} << 10U;

// Returns whether `destination` is full.
bool copy_bytes(Buffer& input, MutableByteView destination, std::size_t& offset) {
  const std::size_t byte_count = std::min(input.size(), destination.size() - offset);
  std::copy_n(input.data(), byte_count, destination.data() + offset);
  input = input.slice(byte_count);
  offset += byte_count;
  return offset == destination.size();
}

}  // namespace

MessageReader::Status MessageReader::consume(Buffer& input) {
  if (!is_reading_body_) {
    if (!copy_bytes(input, {reinterpret_cast<std::uint8_t*>(&header_), sizeof(header_)}, offset_)) {
      return Status::kIncomplete;
    }
    if (header_.protocol_version != kProtocolVersion || header_.body_bytes > max_body_bytes_) {
      return Status::kInvalid;
    }
    if (header_.body_bytes >= kMinSharedBytes && header_.body_bytes <= input.size()) {
      body_ = input.slice(0, header_.body_bytes);
      input = input.slice(header_.body_bytes);
      return Status::kComplete;
    }
    body_ = Buffer::allocate(header_.body_bytes);
    is_reading_body_ = true;
    offset_ = 0;
  }
  return copy_bytes(input, body_.mutable_view(), offset_) ? Status::kComplete : Status::kIncomplete;
}

Message MessageReader::take_message(TimePoint arrival_time) {
  is_reading_body_ = false;
  offset_ = 0;
  return {header_.type, std::move(body_), arrival_time};
}

wire::Error MessageReader::get_error() const {
  if (header_.protocol_version != kProtocolVersion) {
    return make_error(wire::UNSUPPORTED_VERSION,
                      fmt::format("protocol version {} is not supported; expected {}",
                                  header_.protocol_version, kProtocolVersion));
  }
  return make_error(wire::OVERSIZED, fmt::format("a message body of {} bytes exceeds the limit of {} bytes",
                                                 header_.body_bytes, max_body_bytes_));
}

}  // namespace privacy_relay
