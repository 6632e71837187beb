#pragma once

#include <string>

#include "foundation/net/tls_session.h"
#include "foundation/security/traffic_key.h"

namespace privacy_relay {

// TLS 1.3 record protection (RFC 8446, section 5) between two authenticated nodes, after libssl's handshake.
// That is the same division as with kernel TLS, and the peer may use any TLS library. Unlike SSL_read() and
// SSL_write(), it copies no payload. See journal/node-record-layer.md.
//
// The methods are those of TlsSession.
class RecordLayer {
 public:
  // A KeyUpdate costs as much as a hundred records of its size.
  static constexpr int kMaxKeyUpdatesPerRead = 8;
  // Consecutive empty records, handshake fragments and user_canceled alerts.
  static constexpr int kMaxRecordsWithoutData = 32;

  RecordLayer(const TrafficSecrets& secrets, bool is_server, std::uint64_t max_records_per_key);

  [[nodiscard]] TlsStatus open_record(ByteView& input, Buffer& plaintext, OutputCursor& output);
  void seal_records(SendQueue& queue, OutputCursor& output);
  void seal_close_notification(OutputCursor& output);

  [[nodiscard]] ByteView get_reading_key_memory() const { return reading_key_.get_memory(); }
  [[nodiscard]] ByteView get_sealing_key_memory() const { return writing_key_.get_memory(); }
  [[nodiscard]] bool has_partial_record() const { return !partial_record_.empty(); }
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  // Moves bytes from `input` to `partial_record_` until that has `byte_count`, and returns whether it has.
  [[nodiscard]] bool fill_partial_record(ByteView& input, std::size_t byte_count);
  [[nodiscard]] TlsStatus decrypt_record(ByteView record, Buffer& plaintext, OutputCursor& output);
  [[nodiscard]] TlsStatus handle_control_record(std::uint8_t content_type, ByteView content,
                                                OutputCursor& output);
  [[nodiscard]] TlsStatus handle_handshake_fragment(ByteView content, OutputCursor& output);
  [[nodiscard]] TlsStatus end_read();
  [[nodiscard]] TlsStatus fail(std::uint8_t alert, std::string error, OutputCursor& output);

  // Appends the header, and returns the position of the content.
  [[nodiscard]] std::uint8_t* start_record(std::size_t content_bytes, OutputCursor& output);
  void seal_data_record(SendQueue& queue, OutputCursor& output);
  void seal_control_record(std::uint8_t content_type, ByteView content, OutputCursor& output);
  void count_record(OutputCursor& output);
  void update_writing_key(std::uint8_t request, OutputCursor& output);

  TrafficKey reading_key_;
  TrafficKey writing_key_;
  // Records in both directions since the last request for a key update.
  std::uint64_t record_count_ = 0;
  std::uint64_t max_records_per_key_;
  bool is_server_;
  bool is_key_update_requested_ = false;
  int key_updates_in_read_ = 0;
  int records_without_data_ = 0;
  std::vector<std::uint8_t> partial_record_;
  std::string handshake_bytes_;  // An incomplete post-handshake message.
  std::string error_;
};

}  // namespace privacy_relay
