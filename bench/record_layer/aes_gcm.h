#pragma once

#include <array>
#include <memory>

#include "foundation/base/types.h"

namespace privacy_relay {

// kFastest is Intel's IPsec multi-buffer library on x86-64, and OpenSSL elsewhere.
enum class CipherLibrary : std::uint8_t { kFastest, kOpenSsl };

// AES-128-GCM with one key, for either sealing or opening.
class AesGcm {
 public:
  static constexpr std::size_t kTagBytes = 16;
  using Key = std::array<std::uint8_t, 16>;
  using Nonce = std::array<std::uint8_t, 12>;

  virtual ~AesGcm() = default;

  // One message is start_sealing(), any number of seal_fragment() and finish_sealing().
  virtual void start_sealing(const Nonce& nonce, ByteView associated_data) = 0;
  virtual void seal_fragment(ByteView plaintext, std::uint8_t* ciphertext) = 0;
  virtual void finish_sealing(std::uint8_t* tag) = 0;

  // `sealed` is the ciphertext followed by the tag. If it returns false, `plaintext` must not be used.
  [[nodiscard]] virtual bool open_message(const Nonce& nonce, ByteView associated_data, ByteView sealed,
                                          std::uint8_t* plaintext) = 0;
};

[[nodiscard]] std::unique_ptr<AesGcm> create_aes_gcm(CipherLibrary library, const AesGcm::Key& key);

}  // namespace privacy_relay
