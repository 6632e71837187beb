// An OpenSSL provider (provider-cipher(7)) that gives libssl the AES-128-GCM of Intel's IPsec multi-buffer
// library. That library uses the VAES instructions, which OpenSSL 3.0 lacks. libssl still does all of TLS.
// See journal/cipher-provider.md.
#pragma once

#include <openssl/core.h>
#include <openssl/types.h>

#include "foundation/base/types.h"

namespace privacy_relay {

// The property query that prefers the provider's cipher.
inline constexpr const char* kCipherProviderQuery = "?provider=ipsec-mb";

// The provider's entry point. It offers no algorithm on a processor without AES-NI. Its cipher
// supports only the calls of TLS 1.3, and fails on any others.
int initialize_cipher_provider(const OSSL_CORE_HANDLE* core, const OSSL_DISPATCH* core_functions,
                               const OSSL_DISPATCH** provider_functions, void** provider_context);

// A handshake takes a context's locks hundreds of times. On four threads that share one it costs 35% more.
inline constexpr std::size_t kTlsLibraryContextCount = 8;

// Returns a library context that holds this provider and OpenSSL's default one. It is not the process's
// default context, so libcurl, libav and the application never select this cipher. `index` is below
// kTlsLibraryContextCount. Thread-safe.
[[nodiscard]] OSSL_LIB_CTX* get_tls_library_context(std::size_t index = 0);

// Returns the memory of the key that this thread has last encrypted with, or an empty view. It may have been
// freed, so it is only for prefetching.
[[nodiscard]] ByteView get_last_sealing_key_memory();

}  // namespace privacy_relay
