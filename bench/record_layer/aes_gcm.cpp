#include "aes_gcm.h"

#include <openssl/crypto.h>

#include <stdexcept>

#include "foundation/security/openssl_support.h"
#include "openssl_aes_gcm.h"

#if defined(__x86_64__)
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#endif

namespace privacy_relay {
namespace {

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
  return create_openssl_aes_gcm(key);
}

}  // namespace privacy_relay
