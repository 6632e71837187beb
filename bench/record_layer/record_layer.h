#pragma once

#include <string>

#include "foundation/net/tls_session.h"
#include "traffic_key.h"

namespace privacy_relay {

// What the handshake hands over to the record layer.
struct SessionParameters {
  TrafficSecret reading_secret{};
  TrafficSecret writing_secret{};
  // Of outgoing records. A client may lower it with the max_fragment_length extension of RFC 6066.
  std::size_t max_content_bytes = std::size_t{16} << 10U;
  bool is_server = false;
};

// TLS 1.3 record protection (RFC 8446, section 5) after OpenSSL has completed the handshake, which is the
// same division as with kernel TLS. Unlike SSL_read() and SSL_write(), it makes no copy and keeps no buffer.
class RecordLayer {
 public:
  // Below the 2^24.5 full-size records that RFC 8446, section 5.5 allows for one AES-GCM key.
  static constexpr std::uint64_t kMaxRecordsPerKey = std::uint64_t{1} << 23U;
  // A KeyUpdate costs as much as a hundred records of its size, and a peer needs no token to send one.
  static constexpr int kMaxKeyUpdatesPerRead = 8;
  // Consecutive empty records, handshake fragments and user_canceled alerts.
  static constexpr int kMaxRecordsWithoutData = 32;

  RecordLayer(CipherLibrary library, const SessionParameters& parameters,
              std::uint64_t max_records_per_key = kMaxRecordsPerKey);

  // Removes the first record from `input`, if it is complete. With kOk, `plaintext` is its authenticated
  // application data, which may be empty. kNeedsInput ends a read. After kClosed or kFailed it must not be
  // called again.
  [[nodiscard]] TlsStatus open_record(ByteView& input, Buffer& plaintext);
  // Seals records until `queue` is empty or `output` has no room for another one.
  bool seal_records(SendQueue& queue, OutputCursor& output);
  void seal_close_notification(OutputCursor& output);

  // The cause of kFailed.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  void start_record(std::size_t content_bytes, OutputCursor& output);
  void append_content(ByteView content, OutputCursor& output);
  void finish_record(std::uint8_t content_type, OutputCursor& output);
  void seal_record(std::uint8_t content_type, ByteView content, OutputCursor& output);
  [[nodiscard]] TlsStatus handle_alert(ByteView content);
  [[nodiscard]] TlsStatus handle_handshake_fragment(ByteView content);
  [[nodiscard]] TlsStatus end_read();
  [[nodiscard]] TlsStatus fail(std::string error);

  TrafficKey reading_key_;
  TrafficKey writing_key_;
  std::uint64_t max_records_per_key_;
  std::size_t max_content_bytes_;
  bool is_server_;
  bool is_key_update_requested_ = false;
  int key_updates_in_read_ = 0;
  int records_without_data_ = 0;
  // An incomplete post-handshake message.
  std::string handshake_bytes_;
  std::string error_;
};

}  // namespace privacy_relay
