#include "gateway/srt_credential.h"

#include <absl/strings/escaping.h>
#include <openssl/sha.h>

#include "protocol/stream_token.h"

namespace privacy_relay::gateway {
namespace {

std::string remove_signature(std::string_view token) {
  return std::string(token.substr(0, token.rfind('.')));
}

}  // namespace

SrtCredential derive_srt_credential(std::string_view token) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(token.data()), token.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  const std::string digits = absl::BytesToHexString(digest);
  return {remove_signature(token) + "." + digits.substr(0, digest.size()), digits.substr(digest.size())};
}

std::optional<std::string> recover_token(const TokenAuthority& tokens, std::string_view identifier) {
  std::string token = tokens.append_signature(Action::kPublish, remove_signature(identifier));
  return is_same_stream_token(derive_srt_credential(token).identifier, identifier) ? std::optional(token)
                                                                                   : std::nullopt;
}

}  // namespace privacy_relay::gateway
