#include "foundation/security/hmac.h"

#include <openssl/core_names.h>
#include <openssl/params.h>

#include <array>

#include "foundation/base/types.h"
#include "foundation/security/openssl_support.h"

namespace privacy_relay {
namespace {

Owned<EVP_MAC_CTX, EVP_MAC_CTX_free> create_context() {
  const Owned<EVP_MAC, EVP_MAC_free> algorithm(EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr));
  Owned<EVP_MAC_CTX, EVP_MAC_CTX_free> context(algorithm ? EVP_MAC_CTX_new(algorithm.get()) : nullptr);
  std::string digest_name = OSSL_DIGEST_NAME_SHA2_256;
  const std::array parameters = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  check_openssl(context && EVP_MAC_CTX_set_params(context.get(), parameters.data()) == 1,
                "create an HMAC context");
  return context;
}

}  // namespace

std::string compute_hmac(std::string_view key, std::string_view message) {
  // HMAC() fetches both algorithms in each call, under locks that all threads share.
  thread_local const auto context = create_context();
  std::string code(kHmacBytes, '\0');
  // A null key would select that of the previous call.
  const ByteView key_bytes = to_bytes(key.empty() ? "" : key);
  check_openssl(EVP_MAC_init(context.get(), key_bytes.data(), key_bytes.size(), nullptr) == 1 &&
                    EVP_MAC_update(context.get(), to_bytes(message).data(), message.size()) == 1 &&
                    EVP_MAC_final(context.get(), reinterpret_cast<unsigned char*>(code.data()), nullptr,
                                  code.size()) == 1,
                "compute an HMAC");
  return code;
}

}  // namespace privacy_relay
