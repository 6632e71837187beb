#include "gateway/media_server_config.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "foundation/base/address.h"
#include "foundation/security/keys.h"
#include "foundation/security/tokens.h"
#include "media/video/codec_record.h"

namespace privacy_relay::gateway {
namespace {

constexpr std::string_view kPathPrefix = "live/";

// The first loopback port is that of get_authorization_address().
std::string get_codec_address(const GatewayConfig& config, MediaSide side) {
  return fmt::format("127.0.0.1:{}", config.loopback_port + 1 + to_integer(side));
}

}  // namespace

std::filesystem::path create_media_directory(const Config& config) {
  std::filesystem::path directory = config.state_directory / "gateway";
  std::filesystem::create_directories(directory);
  std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
  return directory;
}

std::string get_socket_name(MediaSide side) {
  return fmt::format("{}.sock", get_name(side));
}

std::string get_authorization_address(const GatewayConfig& config) {
  return fmt::format("127.0.0.1:{}", config.loopback_port);
}

std::string get_media_path(CreatorId creator) {
  return fmt::format("{}{}", kPathPrefix, to_integer(creator));
}

std::optional<CreatorId> parse_media_path(std::string_view path) {
  const std::optional<CreatorId> creator =
      parse_creator_id(path.substr(std::min(path.size(), kPathPrefix.size())));
  // A leading zero would give one creator a second path.
  return creator && path == get_media_path(*creator) ? creator : std::nullopt;
}

// Only RTSP shows that a server has dropped packets for a slow reader, and it needs no seconds of analysis
// before a server accepts a publisher.
std::string format_codec_url(const GatewayConfig& config, MediaSide side, CreatorId creator,
                             const std::string& secret) {
  return fmt::format("rtsp://{}/{}?token={}", get_codec_address(config, side), get_media_path(creator),
                     secret);
}

std::string format_media_server_config(const GatewayConfig& config, MediaSide side) {
  if (config.certificate_path.empty()) {
    throw std::runtime_error(
        "gateway.certificate_path is not set; it names a certificate that phones and viewers trust, beside a "
        ".key file of the same name");
  }
  const auto get_public_address = [&](std::uint16_t port) {
    return format_address({config.listen_host, port});
  };
  // YAML includes JSON.
  nlohmann::json settings = {
      {"authMethod", "http"},
      {"authHTTPAddress",
       fmt::format("https://{}/v1/authorize/{}", get_authorization_address(config), get_name(side))},
      {"authHTTPExclude", nlohmann::json::array({{{"action", "api"}}})},
      {"api", true},
      {"apiAddress", "unix://" + get_socket_name(side)},
      {"rtspAddress", get_codec_address(config, side)},
      {"rtspTransports", {"tcp"}},
      {"rtmpEncryption", "strict"},
      {"srt", false},
      {"hls", false},
      {"webrtc", false}};
  for (const std::string protocol : {"rtmp", "hls", "webrtc"}) {
    settings[protocol + "ServerCert"] = config.certificate_path;
    settings[protocol + "ServerKey"] = get_key_path(config.certificate_path);
  }
  if (side == MediaSide::kPhones) {
    settings.update({{"rtmpsAddress", get_public_address(config.phone_rtmps_port)},
                     // The server would packetize larger payloads again, which hides lost packets.
                     {"udpMaxPayloadSize", 1472},
                     {"paths", {{"all_others", nlohmann::json::object()}}}});
  } else {
    settings.update({{"rtmpsAddress", get_public_address(config.viewer_rtmps_port)},
                     {"hls", true},
                     {"hlsEncryption", true},
                     {"hlsAddress", get_public_address(config.viewer_hls_port)}});
  }
  return settings.dump(2);
}

// Without a publisher the server plays a still picture of its own, so viewers outlast a gateway's restart.
std::string format_viewer_path_config(const GatewayConfig& config) {
  nlohmann::json tracks = nlohmann::json::array({{{"codec", "H264"}}});
  if (config.is_sound_enabled) {
    tracks.push_back(
        {{"codec", "MPEG4Audio"}, {"sampleRate", kSoundSampleRate}, {"channelCount", kSoundChannelCount}});
  }
  return nlohmann::json{{"alwaysAvailable", true}, {"alwaysAvailableTracks", tracks}}.dump();
}

}  // namespace privacy_relay::gateway
