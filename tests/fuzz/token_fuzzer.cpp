#include <cstdlib>
#include <jwt/jwt.hpp>

#include "foundation/security/keys.h"
#include "foundation/security/tokens.h"
#include "support/loopback.h"

namespace {

std::string encode_base64url(std::string_view bytes) {
  std::string text = jwt::base64_encode(bytes.data(), bytes.size());
  text.resize(jwt::base64_uri_encode(text.data(), text.size()));
  return text;
}

}  // namespace

// The input is tried as a token, and as the claims of a correctly signed token, which reaches the JSON
// parser.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace privacy_relay;
  static const TokenAuthority authority(get_shared_key_directory());
  static const std::string key = load_token_key(get_shared_key_directory(), Action::kPublish);
  const std::string_view input = to_string_view({data, size});
  if (!authority.find_denial(input, Action::kPublish, CreatorId{7})) {
    std::abort();
  }
  const std::string content =
      encode_base64url(R"({"alg":"HS256","typ":"JWT"})") + "." + encode_base64url(input);
  const std::string token =
      content + "." + encode_base64url(jwt::HMACSign<jwt::algo::HS256>::sign(key, content).first);
  const bool is_permitted = !authority.find_denial(token, Action::kPublish, CreatorId{7});
  if ((is_permitted && !authority.find_denial(token, Action::kPublish, CreatorId{8})) ||
      !authority.find_denial(token, Action::kFace, CreatorId{7})) {
    std::abort();
  }
  return 0;
}
