#pragma once

#include <openssl/bio.h>

#include <string>

#include "net/record_layer.h"
#include "security/tls_context.h"

namespace privacy_relay {

// OpenSSL's TLS handshake without I/O: the caller moves bytes between it and the socket.
class TlsHandshake {
 public:
  explicit TlsHandshake(SslPointer session);
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;
  ~TlsHandshake();

  // Removes from `input` what it consumes. After kOk, the rest of `input` belongs to the RecordLayer.
  [[nodiscard]] TlsStatus continue_handshake(ByteView& input, OutputCursor& output);

  // Both require kOk. No record has been protected with the secrets.
  [[nodiscard]] const SessionParameters& get_parameters() const { return parameters_; }
  [[nodiscard]] Role get_peer_role() const { return privacy_relay::get_peer_role(session_.get()); }
  // The cause of kFailed.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  static const BIO_METHOD* get_bio_method();
  void record_secret(std::string_view line);
  [[nodiscard]] std::string describe_failure() const;

  SslPointer session_;
  SecretCallback on_secret_;
  SessionParameters parameters_;
  int secret_count_ = 0;
  std::string error_;
  // Set only during a call into OpenSSL.
  ByteView* input_ = nullptr;
  OutputCursor* output_ = nullptr;
};

}  // namespace privacy_relay
