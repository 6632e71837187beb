#include "gateway/media_authorizer.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/rand.h>

#include <nlohmann/json.hpp>

#include "foundation/http/router.h"
#include "foundation/security/openssl_support.h"
#include "protocol/stream_token.h"

namespace privacy_relay::gateway {
namespace {

constexpr int kSecretBytes = 16;
constexpr std::size_t kMaxQuotedBytes = 64;

std::string generate_secret() {
  std::string secret(kSecretBytes, '\0');
  check_openssl(RAND_priv_bytes(reinterpret_cast<unsigned char*>(secret.data()), kSecretBytes) == 1,
                "generate a secret");
  return absl::BytesToHexString(secret);
}

std::string read_string(const nlohmann::json& request, const char* key) {
  return request.contains(key) && request[key].is_string() ? request[key].get<std::string>() : "";
}

}  // namespace

MediaAuthorizer::MediaAuthorizer(const Authorizer& tokens, const Config& config)
    : tokens_(tokens), config_(config), secrets_{generate_secret(), generate_secret()} {}

MediaAuthorizer::Decision MediaAuthorizer::authorize_request(MediaSide side, std::string_view body) const {
  const nlohmann::json request = nlohmann::json::parse(body, nullptr, false);
  const std::string path = read_string(request, "path");
  const std::string protocol = read_string(request, "protocol");
  const std::string action = read_string(request, "action");
  std::map<std::string, std::string> query = parse_query(read_string(request, "query"));
  // RTMP has only the query, HTTP has a bearer token, and SRT has a password.
  std::string token = query["token"];
  for (const char* key : {"token", "password"}) {
    token = token.empty() ? read_string(request, key) : token;
  }
  const std::optional<CreatorId> creator = parse_media_path(path);
  const auto deny = [&](std::string cause) {
    // An invalid path may contain the token.
    return Denial{fmt::format("{:?} from {:?}{}", protocol.substr(0, kMaxQuotedBytes),
                              read_string(request, "ip").substr(0, kMaxQuotedBytes),
                              creator ? fmt::format(" for creator {}", to_integer(*creator)) : ""),
                  std::move(cause)};
  };
  if (!creator) {
    return deny("the path must be live/CREATOR_ID");
  }
  const bool is_phone_side = side == MediaSide::kPhones;
  if (action != (is_phone_side ? "publish" : "read")) {
    if (action == (is_phone_side ? "read" : "publish") && is_same_stream_token(get_secret(side), token)) {
      return Permission{};
    }
    return deny(is_phone_side ? "only the gateway may read from the phones' server"
                              : "only the gateway may publish to the viewers' server");
  }
  if (!is_phone_side && config_.gateway.are_streams_public) {
    return Permission{};
  }
  if (auto denial =
          tokens_.find_denial(token, is_phone_side ? Action::kPublish : Action::kSubscribe, *creator)) {
    return deny(std::move(*denial));
  }
  if (!is_phone_side) {
    return Permission{};
  }
  PhoneRequest phone{*creator, read_string(request, "id"), config_.video.policy, protocol != "webrtc",
                     protocol == "webrtc" ? "webRTCSession"
                     : protocol == "srt"  ? "srtConn"
                                          : "rtmpsConn"};
  if (query["policy"] == "strangers" && phone.policy != MaskingPolicy::kStrangers) {
    return deny(R"(policy=strangers is not permitted, because video.policy is "creator_only")");
  }
  if (!query["policy"].empty() && query["policy"] != "creator_only" && query["policy"] != "strangers") {
    return deny("the query parameter policy must be creator_only or strangers");
  }
  // The server numbers the packets of an SRT source afresh, so the decoder cannot see all of its losses.
  if (query["policy"] == "creator_only" || protocol == "srt") {
    phone.policy = MaskingPolicy::kCreatorOnly;
  }
  // WHIP asks about requests that publish nothing, before it has a session.
  return phone.connection_id.empty() ? Decision(Permission{}) : phone;
}

}  // namespace privacy_relay::gateway
