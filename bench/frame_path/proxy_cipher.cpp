// The relay's cipher provider as a module, which bench/peers/openssl.cnf loads into HAProxy and nginx.
#include <openssl/core_dispatch.h>

#include "foundation/security/cipher_provider.h"

// NOLINTNEXTLINE(readability-identifier-naming): OpenSSL looks this name up.
extern "C" int OSSL_provider_init(const OSSL_CORE_HANDLE* handle, const OSSL_DISPATCH* in,
                                  const OSSL_DISPATCH** out, void** provctx) {
  return privacy_relay::initialize_cipher_provider(handle, in, out, provctx);
}
