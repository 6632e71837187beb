#pragma once

#include <absl/functional/function_ref.h>
#include <openssl/bio.h>

#include <optional>
#include <string>

#include "foundation/base/prefetch.h"
#include "foundation/net/send_queue.h"
#include "foundation/security/tls_context.h"

namespace privacy_relay {

// Appends to memory that the caller owns.
struct OutputCursor {
  MutableByteView storage;
  std::size_t size = 0;
  // If it is set and the queue fits into one record of libssl, that goes here and is not copied to `storage`.
  std::optional<absl::FunctionRef<void(ByteView)>> send_only_record;

  [[nodiscard]] MutableByteView get_free_space() const { return storage.subspan(size); }
  [[nodiscard]] ByteView get_content() const { return storage.first(size); }
};

enum class TlsStatus : std::uint8_t { kOk, kNeedsInput, kClosed, kFailed };

class RecordLayer;
struct TrafficSecrets;

// One end of a TLS connection, without I/O: the caller moves bytes between it and the socket. libssl does all
// of it, except that a RecordLayer takes over after a handshake between two nodes that carry frames.
// Every method appends to `output` what must be sent to the peer, which may be an alert after a failure.
class TlsSession {
 public:
  // Below the 2^24.5 full-size records that RFC 8446, section 5.5 allows for one AES-GCM key.
  static constexpr std::uint64_t kMaxRecordsPerKey = std::uint64_t{1} << 23U;
  // Several times a ClientHello with post-quantum key shares and a certificate chain together.
  static constexpr std::size_t kMaxHandshakeBytes = std::size_t{32} << 10U;

  explicit TlsSession(SslPointer session, std::uint64_t max_records_per_key = kMaxRecordsPerKey);
  TlsSession(TlsSession&& other) noexcept;
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // Removes from `input` what it consumes. After kOk, the rest of `input` is for open_record().
  [[nodiscard]] TlsStatus continue_handshake(ByteView& input, OutputCursor& output);

  // Removes up to one record from `input`. With kOk, `plaintext` is its application data, which may be empty.
  // kNeedsInput has consumed all of `input`. After kClosed or kFailed it must not be called again.
  [[nodiscard]] TlsStatus open_record(ByteView& input, Buffer& plaintext, OutputCursor& output);
  // Seals records until `queue` is empty or `output` has no room for another one. Returns false on failure.
  [[nodiscard]] bool seal_records(SendQueue& queue, OutputCursor& output);
  void seal_close_notification(OutputCursor& output);
  void prefetch_sealing_key() const { prefetch_bytes(sealing_key_memory_); }

  [[nodiscard]] bool has_partial_record() const;
  [[nodiscard]] bool has_record_layer() const { return records_ != nullptr; }
  [[nodiscard]] const SSL* get_native_session() const { return session_.get(); }
  // The cause of a failure.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  static const BIO_METHOD* get_bio_method();
  // Runs a function of libssl, whose BIO reads `input` and writes `output`.
  int call_library(ByteView& input, OutputCursor& output, const auto& function);
  void finish_handshake();
  [[nodiscard]] bool update_keys_if_due(OutputCursor& output);
  [[nodiscard]] TlsStatus fail();

  std::unique_ptr<RecordLayer> records_;
  SslPointer session_;
  std::unique_ptr<TrafficSecrets> secrets_;  // Only during the handshake.
  // Set only during call_library().
  ByteView* input_ = nullptr;
  OutputCursor* output_ = nullptr;
  // Consumed bytes of a record that libssl has not completed.
  std::size_t partial_record_bytes_ = 0;
  // Records in both directions since the last key update.
  std::uint64_t record_count_ = 0;
  std::uint64_t max_records_per_key_;
  std::size_t handshake_bytes_ = 0;
  ByteView sealing_key_memory_;
  std::string error_;
};

}  // namespace privacy_relay
