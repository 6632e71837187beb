#include "record_layer.h"

#include <fmt/format.h>
#include <openssl/ssl.h>

#include <algorithm>

#include "foundation/base/prefetch.h"

namespace privacy_relay {
namespace {

constexpr std::size_t kHeaderBytes = SSL3_RT_HEADER_LENGTH;
constexpr std::size_t kMaxContentBytes = SSL3_RT_MAX_PLAIN_LENGTH;
// The content type and the tag.
constexpr std::size_t kTrailerBytes = 1 + AesGcm::kTagBytes;
// A full record, preceded by a KeyUpdate.
constexpr std::size_t kMinFreeBytes = kMaxContentBytes + 128;
constexpr std::size_t kHandshakeHeaderBytes = SSL3_HM_HEADER_LENGTH;
constexpr std::size_t kMaxHandshakeMessageBytes = std::size_t{16} << 10U;

constexpr std::array<std::uint8_t, 5> kKeyUpdate = {SSL3_MT_KEY_UPDATE, 0, 0, 1,
                                                    SSL_KEY_UPDATE_NOT_REQUESTED};
constexpr std::array<std::uint8_t, 2> kCloseNotification = {SSL3_AL_WARNING, SSL3_AD_CLOSE_NOTIFY};

std::size_t read_big_endian(ByteView bytes) {
  std::size_t value = 0;
  for (const std::uint8_t byte : bytes) {
    value = value << 8U | byte;
  }
  return value;
}

}  // namespace

RecordLayer::RecordLayer(CipherLibrary library, const SessionParameters& parameters,
                         std::uint64_t max_records_per_key)
    : reading_key_(library, parameters.reading_secret),
      writing_key_(library, parameters.writing_secret),
      max_records_per_key_(max_records_per_key),
      max_content_bytes_(parameters.max_content_bytes),
      is_server_(parameters.is_server) {}

TlsStatus RecordLayer::open_record(ByteView& input, Buffer& plaintext) {
  if (input.size() < kHeaderBytes) {
    return end_read();
  }
  const ByteView header = input.first(kHeaderBytes);
  const std::size_t sealed_bytes = read_big_endian(header.last(2));
  if (header[0] != SSL3_RT_APPLICATION_DATA || sealed_bytes < kTrailerBytes ||
      sealed_bytes > kMaxContentBytes + kTrailerBytes) {
    return fail(fmt::format("invalid record of type {} and {} bytes", header[0], sealed_bytes));
  }
  if (input.size() < kHeaderBytes + sealed_bytes) {
    return end_read();
  }
  Buffer record = Buffer::allocate(sealed_bytes - AesGcm::kTagBytes);
  prefetch_bytes(record.view());
  if (!reading_key_.get_cipher().open_message(reading_key_.take_nonce(), header,
                                              input.subspan(kHeaderBytes, sealed_bytes),
                                              record.mutable_view().data())) {
    return fail("a record failed authentication");
  }
  input = input.subspan(kHeaderBytes + sealed_bytes);

  // The content is followed by its type, and then by any number of zeros.
  std::size_t content_bytes = record.size() - 1;
  while (content_bytes > 0 && record.data()[content_bytes] == 0) {
    --content_bytes;
  }
  const std::uint8_t content_type = record.data()[content_bytes];
  plaintext = {};
  const bool has_data = content_type == SSL3_RT_APPLICATION_DATA && content_bytes > 0;
  records_without_data_ = has_data ? 0 : records_without_data_ + 1;
  if (records_without_data_ > kMaxRecordsWithoutData) {
    return fail(
        fmt::format("more than {} consecutive records without application data", kMaxRecordsWithoutData));
  }
  if (content_type == SSL3_RT_HANDSHAKE && content_bytes > 0) {
    return handle_handshake_fragment(record.view().first(content_bytes));
  }
  if (content_type == SSL3_RT_ALERT && content_bytes == 2 && handshake_bytes_.empty()) {
    return handle_alert(record.view().first(content_bytes));
  }
  if (content_type != SSL3_RT_APPLICATION_DATA || !handshake_bytes_.empty()) {
    return fail(fmt::format("unexpected record with content type {}", content_type));
  }
  plaintext = record.slice(0, content_bytes);
  return TlsStatus::kOk;
}

TlsStatus RecordLayer::handle_alert(ByteView content) {
  if (content[1] == SSL3_AD_CLOSE_NOTIFY) {
    return TlsStatus::kClosed;
  }
  // Not an error: close_notify follows it (RFC 8446, section 6.1).
  if (content[1] == SSL_AD_USER_CANCELLED) {
    return TlsStatus::kOk;
  }
  return fail(fmt::format("the peer sent the alert \"{}\"", SSL_alert_desc_string_long(content[1])));
}

TlsStatus RecordLayer::handle_handshake_fragment(ByteView content) {
  handshake_bytes_ += to_string_view(content);
  while (handshake_bytes_.size() >= kHandshakeHeaderBytes) {
    const ByteView bytes = to_bytes(handshake_bytes_);
    const std::size_t message_bytes = kHandshakeHeaderBytes + read_big_endian(bytes.subspan(1, 3));
    // A KeyUpdate must end its record, because the next record has another key.
    const bool is_key_update =
        bytes[0] == SSL3_MT_KEY_UPDATE && message_bytes == kKeyUpdate.size() && bytes.size() <= message_bytes;
    // Sessions are never resumed, so a client discards tickets. A server never receives one.
    const bool is_ticket =
        !is_server_ && bytes[0] == SSL3_MT_NEWSESSION_TICKET && message_bytes <= kMaxHandshakeMessageBytes;
    if (!is_key_update && !is_ticket) {
      return fail(
          fmt::format("unexpected handshake message of type {} and {} bytes", bytes[0], message_bytes));
    }
    if (bytes.size() < message_bytes) {
      break;
    }
    if (is_key_update) {
      if (bytes.back() > SSL_KEY_UPDATE_REQUESTED || ++key_updates_in_read_ > kMaxKeyUpdatesPerRead) {
        return fail("invalid or excessive KeyUpdate");
      }
      is_key_update_requested_ = is_key_update_requested_ || bytes.back() == SSL_KEY_UPDATE_REQUESTED;
      reading_key_.update_secret();
    }
    handshake_bytes_.erase(0, message_bytes);
  }
  return TlsStatus::kOk;
}

TlsStatus RecordLayer::end_read() {
  key_updates_in_read_ = 0;
  return TlsStatus::kNeedsInput;
}

TlsStatus RecordLayer::fail(std::string error) {
  error_ = std::move(error);
  return TlsStatus::kFailed;
}

bool RecordLayer::seal_records(SendQueue& queue, OutputCursor& output) {
  while (queue.get_byte_count() > 0 && output.get_free_space().size() >= kMinFreeBytes) {
    if (is_key_update_requested_ || writing_key_.get_record_count() >= max_records_per_key_) {
      seal_record(SSL3_RT_HANDSHAKE, kKeyUpdate, output);
      writing_key_.update_secret();
      is_key_update_requested_ = false;
    }
    std::size_t remaining_bytes = std::min(queue.get_byte_count(), max_content_bytes_);
    start_record(remaining_bytes, output);
    while (remaining_bytes > 0) {
      const ByteView fragment = queue.get_front().first(std::min(queue.get_front().size(), remaining_bytes));
      append_content(fragment, output);
      remaining_bytes -= fragment.size();
      queue.consume(fragment.size());
    }
    finish_record(SSL3_RT_APPLICATION_DATA, output);
  }
  return true;
}

void RecordLayer::seal_close_notification(OutputCursor& output) {
  seal_record(SSL3_RT_ALERT, kCloseNotification, output);
}

void RecordLayer::seal_record(std::uint8_t content_type, ByteView content, OutputCursor& output) {
  start_record(content.size(), output);
  append_content(content, output);
  finish_record(content_type, output);
}

void RecordLayer::start_record(std::size_t content_bytes, OutputCursor& output) {
  const std::size_t sealed_bytes = content_bytes + kTrailerBytes;
  const std::array<std::uint8_t, kHeaderBytes> header = {
      SSL3_RT_APPLICATION_DATA, TLS1_2_VERSION_MAJOR, TLS1_2_VERSION_MINOR,
      static_cast<std::uint8_t>(sealed_bytes >> 8U), static_cast<std::uint8_t>(sealed_bytes)};
  std::copy(header.begin(), header.end(), output.get_free_space().begin());
  output.size += header.size();
  writing_key_.get_cipher().start_sealing(writing_key_.take_nonce(), header);
}

void RecordLayer::append_content(ByteView content, OutputCursor& output) {
  prefetch_bytes(content);
  writing_key_.get_cipher().seal_fragment(content, output.get_free_space().data());
  output.size += content.size();
}

void RecordLayer::finish_record(std::uint8_t content_type, OutputCursor& output) {
  append_content({&content_type, 1}, output);
  writing_key_.get_cipher().finish_sealing(output.get_free_space().data());
  output.size += AesGcm::kTagBytes;
}

}  // namespace privacy_relay
