#pragma once

#include "aes_gcm.h"

namespace privacy_relay {

// An application traffic secret of TLS_AES_128_GCM_SHA256.
using TrafficSecret = std::array<std::uint8_t, 32>;

// The key and record counter of one direction of a TLS 1.3 session (RFC 8446, sections 5.3 and 7).
class TrafficKey {
 public:
  TrafficKey(CipherLibrary library, const TrafficSecret& secret);
  // A copy would repeat nonces.
  TrafficKey(const TrafficKey&) = delete;
  TrafficKey& operator=(const TrafficKey&) = delete;
  ~TrafficKey();

  [[nodiscard]] AesGcm& get_cipher() { return *cipher_; }
  // Each call counts one record.
  [[nodiscard]] AesGcm::Nonce take_nonce();
  [[nodiscard]] std::uint64_t get_record_count() const { return record_count_; }
  // Advances to the next generation, as a KeyUpdate message announces.
  void update_secret();

 private:
  void derive_key();

  std::unique_ptr<AesGcm> cipher_;
  std::uint64_t record_count_ = 0;
  AesGcm::Nonce initialization_vector_{};
  CipherLibrary library_;
  TrafficSecret secret_;
};

}  // namespace privacy_relay
