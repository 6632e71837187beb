// SRT sends its stream ID unencrypted, so that has no token. Instead a phone divides the SHA-256 of its
// publish token, in hexadecimal: the first half replaces the token's signature, and the second is the
// passphrase.
#pragma once

#include "foundation/security/tokens.h"

namespace privacy_relay::gateway {

struct SrtCredential {
  std::string identifier;  // Follows the path and a colon in the stream ID.
  std::string passphrase;
};

[[nodiscard]] SrtCredential derive_srt_credential(std::string_view token);
// Returns the token that `identifier` was derived from, or nullopt if this cluster has signed no such token.
[[nodiscard]] std::optional<std::string> recover_token(const TokenAuthority& tokens,
                                                       std::string_view identifier);

}  // namespace privacy_relay::gateway
