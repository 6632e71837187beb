#include "foundation/net/record_layer.h"

#include <fmt/format.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <cstring>

namespace privacy_relay {
namespace {

constexpr std::size_t kHeaderBytes = SSL3_RT_HEADER_LENGTH;
constexpr std::size_t kMaxContentBytes = SSL3_RT_MAX_PLAIN_LENGTH;
// The content type and the tag.
constexpr std::size_t kTrailerBytes = 1 + TrafficKey::kTagBytes;
// A full record, and a KeyUpdate on either side.
constexpr std::size_t kMinFreeBytes = kMaxContentBytes + 128;
// Copying a shorter segment costs less than a call of the cipher for it.
constexpr std::size_t kMinUncopiedBytes = 2048;
constexpr std::size_t kKeyUpdateBytes = SSL3_HM_HEADER_LENGTH + 1;

std::size_t read_big_endian(ByteView bytes) {
  std::size_t value = 0;
  for (const std::uint8_t byte : bytes) {
    value = value << 8U | byte;
  }
  return value;
}

}  // namespace

RecordLayer::RecordLayer(const TrafficSecrets& secrets, bool is_server, std::uint64_t max_records_per_key)
    : reading_key_(secrets.reading),
      writing_key_(secrets.writing),
      max_records_per_key_(max_records_per_key),
      is_server_(is_server) {}

TlsStatus RecordLayer::open_record(ByteView& input, Buffer& plaintext, OutputCursor& output) {
  if ((has_partial_record() || input.size() < kHeaderBytes) && !fill_partial_record(input, kHeaderBytes)) {
    return end_read();
  }
  const ByteView header = has_partial_record() ? partial_record_ : input;
  const std::size_t sealed_bytes = read_big_endian(header.subspan(kHeaderBytes - 2, 2));
  if (header[0] != SSL3_RT_APPLICATION_DATA || sealed_bytes < kTrailerBytes ||
      sealed_bytes > kMaxContentBytes + kTrailerBytes) {
    return fail(header[0] != SSL3_RT_APPLICATION_DATA ? SSL_AD_UNEXPECTED_MESSAGE
                : sealed_bytes < kTrailerBytes        ? SSL_AD_BAD_RECORD_MAC
                                                      : SSL_AD_RECORD_OVERFLOW,
                fmt::format("invalid record of type {} and {} bytes", header[0], sealed_bytes), output);
  }
  const std::size_t record_bytes = kHeaderBytes + sealed_bytes;
  TlsStatus status{};
  if (!has_partial_record() && input.size() >= record_bytes) {
    status = decrypt_record(input.first(record_bytes), plaintext, output);
    input = input.subspan(record_bytes);
  } else if (fill_partial_record(input, record_bytes)) {
    status = decrypt_record(std::exchange(partial_record_, {}), plaintext, output);
  } else {
    return end_read();
  }
  key_updates_in_read_ = input.empty() ? 0 : key_updates_in_read_;
  return status;
}

bool RecordLayer::fill_partial_record(ByteView& input, std::size_t byte_count) {
  const std::size_t missing_bytes = byte_count - std::min(byte_count, partial_record_.size());
  const ByteView fragment = input.first(std::min(input.size(), missing_bytes));
  partial_record_.reserve(fragment.empty() ? 0 : byte_count);
  partial_record_.insert(partial_record_.end(), fragment.begin(), fragment.end());
  input = input.subspan(fragment.size());
  return fragment.size() == missing_bytes;
}

TlsStatus RecordLayer::decrypt_record(ByteView record, Buffer& plaintext, OutputCursor& output) {
  Buffer content = Buffer::allocate(record.size() - kHeaderBytes - TrafficKey::kTagBytes);
  if (!reading_key_.open_record(record.first(kHeaderBytes), record.subspan(kHeaderBytes),
                                content.mutable_view().data())) {
    return fail(SSL_AD_BAD_RECORD_MAC, "a record failed authentication", output);
  }
  // The content is followed by its type, and then by any number of zeros.
  std::size_t content_bytes = content.size() - 1;
  while (content_bytes > 0 && content.data()[content_bytes] == 0) {
    --content_bytes;
  }
  const std::uint8_t content_type = content.data()[content_bytes];
  if (content_type != SSL3_RT_APPLICATION_DATA || content_bytes == 0 || !handshake_bytes_.empty()) {
    plaintext = {};
    return handle_control_record(content_type, content.view().first(content_bytes), output);
  }
  records_without_data_ = 0;
  plaintext = content.slice(0, content_bytes);
  count_record(output);
  return TlsStatus::kOk;
}

TlsStatus RecordLayer::handle_control_record(std::uint8_t content_type, ByteView content,
                                             OutputCursor& output) {
  if (++records_without_data_ > kMaxRecordsWithoutData) {
    return fail(
        SSL_AD_UNEXPECTED_MESSAGE,
        fmt::format("more than {} consecutive records without application data", kMaxRecordsWithoutData),
        output);
  }
  if (content_type == SSL3_RT_HANDSHAKE && !content.empty()) {
    return handle_handshake_fragment(content, output);
  }
  const bool is_alert = content_type == SSL3_RT_ALERT && content.size() == 2;
  if (!handshake_bytes_.empty() || (!is_alert && content_type != SSL3_RT_APPLICATION_DATA)) {
    return fail(SSL_AD_UNEXPECTED_MESSAGE,
                fmt::format("unexpected record with content type {}", content_type), output);
  }
  // user_canceled is not an error: close_notify follows it (RFC 8446, section 6.1).
  if (!is_alert || content[1] == SSL_AD_USER_CANCELLED) {
    return TlsStatus::kOk;
  }
  if (content[1] == SSL_AD_CLOSE_NOTIFY) {
    return TlsStatus::kClosed;
  }
  error_ = fmt::format("the peer sent the alert {}", SSL_alert_desc_string_long(content[1]));
  return TlsStatus::kFailed;
}

TlsStatus RecordLayer::handle_handshake_fragment(ByteView content, OutputCursor& output) {
  handshake_bytes_ += to_string_view(content);
  ByteView bytes = to_bytes(handshake_bytes_);
  while (bytes.size() >= SSL3_HM_HEADER_LENGTH) {
    const std::size_t message_bytes = SSL3_HM_HEADER_LENGTH + read_big_endian(bytes.subspan(1, 3));
    // A KeyUpdate must end its record, because the next record has another key.
    const bool is_key_update =
        bytes[0] == SSL3_MT_KEY_UPDATE && message_bytes == kKeyUpdateBytes && bytes.size() <= message_bytes;
    // Sessions are never resumed, so a client discards tickets. A server never receives one.
    const bool is_ticket =
        !is_server_ && bytes[0] == SSL3_MT_NEWSESSION_TICKET && message_bytes <= kMaxContentBytes;
    if (!is_key_update && !is_ticket) {
      return fail(
          SSL_AD_UNEXPECTED_MESSAGE,
          fmt::format("unexpected handshake message of type {} and {} bytes", bytes[0], message_bytes),
          output);
    }
    if (bytes.size() < message_bytes) {
      break;
    }
    if (is_key_update) {
      if (bytes.back() > SSL_KEY_UPDATE_REQUESTED || ++key_updates_in_read_ > kMaxKeyUpdatesPerRead) {
        return fail(SSL_AD_ILLEGAL_PARAMETER, "invalid or excessive KeyUpdate", output);
      }
      is_key_update_requested_ = is_key_update_requested_ || bytes.back() == SSL_KEY_UPDATE_REQUESTED;
      reading_key_.update_secret();
    }
    bytes = bytes.subspan(message_bytes);
  }
  handshake_bytes_.erase(0, handshake_bytes_.size() - bytes.size());
  return TlsStatus::kOk;
}

TlsStatus RecordLayer::end_read() {
  key_updates_in_read_ = 0;
  return TlsStatus::kNeedsInput;
}

TlsStatus RecordLayer::fail(std::uint8_t alert, std::string error, OutputCursor& output) {
  seal_control_record(SSL3_RT_ALERT, std::array<std::uint8_t, 2>{SSL3_AL_FATAL, alert}, output);
  error_ = std::move(error);
  return TlsStatus::kFailed;
}

void RecordLayer::seal_records(SendQueue& queue, OutputCursor& output) {
  while (queue.get_byte_count() > 0 && output.get_free_space().size() >= kMinFreeBytes) {
    if (is_key_update_requested_) {
      update_writing_key(SSL_KEY_UPDATE_NOT_REQUESTED, output);
    }
    seal_data_record(queue, output);
    count_record(output);
  }
}

void RecordLayer::seal_data_record(SendQueue& queue, OutputCursor& output) {
  const std::size_t content_bytes = queue.count_record_bytes(kMaxContentBytes);
  std::uint8_t* position = start_record(content_bytes, output);
  std::uint8_t* const end = position + content_bytes;
  // The bytes from here to `position` have been copied, and are not encrypted yet.
  std::uint8_t* copy_start = position;
  while (position < end) {
    const ByteView segment =
        queue.get_front().first(std::min<std::size_t>(queue.get_front().size(), end - position));
    if (segment.size() < kMinUncopiedBytes) {
      std::memcpy(position, segment.data(), segment.size());
    } else {
      writing_key_.seal_fragment({copy_start, position}, copy_start);
      writing_key_.seal_fragment(segment, position);
      copy_start = position + segment.size();
    }
    position += segment.size();
    queue.consume(segment.size());
  }
  *end = SSL3_RT_APPLICATION_DATA;
  writing_key_.finish_sealing({copy_start, end + 1});
}

void RecordLayer::seal_close_notification(OutputCursor& output) {
  seal_control_record(SSL3_RT_ALERT, std::array<std::uint8_t, 2>{SSL3_AL_WARNING, SSL_AD_CLOSE_NOTIFY},
                      output);
}

void RecordLayer::seal_control_record(std::uint8_t content_type, ByteView content, OutputCursor& output) {
  std::uint8_t* const start = start_record(content.size(), output);
  *std::ranges::copy(content, start).out = content_type;
  writing_key_.finish_sealing({start, content.size() + 1});
}

std::uint8_t* RecordLayer::start_record(std::size_t content_bytes, OutputCursor& output) {
  const std::size_t sealed_bytes = content_bytes + kTrailerBytes;
  if (output.get_free_space().size() < kHeaderBytes + sealed_bytes) {
    throw std::length_error(fmt::format("output has no room for a record of {} bytes", sealed_bytes));
  }
  const MutableByteView header = output.get_free_space().first(kHeaderBytes);
  std::ranges::copy(std::array<std::uint8_t, kHeaderBytes>{SSL3_RT_APPLICATION_DATA, TLS1_2_VERSION_MAJOR,
                                                           TLS1_2_VERSION_MINOR,
                                                           static_cast<std::uint8_t>(sealed_bytes >> 8U),
                                                           static_cast<std::uint8_t>(sealed_bytes)},
                    header.begin());
  output.size += kHeaderBytes + sealed_bytes;
  writing_key_.start_sealing(header);
  return header.data() + kHeaderBytes;
}

// The peer is asked to update its key too, because many implementations never do so by themselves.
void RecordLayer::count_record(OutputCursor& output) {
  if (++record_count_ >= max_records_per_key_) {
    record_count_ = 0;
    update_writing_key(SSL_KEY_UPDATE_REQUESTED, output);
  }
}

void RecordLayer::update_writing_key(std::uint8_t request, OutputCursor& output) {
  seal_control_record(SSL3_RT_HANDSHAKE,
                      std::array<std::uint8_t, kKeyUpdateBytes>{SSL3_MT_KEY_UPDATE, 0, 0, 1, request},
                      output);
  writing_key_.update_secret();
  is_key_update_requested_ = is_key_update_requested_ && request == SSL_KEY_UPDATE_REQUESTED;
}

}  // namespace privacy_relay
