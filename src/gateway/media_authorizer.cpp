#include "gateway/media_authorizer.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/rand.h>

#include <nlohmann/json.hpp>

#include "foundation/http/router.h"
#include "foundation/security/openssl_support.h"
#include "gateway/srt_credential.h"
#include "media/ingest/control_socket.h"
#include "protocol/stream_token.h"

namespace privacy_relay::gateway {
namespace {

constexpr int kSecretBytes = 16;
constexpr std::size_t kMaxQuotedBytes = 64;
constexpr const char* kPathDenial = "the path must be live/CREATOR_ID";

struct MediaRequest {
  explicit MediaRequest(std::string_view body) : json(nlohmann::json::parse(body, nullptr, false)) {}

  [[nodiscard]] std::string get_field(const char* key) const {
    return json.contains(key) && json[key].is_string() ? json[key].get<std::string>() : "";
  }

  // HTTP also has a bearer token.
  [[nodiscard]] std::string get_token() const {
    return query.contains("token") ? query.at("token") : get_field("token");
  }

  [[nodiscard]] bool has_secret(const std::string& secret) const {
    return !secret.empty() && is_same_stream_token(secret, get_token());
  }

  // An invalid path may contain the token.
  [[nodiscard]] Denial create_denial(std::string cause) const {
    return {fmt::format("{:?} from {:?}{}", get_field("protocol").substr(0, kMaxQuotedBytes),
                        get_field("ip").substr(0, kMaxQuotedBytes),
                        creator ? fmt::format(" for creator {}", to_integer(*creator)) : ""),
            std::move(cause)};
  }

  nlohmann::json json;
  std::map<std::string, std::string> query = parse_query(get_field("query"));
  std::optional<CreatorId> creator = parse_media_path(get_field("path"));
};

// A backend limits one creator with the claim `policy`. Any value but "strangers" does. `token` is valid.
bool permits_strangers(const std::string& token) {
  const std::vector<std::string> segments = absl::StrSplit(token, '.');
  std::string text;
  absl::WebSafeBase64Unescape(segments.at(1), &text);
  const nlohmann::json claims = nlohmann::json::parse(text, nullptr, false);
  return claims.is_object() && (!claims.contains("policy") || claims["policy"] == "strangers");
}

}  // namespace

std::string generate_codec_secret() {
  std::string secret(kSecretBytes, '\0');
  check_openssl(RAND_priv_bytes(reinterpret_cast<unsigned char*>(secret.data()), kSecretBytes) == 1,
                "generate a secret");
  return absl::BytesToHexString(secret);
}

Decision authorize_phone_side(std::string_view body, const TokenAuthority& tokens, const Config& config,
                              const std::string& decoder_secret) {
  MediaRequest request(body);
  if (!request.creator) {
    return request.create_denial(kPathDenial);
  }
  if (request.get_field("action") != "publish") {
    return request.get_field("action") == "read" && request.has_secret(decoder_secret)
               ? Decision(Permission{})
               : request.create_denial("only the gateway may read from the phones' server");
  }
  if (request.get_field("protocol") == "rtsp") {
    return request.create_denial("the RTSP port is only for the gateway's decoders");
  }
  const bool is_srt = request.get_field("protocol") == ingest::kSrtProtocol;
  const std::optional<std::string> token =
      is_srt ? recover_token(tokens, request.get_token()) : request.get_token();
  if (!token) {
    return request.create_denial("the stream ID is not derived from a publish token of this cluster");
  }
  if (auto denial = tokens.find_denial(*token, Action::kPublish, *request.creator)) {
    return request.create_denial(std::move(*denial));
  }
  const std::string& policy = request.query["policy"];
  const bool is_token_limited = !permits_strangers(*token);
  if (policy == "strangers" && is_token_limited) {
    return request.create_denial("policy=strangers is not permitted by the token's claim policy");
  }
  if (policy == "strangers" && config.video.policy != MaskingPolicy::kStrangers) {
    return request.create_denial(
        R"(policy=strangers is not permitted, because video.policy is "creator_only")");
  }
  if (!policy.empty() && policy != "creator_only" && policy != "strangers") {
    return request.create_denial("the query parameter policy must be creator_only or strangers");
  }
  return PhoneRequest{.creator = *request.creator,
                      .policy = policy == "creator_only" || is_token_limited ? MaskingPolicy::kCreatorOnly
                                                                             : config.video.policy,
                      .connection_id = request.get_field("id"),
                      .srt_passphrase = is_srt ? derive_srt_credential(*token).passphrase : ""};
}

Decision authorize_viewer_side(std::string_view body, const Authorizer& tokens, const Config& config,
                               const std::function<std::string()>& get_encoder_secret) {
  const MediaRequest request(body);
  if (!request.creator) {
    return request.create_denial(kPathDenial);
  }
  if (request.get_field("action") != "read") {
    return request.get_field("action") == "publish" && request.has_secret(get_encoder_secret())
               ? Decision(Permission{})
               : request.create_denial("only the gateway may publish to the viewers' server");
  }
  // Only HlsServer, which checks the tokens itself, can reach the server's HLS socket.
  if (auto denial = config.gateway.are_streams_public || request.get_field("protocol") == "hls"
                        ? std::nullopt
                        : tokens.find_denial(request.get_token(), Action::kSubscribe, *request.creator)) {
    return request.create_denial(std::move(*denial));
  }
  return Permission{};
}

}  // namespace privacy_relay::gateway
