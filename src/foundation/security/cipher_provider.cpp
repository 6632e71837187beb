#include "foundation/security/cipher_provider.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <array>
#include <cstring>
#include <mutex>
#include <new>
#include <string_view>

#include "foundation/security/gcm_functions.h"
#include "foundation/security/openssl_support.h"

namespace privacy_relay {
namespace {

thread_local ByteView last_sealing_key_memory;

template <typename Function>
OSSL_DISPATCH make_dispatch_entry(int function_id, Function* function) {
  return {function_id, reinterpret_cast<void (*)()>(function)};
}

#if defined(__x86_64__)

constexpr std::size_t kKeyBytes = 16;
constexpr std::size_t kNonceBytes = 12;
constexpr std::size_t kTagBytes = 16;
constexpr std::size_t kMaxAssociatedBytes = 16;

// One key, and one message at a time: a nonce, optional associated data, the content in one piece, and the
// end. Each message needs a new call with a nonce. The methods return false on any other order or size.
class GcmContext {
 public:
  GcmContext() = default;
  GcmContext(const GcmContext&) = delete;
  GcmContext& operator=(const GcmContext&) = delete;
  ~GcmContext() { OPENSSL_cleanse(this, sizeof(*this)); }

  // A null `key` or `nonce` keeps the previous one.
  bool initialize(bool is_encrypting, const std::uint8_t* key, std::size_t key_bytes,
                  const std::uint8_t* nonce, std::size_t nonce_bytes) {
    const bool keeps_nonce = phase_ == Phase::kHasNonce && is_encrypting == is_encrypting_;
    phase_ = Phase::kIdle;
    if ((key != nullptr && key_bytes != kKeyBytes) || (nonce != nullptr && nonce_bytes != kNonceBytes)) {
      return false;
    }
    if (key != nullptr) {
      functions_->gcm128_pre(key, &key_schedule_);
      has_key_ = true;
    }
    if (nonce != nullptr) {
      std::memcpy(nonce_.data(), nonce, kNonceBytes);
    }
    phase_ = nonce != nullptr || keeps_nonce ? Phase::kHasNonce : Phase::kIdle;
    is_encrypting_ = is_encrypting;
    has_expected_tag_ = false;
    associated_bytes_ = 0;
    return true;
  }

  bool add_associated_data(const std::uint8_t* input, std::size_t byte_count) {
    if (phase_ != Phase::kHasNonce || byte_count > kMaxAssociatedBytes - associated_bytes_) {
      return false;
    }
    std::copy_n(input, byte_count, associated_data_.begin() + associated_bytes_);
    associated_bytes_ += byte_count;
    return true;
  }

  bool process_content(const std::uint8_t* input, std::size_t byte_count, std::uint8_t* output) {
    if (phase_ != Phase::kHasNonce || !has_key_) {
      phase_ = Phase::kIdle;
      return false;
    }
    if (is_encrypting_) {
      last_sealing_key_memory = {reinterpret_cast<const std::uint8_t*>(this), sizeof(*this)};
    }
    gcm_context_data scratch;
    (is_encrypting_ ? functions_->gcm128_enc : functions_->gcm128_dec)(
        &key_schedule_, &scratch, output, input, byte_count, nonce_.data(), associated_data_.data(),
        associated_bytes_, computed_tag_.data(), kTagBytes);
    phase_ = Phase::kProcessed;
    return true;
  }

  // After a decryption, it returns whether the message is authentic.
  bool finish_message() {
    const bool is_valid =
        phase_ == Phase::kProcessed &&
        (is_encrypting_ ||
         (has_expected_tag_ && CRYPTO_memcmp(computed_tag_.data(), expected_tag_.data(), kTagBytes) == 0));
    phase_ = is_valid && is_encrypting_ ? Phase::kSealed : Phase::kIdle;
    return is_valid;
  }

  bool get_parameter(OSSL_PARAM& parameter) const {
    const std::string_view name = parameter.key;
    if (name == OSSL_CIPHER_PARAM_AEAD_TAG) {
      return phase_ == Phase::kSealed && parameter.data_size == kTagBytes &&
             OSSL_PARAM_set_octet_string(&parameter, computed_tag_.data(), kTagBytes) == 1;
    }
    return get_constant(parameter);
  }

  bool set_parameter(const OSSL_PARAM& parameter) {
    const std::string_view name = parameter.key;
    if (name == OSSL_CIPHER_PARAM_AEAD_TAG) {
      has_expected_tag_ = !is_encrypting_ && parameter.data_type == OSSL_PARAM_OCTET_STRING &&
                          parameter.data != nullptr && parameter.data_size == kTagBytes;
      if (has_expected_tag_) {
        std::memcpy(expected_tag_.data(), parameter.data, kTagBytes);
      }
      return has_expected_tag_;
    }
    std::size_t byte_count = 0;
    return name == OSSL_CIPHER_PARAM_AEAD_IVLEN && OSSL_PARAM_get_size_t(&parameter, &byte_count) == 1 &&
           byte_count == kNonceBytes;
  }

  // Leaves an unknown parameter unset, as OpenSSL expects.
  static bool get_constant(OSSL_PARAM& parameter) {
    constexpr std::array<std::pair<std::string_view, std::size_t>, 7> kConstants = {
        {{OSSL_CIPHER_PARAM_IVLEN, kNonceBytes},
         {OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes},
         {OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagBytes},
         {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
         {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
         {OSSL_CIPHER_PARAM_AEAD, 1},
         {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}}};
    const std::string_view name = parameter.key;
    for (const auto& [constant_name, value] : kConstants) {
      if (name == constant_name) {
        return OSSL_PARAM_set_size_t(&parameter, value) == 1;
      }
    }
    return true;
  }

 private:
  enum class Phase : std::uint8_t { kIdle, kHasNonce, kProcessed, kSealed };

  const IMB_MGR* functions_ = find_gcm_functions();
  Phase phase_ = Phase::kIdle;
  bool is_encrypting_ = false;
  bool has_key_ = false;
  bool has_expected_tag_ = false;
  std::array<std::uint8_t, kNonceBytes> nonce_{};
  std::size_t associated_bytes_ = 0;
  std::array<std::uint8_t, kMaxAssociatedBytes> associated_data_{};
  std::array<std::uint8_t, kTagBytes> expected_tag_{};
  std::array<std::uint8_t, kTagBytes> computed_tag_{};
  alignas(64) gcm_key_data key_schedule_{};
};

GcmContext& to_context(void* context) {
  return *static_cast<GcmContext*>(context);
}

// Returns 1 if `handle` accepts each of `parameters`, which may be null.
template <typename Parameter>
int handle_parameters(Parameter* parameters, const auto& handle) {
  for (; parameters != nullptr && parameters->key != nullptr; ++parameters) {
    if (!handle(*parameters)) {
      return 0;
    }
  }
  return 1;
}

void* create_context(void* /*provider_context*/) {
  return new (std::nothrow) GcmContext;
}

void free_context(void* context) {
  delete static_cast<GcmContext*>(context);
}

int get_cipher_parameters(OSSL_PARAM* parameters) {
  return handle_parameters(parameters, GcmContext::get_constant);
}

int get_context_parameters(void* context, OSSL_PARAM* parameters) {
  return handle_parameters(parameters, [&](auto& entry) { return to_context(context).get_parameter(entry); });
}

int set_context_parameters(void* context, const OSSL_PARAM* parameters) {
  return handle_parameters(parameters, [&](auto& entry) { return to_context(context).set_parameter(entry); });
}

template <bool kIsEncrypting>
int initialize_context(void* context, const std::uint8_t* key, std::size_t key_bytes,
                       const std::uint8_t* nonce, std::size_t nonce_bytes, const OSSL_PARAM* parameters) {
  return to_context(context).initialize(kIsEncrypting, key, key_bytes, nonce, nonce_bytes)
             ? set_context_parameters(context, parameters)
             : 0;
}

// A null `output` makes `input` associated data.
int update_context(void* context, std::uint8_t* output, std::size_t* output_bytes, std::size_t capacity,
                   const std::uint8_t* input, std::size_t input_bytes) {
  *output_bytes = input_bytes;
  return static_cast<int>(output == nullptr ? to_context(context).add_associated_data(input, input_bytes)
                                            : capacity >= input_bytes && to_context(context).process_content(
                                                                             input, input_bytes, output));
}

int finish_context(void* context, std::uint8_t* /*output*/, std::size_t* output_bytes,
                   std::size_t /*capacity*/) {
  *output_bytes = 0;
  return static_cast<int>(to_context(context).finish_message());
}

const OSSL_ALGORITHM* find_ciphers() {
  static const std::array functions = {
      make_dispatch_entry(OSSL_FUNC_CIPHER_NEWCTX, create_context),
      make_dispatch_entry(OSSL_FUNC_CIPHER_FREECTX, free_context),
      make_dispatch_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_context<true>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_context<false>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_UPDATE, update_context),
      make_dispatch_entry(OSSL_FUNC_CIPHER_FINAL, finish_context),
      make_dispatch_entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_cipher_parameters),
      make_dispatch_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_context_parameters),
      make_dispatch_entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_context_parameters),
      OSSL_DISPATCH{}};
  static const std::array ciphers = {OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM:2.16.840.1.101.3.4.1.6",
                                                    "provider=ipsec-mb", functions.data(), nullptr},
                                     OSSL_ALGORITHM{}};
  return find_gcm_functions() != nullptr ? ciphers.data() : nullptr;
}

#else

const OSSL_ALGORITHM* find_ciphers() {
  return nullptr;
}

#endif

const OSSL_ALGORITHM* query_operation(void* /*provider_context*/, int operation, int* is_uncacheable) {
  *is_uncacheable = 0;
  return operation == OSSL_OP_CIPHER ? find_ciphers() : nullptr;
}

}  // namespace

int initialize_cipher_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                               const OSSL_DISPATCH** provider_functions, void** provider_context) {
  static const std::array functions = {
      make_dispatch_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, query_operation), OSSL_DISPATCH{}};
  *provider_functions = functions.data();
  *provider_context = nullptr;
  return 1;
}

ByteView get_last_sealing_key_memory() {
  return last_sealing_key_memory;
}

OSSL_LIB_CTX* get_tls_library_context(std::size_t index) {
  // Never freed, because another thread may still close a connection while the process exits.
  static std::array<OSSL_LIB_CTX*, kTlsLibraryContextCount> contexts;
  static std::array<std::once_flag, kTlsLibraryContextCount> flags;
  std::call_once(flags.at(index), [index] {
    OSSL_LIB_CTX* result = OSSL_LIB_CTX_new();
    check_openssl(result != nullptr &&
                      OSSL_PROVIDER_add_builtin(result, "ipsec-mb", initialize_cipher_provider) == 1 &&
                      OSSL_PROVIDER_load(result, "default") != nullptr &&
                      OSSL_PROVIDER_load(result, "ipsec-mb") != nullptr,
                  "load the cipher providers");
    contexts[index] = result;
  });
  return contexts[index];
}

}  // namespace privacy_relay
