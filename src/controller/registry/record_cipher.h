#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "protocol/runtime.h"

namespace privacy_relay::registry {

// AES-256-GCM for stored values: a 12-byte random nonce, the ciphertext and a 16-byte tag.
// The store key is the associated data, so a value that is copied to another key is rejected.
class RecordCipher {
 public:
  // The AES key is the SHA-256 hash of `secret`. `runtime` supplies the nonces.
  RecordCipher(Runtime& runtime, std::string_view secret);

  [[nodiscard]] std::string encrypt_value(std::string_view store_key, std::string_view plaintext);
  // Returns nullopt if `value` was not encrypted with this secret for `store_key`.
  [[nodiscard]] std::optional<std::string> decrypt_value(std::string_view store_key, std::string_view value);

 private:
  // Starts a new message and encrypts or decrypts `input` into `output`, which has the same size.
  void process_message(bool is_encryption, const unsigned char* nonce, std::string_view store_key,
                       std::string_view input, unsigned char* output);

  Runtime& runtime_;
  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_;
};

}  // namespace privacy_relay::registry
