// A stream token permits one action on one stream, for as long as the stream exists. A client receives it
// after its own token was accepted, so that it can follow the stream to another relay after that has expired.
#pragma once

#include <openssl/crypto.h>

#include <string_view>

namespace privacy_relay {

// Compares in constant time. An empty `expected` token matches nothing.
[[nodiscard]] inline bool is_same_stream_token(std::string_view expected, std::string_view actual) {
  return !expected.empty() && expected.size() == actual.size() &&
         CRYPTO_memcmp(expected.data(), actual.data(), expected.size()) == 0;
}

}  // namespace privacy_relay
