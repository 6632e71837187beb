// Answers the question of a media server or of the ingest process whether a client may publish or read. Each
// `body` is the JSON of MediaMTX's authHTTPAddress.
#pragma once

#include <functional>
#include <variant>

#include "foundation/security/tokens.h"
#include "gateway/media_server_config.h"

namespace privacy_relay::gateway {

// A phone with a valid token, which admission may still refuse.
struct PhoneRequest {
  CreatorId creator{};
  MaskingPolicy policy = MaskingPolicy::kCreatorOnly;
  // Empty if the request starts no stream: WHIP's preflight, and SRT's handshake.
  std::string connection_id;
  std::string srt_passphrase;
};

struct Permission {};

struct Denial {
  std::string client;  // For the log. It quotes the client's own text.
  std::string cause;
};

using Decision = std::variant<Permission, Denial, PhoneRequest>;

inline constexpr std::size_t kMaxSecretBytes = 64;

// Lets the gateway's own codec processes read phones, or write for viewers.
[[nodiscard]] std::string generate_codec_secret();

// Only `decoder_secret` permits reading.
[[nodiscard]] Decision authorize_phone_side(std::string_view body, const TokenAuthority& tokens,
                                            const Config& config, const std::string& decoder_secret);
// Only the result of `get_encoder_secret` permits publishing, unless it is empty.
[[nodiscard]] Decision authorize_viewer_side(std::string_view body, const Authorizer& tokens,
                                             const Config& config,
                                             const std::function<std::string()>& get_encoder_secret);

}  // namespace privacy_relay::gateway
