#include "net/aes_gcm.h"

#include <openssl/crypto.h>

#include <stdexcept>

#include "security/openssl_support.h"

#if defined(__x86_64__)
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#endif

namespace privacy_relay {
namespace {

class OpenSslAesGcm final : public AesGcm {
 public:
  explicit OpenSslAesGcm(const Key& key) {
    check_openssl(
        context_ && EVP_EncryptInit_ex2(context_.get(), EVP_aes_128_gcm(), key.data(), nullptr, nullptr) == 1,
        "initialize AES-GCM");
  }

  void start_sealing(const Nonce& nonce, ByteView associated_data) override {
    check_openssl(EVP_EncryptInit_ex2(context_.get(), nullptr, nullptr, nonce.data(), nullptr) == 1,
                  "set a nonce");
    seal_fragment(associated_data, nullptr);
  }

  void seal_fragment(ByteView plaintext, std::uint8_t* ciphertext) override {
    check_openssl(process_bytes(plaintext, ciphertext), "encrypt");
  }

  void finish_sealing(std::uint8_t* tag) override {
    int size = 0;
    check_openssl(EVP_EncryptFinal_ex(context_.get(), tag, &size) == 1 &&
                      EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1,
                  "compute a tag");
  }

  bool open_message(const Nonce& nonce, ByteView associated_data, ByteView sealed,
                    std::uint8_t* plaintext) override {
    int size = 0;
    return EVP_DecryptInit_ex2(context_.get(), nullptr, nullptr, nonce.data(), nullptr) == 1 &&
           EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes,
                               const_cast<std::uint8_t*>(sealed.last(kTagBytes).data())) == 1 &&
           process_bytes(associated_data, nullptr) &&
           process_bytes(sealed.first(sealed.size() - kTagBytes), plaintext) &&
           EVP_DecryptFinal_ex(context_.get(), plaintext, &size) == 1;
  }

 private:
  // A null `output` makes `input` associated data.
  bool process_bytes(ByteView input, std::uint8_t* output) {
    int size = 0;
    return EVP_CipherUpdate(context_.get(), output, &size, input.data(), static_cast<int>(input.size())) == 1;
  }

  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
};

#if defined(__x86_64__)

// Uses the VAES instructions, which OpenSSL 3.0 does not: see journal/tls-records.md.
class IpsecMbAesGcm final : public AesGcm {
 public:
  explicit IpsecMbAesGcm(const Key& key) { functions_.gcm128_pre(key.data(), &key_schedule_); }
  ~IpsecMbAesGcm() override {
    OPENSSL_cleanse(&key_schedule_, sizeof(key_schedule_));
    OPENSSL_cleanse(&context_, sizeof(context_));
  }

  void start_sealing(const Nonce& nonce, ByteView associated_data) override {
    functions_.gcm128_init(&key_schedule_, &context_, nonce.data(), associated_data.data(),
                           associated_data.size());
  }

  void seal_fragment(ByteView plaintext, std::uint8_t* ciphertext) override {
    functions_.gcm128_enc_update(&key_schedule_, &context_, ciphertext, plaintext.data(), plaintext.size());
  }

  void finish_sealing(std::uint8_t* tag) override {
    functions_.gcm128_enc_finalize(&key_schedule_, &context_, tag, kTagBytes);
  }

  bool open_message(const Nonce& nonce, ByteView associated_data, ByteView sealed,
                    std::uint8_t* plaintext) override {
    std::array<std::uint8_t, kTagBytes> tag{};
    functions_.gcm128_dec(&key_schedule_, &context_, plaintext, sealed.data(), sealed.size() - kTagBytes,
                          nonce.data(), associated_data.data(), associated_data.size(), tag.data(),
                          tag.size());
    return CRYPTO_memcmp(tag.data(), sealed.last(kTagBytes).data(), kTagBytes) == 0;
  }

 private:
  // The manager serves only as the table of functions for this CPU, so threads can share it.
  static const IMB_MGR& get_functions() {
    static const IMB_MGR* const manager = [] {
      Owned<IMB_MGR, free_mb_mgr> result(alloc_mb_mgr(0));
      if (result) {
        init_mb_mgr_auto(result.get(), nullptr);
      }
      if (!result || imb_get_errno(result.get()) != 0) {
        throw std::runtime_error("cannot initialize libIPSec_MB, which requires a CPU with AES-NI");
      }
      return result.release();
    }();
    return *manager;
  }

  const IMB_MGR& functions_ = get_functions();
  gcm_context_data context_{};
  alignas(64) gcm_key_data key_schedule_{};
};

#endif

}  // namespace

std::unique_ptr<AesGcm> create_aes_gcm([[maybe_unused]] CipherLibrary library, const AesGcm::Key& key) {
#if defined(__x86_64__)
  if (library == CipherLibrary::kFastest) {
    return std::make_unique<IpsecMbAesGcm>(key);
  }
#endif
  return std::make_unique<OpenSslAesGcm>(key);
}

}  // namespace privacy_relay
