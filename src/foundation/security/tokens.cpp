#include "foundation/security/tokens.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <jwt/jwt.hpp>
#include <stdexcept>

#include "foundation/security/hmac.h"
#include "foundation/security/keys.h"

namespace privacy_relay {
namespace {

constexpr std::string_view kAnySubject = "*";
constexpr std::string_view kAudience = "privacy-relay";
// JWT libraries set nbf to the issuer's time, and the issuer's clock may be ahead of this host's.
constexpr double kNotBeforeLeewaySeconds = 10;
constexpr std::size_t kMaxTokenBytes = 2048;
// The unpadded base64url encoding of an HMAC-SHA256 value.
constexpr std::size_t kSignatureCharacters = 43;

std::int64_t get_unix_time() {
  return std::chrono::system_clock::to_time_t(std::chrono::system_clock::now());
}

// cpp-jwt indexes its base64 table with the input bytes, so it must see only the base64url alphabet.
bool has_compact_form(std::string_view token) {
  constexpr std::string_view kAlphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.";
  return token.size() <= kMaxTokenBytes && token.find_first_not_of(kAlphabet) == std::string_view::npos &&
         std::count(token.begin(), token.end(), '.') == 2 &&
         token.size() - token.rfind('.') == kSignatureCharacters + 1;
}

std::string compute_signature(const std::string& content, const std::string& key) {
  const std::string digest = compute_hmac(key, content);
  std::string signature = jwt::base64_encode(digest.data(), digest.size());
  signature.resize(jwt::base64_uri_encode(signature.data(), signature.size()));
  return signature;
}

// Compares in constant time, and before any JSON is parsed; jwt::decode() does neither.
bool has_valid_signature(const std::string& token, const std::string& key) {
  const std::size_t separator = token.rfind('.');
  const std::string expected = compute_signature(token.substr(0, separator), key);
  return expected.size() == kSignatureCharacters &&
         CRYPTO_memcmp(expected.data(), &token[separator + 1], kSignatureCharacters) == 0;
}

// Returns a discarded value if `segment` does not encode JSON.
nlohmann::json decode_segment(const std::string& segment) {
  return nlohmann::json::parse(jwt::base64_uri_decode(segment.data(), segment.size()), nullptr, false);
}

// RFC 7519, section 4.1.3: the claim is one string or an array of strings.
bool includes_this_audience(const nlohmann::json& audience) {
  return audience.is_array() ? std::find(audience.begin(), audience.end(), kAudience) != audience.end()
                             : audience == kAudience;
}

std::optional<std::string> find_scope_denial(const nlohmann::json& claims, Action action, CreatorId creator) {
  if (claims.contains("aud") && !includes_this_audience(claims["aud"])) {
    return fmt::format("the token's claim aud does not include {:?}", kAudience);
  }
  const std::optional<Action> granted = parse_action(claims.at("action").get<std::string>());
  if (granted != action && (granted != Action::kBackend || action != Action::kFace)) {
    return fmt::format("the token does not permit the action {}", get_action_name(action));
  }
  const auto subject = claims.at("sub").get<std::string>();
  if (action == Action::kAdmin) {
    return subject == kAnySubject
               ? std::nullopt
               : std::optional<std::string>(R"(the claim sub of an admin token must be "*")");
  }
  const bool may_cover_all = granted == Action::kSubscribe || granted == Action::kBackend;
  if ((may_cover_all && subject == kAnySubject) || parse_creator_id(subject) == creator) {
    return std::nullopt;
  }
  return fmt::format("the token is not valid for creator {}", to_integer(creator));
}

std::optional<std::string> find_claim_denial(const nlohmann::json& claims, Action action, CreatorId creator) {
  if (std::optional<std::string> denial = find_scope_denial(claims, action, creator)) {
    return denial;
  }
  const auto now = static_cast<double>(get_unix_time());
  if (claims.value("nbf", 0.0) > now + kNotBeforeLeewaySeconds) {
    return "the token is not valid yet";
  }
  if (claims.at("exp").get<double>() <= now) {
    return std::string(kExpiredTokenDenial);
  }
  return std::nullopt;
}

}  // namespace

TokenAuthority::TokenAuthority(std::filesystem::path key_directory, const std::vector<Action>& actions)
    : key_directory_(std::move(key_directory)), actions_(actions) {
  reload_keys();
}

void TokenAuthority::reload_keys() {
  std::map<Action, std::string> keys;
  for (const Action action : actions_) {
    keys[action] = load_token_key(key_directory_, action);
  }
  const std::lock_guard lock(mutex_);
  keys_ = std::move(keys);
}

std::optional<std::string> TokenAuthority::find_key(Action action) const {
  const std::lock_guard lock(mutex_);
  const auto key = keys_.find(action);
  return key == keys_.end() ? std::nullopt : std::optional(key->second);
}

std::string TokenAuthority::issue_token(Action action, std::optional<CreatorId> creator,
                                        std::chrono::seconds lifetime) const {
  const std::string action_name(get_action_name(action));
  const std::optional<std::string> key = find_key(action);
  if (!key) {
    throw std::invalid_argument(fmt::format("the key for {} tokens is not loaded", action_name));
  }
  if (action == Action::kAdmin && creator) {
    throw std::invalid_argument("an admin token cannot be limited to a creator");
  }
  if ((action == Action::kPublish || action == Action::kFace) && !creator) {
    throw std::invalid_argument(fmt::format("a {} token requires a creator ID", action_name));
  }
  jwt::jwt_object token(jwt::params::algorithm(jwt::algorithm::HS256), jwt::params::secret(*key));
  token.add_claim("sub", creator ? std::to_string(to_integer(*creator)) : std::string(kAnySubject))
      .add_claim("action", action_name)
      .add_claim("exp", get_unix_time() + lifetime.count());
  return token.signature();
}

std::string TokenAuthority::append_signature(Action action, const std::string& content) const {
  return content + "." + compute_signature(content, find_key(action).value());
}

std::optional<std::string> TokenAuthority::find_denial(std::string_view token, Action action,
                                                       CreatorId creator) const {
  if (token.empty()) {
    return "the token is missing";
  }
  if (!has_compact_form(token)) {
    return fmt::format("the token is not an HS256 JWT of at most {} bytes", kMaxTokenBytes);
  }
  const std::string text(token);
  const std::optional<std::string> key = find_key(action);
  if (!key || !has_valid_signature(text, *key)) {
    return fmt::format("the token is not signed with this cluster's key for the action {}",
                       get_action_name(action));
  }
  // jwt::decode() would refuse every typ other than "JWT".
  const std::vector<std::string> segments = absl::StrSplit(text, '.');
  const nlohmann::json header = decode_segment(segments[0]);
  if (!header.contains("alg") || header["alg"] != "HS256") {
    return "the token's algorithm is not HS256";
  }
  // RFC 7515, section 4.1.11: no extension is understood here, so any critical one invalidates the token.
  if (header.contains("crit")) {
    return "the token's header has the parameter crit, and no extension is supported";
  }
  try {
    return find_claim_denial(decode_segment(segments[1]), action, creator);
  } catch (const std::exception&) {
    return "the token must have the string claims sub and action, and the numeric claim exp";
  }
}

std::optional<CreatorId> parse_creator_id(std::string_view text) {
  std::uint64_t value = 0;
  const char* end = text.data() + text.size();
  const auto result = std::from_chars(text.data(), end, value);
  if (result.ec != std::errc{} || result.ptr != end || is_canary_id(CreatorId{value})) {
    return std::nullopt;
  }
  return CreatorId{value};
}

}  // namespace privacy_relay
