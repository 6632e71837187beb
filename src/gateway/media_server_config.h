// The two MediaMTX processes of a gateway's host. Neither knows the other's address or secret.
#pragma once

#include <optional>
#include <string>

#include "foundation/config/config.h"

namespace privacy_relay::gateway {

enum class MediaSide : std::uint8_t { kPhones, kViewers };

[[nodiscard]] constexpr std::string_view get_name(MediaSide side) {
  return side == MediaSide::kPhones ? "phones" : "viewers";
}

// Holds the servers' configuration files and API sockets. Only its owner may enter it.
[[nodiscard]] std::filesystem::path get_media_directory(const Config& config);
[[nodiscard]] std::filesystem::path create_media_directory(const Config& config);
// Within that directory.
[[nodiscard]] std::string get_socket_name(MediaSide side);
inline constexpr std::string_view kHlsSocketName = "hls.sock";

// Where the gateway leaves the secret of its encoders for the viewers' authorizer.
[[nodiscard]] std::filesystem::path get_encoder_secret_path(const Config& config);
// Throws std::runtime_error if it is not set.
[[nodiscard]] const std::filesystem::path& get_certificate_path(const GatewayConfig& config);

// The phones' server asks the gateway there, and the viewers' server its authorizer.
[[nodiscard]] std::string get_authorization_address(const GatewayConfig& config, MediaSide side);
inline constexpr std::string_view kAuthorizationPath = "/v1/authorize";
// The servers' name for a creator's stream.
[[nodiscard]] std::string get_media_path(CreatorId creator);
// Returns nullopt for anything but a result of get_media_path().
[[nodiscard]] std::optional<CreatorId> parse_media_path(std::string_view path);
// Where the gateway reads a phone, or writes for viewers.
[[nodiscard]] std::string format_codec_url(const GatewayConfig& config, MediaSide side, CreatorId creator,
                                           const std::string& secret);

// For a server whose working directory is that of create_media_directory(). Throws std::runtime_error if
// gateway.certificate_path is not set.
[[nodiscard]] std::string format_media_server_config(const GatewayConfig& config, MediaSide side);
// The settings of a viewers' path.
[[nodiscard]] std::string format_viewer_path_config(const GatewayConfig& config);

}  // namespace privacy_relay::gateway
