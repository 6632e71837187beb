// Calls the provider that EVP would select through its public dispatch table (provider-cipher(7)). That saves
// EVP's parameter lookups for each record.
#include "openssl_aes_gcm.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/provider.h>

#include <string>

#include "foundation/security/openssl_support.h"

namespace privacy_relay {
namespace {

struct ProviderFunctions {
  ProviderFunctions() {
    // Never freed, so that the provider stays loaded.
    cipher = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
    check_openssl(cipher != nullptr, "fetch AES-GCM");
    const OSSL_PROVIDER* provider = EVP_CIPHER_get0_provider(cipher);
    provider_context = OSSL_PROVIDER_get0_provider_ctx(provider);
    int is_uncacheable = 0;
    const OSSL_ALGORITHM* algorithms =
        OSSL_PROVIDER_query_operation(provider, OSSL_OP_CIPHER, &is_uncacheable);
    for (const auto* entry = algorithms; entry != nullptr && entry->algorithm_names != nullptr; ++entry) {
      const std::string names = entry->algorithm_names;
      if (EVP_CIPHER_is_a(cipher, names.substr(0, names.find(':')).c_str()) == 1) {
        read_dispatch_table(entry->implementation);
      }
    }
    OSSL_PROVIDER_unquery_operation(provider, OSSL_OP_CIPHER, algorithms);
    check_openssl(create_context != nullptr && free_context != nullptr && start_encryption != nullptr &&
                      start_decryption != nullptr && update != nullptr && finish != nullptr &&
                      get_parameters != nullptr,
                  "find the provider's AES-GCM functions");
  }

  void read_dispatch_table(const OSSL_DISPATCH* entry) {
    for (; entry->function_id != 0; ++entry) {
      switch (entry->function_id) {
        case OSSL_FUNC_CIPHER_NEWCTX:
          create_context = OSSL_FUNC_cipher_newctx(entry);
          break;
        case OSSL_FUNC_CIPHER_FREECTX:
          free_context = OSSL_FUNC_cipher_freectx(entry);
          break;
        case OSSL_FUNC_CIPHER_ENCRYPT_INIT:
          start_encryption = OSSL_FUNC_cipher_encrypt_init(entry);
          break;
        case OSSL_FUNC_CIPHER_DECRYPT_INIT:
          start_decryption = OSSL_FUNC_cipher_decrypt_init(entry);
          break;
        case OSSL_FUNC_CIPHER_UPDATE:
          update = OSSL_FUNC_cipher_update(entry);
          break;
        case OSSL_FUNC_CIPHER_FINAL:
          finish = OSSL_FUNC_cipher_final(entry);
          break;
        case OSSL_FUNC_CIPHER_GET_CTX_PARAMS:
          get_parameters = OSSL_FUNC_cipher_get_ctx_params(entry);
          break;
        default:
          break;
      }
    }
  }

  const EVP_CIPHER* cipher = nullptr;
  void* provider_context = nullptr;
  OSSL_FUNC_cipher_newctx_fn* create_context = nullptr;
  OSSL_FUNC_cipher_freectx_fn* free_context = nullptr;
  OSSL_FUNC_cipher_encrypt_init_fn* start_encryption = nullptr;
  OSSL_FUNC_cipher_decrypt_init_fn* start_decryption = nullptr;
  OSSL_FUNC_cipher_update_fn* update = nullptr;
  OSSL_FUNC_cipher_final_fn* finish = nullptr;
  OSSL_FUNC_cipher_get_ctx_params_fn* get_parameters = nullptr;
};

const ProviderFunctions& get_provider_functions() {
  static const ProviderFunctions functions;
  return functions;
}

std::array<OSSL_PARAM, 2> describe_tag(std::uint8_t* tag) {
  return {{OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, tag, AesGcm::kTagBytes), OSSL_PARAM_END}};
}

class OpenSslAesGcm final : public AesGcm {
 public:
  explicit OpenSslAesGcm(const Key& key) {
    check_openssl(context_ && functions_.start_encryption(context_.get(), key.data(), key.size(), nullptr, 0,
                                                          nullptr) == 1,
                  "initialize AES-GCM");
  }

  void start_sealing(const Nonce& nonce, ByteView associated_data) override {
    check_openssl(
        functions_.start_encryption(context_.get(), nullptr, 0, nonce.data(), nonce.size(), nullptr) == 1,
        "set a nonce");
    seal_fragment(associated_data, nullptr);
  }

  void seal_fragment(ByteView plaintext, std::uint8_t* ciphertext) override {
    check_openssl(process_bytes(plaintext, ciphertext), "encrypt");
  }

  void finish_sealing(std::uint8_t* tag) override {
    check_openssl(
        finish_message() && functions_.get_parameters(context_.get(), describe_tag(tag).data()) == 1,
        "compute a tag");
  }

  bool open_message(const Nonce& nonce, ByteView associated_data, ByteView sealed,
                    std::uint8_t* plaintext) override {
    const auto expected_tag = describe_tag(const_cast<std::uint8_t*>(sealed.last(kTagBytes).data()));
    return functions_.start_decryption(context_.get(), nullptr, 0, nonce.data(), nonce.size(),
                                       expected_tag.data()) == 1 &&
           process_bytes(associated_data, nullptr) &&
           process_bytes(sealed.first(sealed.size() - kTagBytes), plaintext) && finish_message();
  }

 private:
  // A null `output` makes `input` associated data.
  bool process_bytes(ByteView input, std::uint8_t* output) {
    std::size_t size = 0;
    return functions_.update(context_.get(), output, &size, input.size(), input.data(), input.size()) == 1;
  }

  // After a decryption, it returns whether the tag is correct.
  bool finish_message() {
    std::size_t size = 0;
    return functions_.finish(context_.get(), nullptr, &size, 0) == 1;
  }

  const ProviderFunctions& functions_ = get_provider_functions();
  std::unique_ptr<void, OSSL_FUNC_cipher_freectx_fn*> context_{
      functions_.create_context(functions_.provider_context), functions_.free_context};
};

}  // namespace

std::unique_ptr<AesGcm> create_openssl_aes_gcm(const AesGcm::Key& key) {
  return std::make_unique<OpenSslAesGcm>(key);
}

}  // namespace privacy_relay
