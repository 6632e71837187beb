#pragma once

#include <variant>

#include "foundation/security/authorizer.h"
#include "gateway/media_server_config.h"

namespace privacy_relay::gateway {

// A phone with a valid token, which admission may still refuse.
struct PhoneRequest {
  CreatorId creator{};
  std::string connection_id;  // The media server's.
  MaskingPolicy policy = MaskingPolicy::kCreatorOnly;
  bool has_common_clock = false;  // Its protocol stamps sound and pictures on one timeline.
  std::string connection_type;    // That of PhoneConnection.
};

struct Permission {};

struct Denial {
  std::string client;  // For the log. It quotes the client's own text.
  std::string cause;
};

// Answers a media server's question whether a client may publish or read.
class MediaAuthorizer {
 public:
  using Decision = std::variant<Permission, Denial, PhoneRequest>;

  // `tokens` and `config` must outlive this object.
  MediaAuthorizer(const Authorizer& tokens, const Config& config);

  // `body` is the JSON of MediaMTX's authHTTPAddress.
  [[nodiscard]] Decision authorize_request(MediaSide side, std::string_view body) const;
  // Lets the gateway's own codec processes read phones, or write for viewers. Each process has new ones.
  [[nodiscard]] const std::string& get_secret(MediaSide side) const { return secrets_.at(to_integer(side)); }

 private:
  const Authorizer& tokens_;
  const Config& config_;
  std::array<std::string, 2> secrets_;
};

}  // namespace privacy_relay::gateway
