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

// It precedes those of get_authorization_address().
std::string get_codec_address(const GatewayConfig& config, MediaSide side) {
  return fmt::format("127.0.0.1:{}", config.loopback_port + to_integer(side));
}

bool is_wildcard(const std::string& host) {
  return host == "0.0.0.0" || host == "::";
}

}  // namespace

std::filesystem::path get_media_directory(const Config& config) {
  return config.state_directory / "gateway";
}

std::filesystem::path create_media_directory(const Config& config) {
  std::filesystem::path directory = get_media_directory(config);
  std::filesystem::create_directories(directory);
  std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
  return directory;
}

std::string get_socket_name(MediaSide side) {
  return fmt::format("{}.sock", get_name(side));
}

std::filesystem::path get_encoder_secret_path(const Config& config) {
  return get_media_directory(config) / "encoder.secret";
}

const std::filesystem::path& get_certificate_path(const GatewayConfig& config) {
  if (config.certificate_path.empty()) {
    throw std::runtime_error(
        "gateway.certificate_path is not set; it names a certificate that phones and viewers trust, beside a "
        ".key file of the same name");
  }
  return config.certificate_path;
}

std::string get_authorization_address(const GatewayConfig& config, MediaSide side) {
  return fmt::format("127.0.0.1:{}", config.loopback_port + 2 + to_integer(side));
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
  const auto get_public_address = [&](std::uint16_t port) {
    return format_address({config.listen_host, port});
  };
  const bool is_phone_side = side == MediaSide::kPhones;
  std::vector<std::string> webrtc_hosts = config.webrtc_hosts;
  if (!is_wildcard(config.listen_host)) {
    webrtc_hosts.push_back(config.listen_host);
  }
  const std::string webrtc_address =
      get_public_address(is_phone_side ? config.phone_whip_port : config.viewer_webrtc_port);
  // YAML includes JSON.
  nlohmann::json settings = {
      {"authMethod", "http"},
      {"authHTTPAddress",
       fmt::format("https://{}{}", get_authorization_address(config, side), kAuthorizationPath)},
      {"authHTTPExclude", nlohmann::json::array({{{"action", "api"}}})},
      {"api", true},
      {"apiAddress", "unix://" + get_socket_name(side)},
      {"rtspAddress", get_codec_address(config, side)},
      {"rtspTransports", {"tcp"}},
      {"rtmp", !is_phone_side},
      {"rtmpEncryption", config.viewer_rtmp_port != 0 ? "optional" : "strict"},
      {"rtmpAddress", get_public_address(config.viewer_rtmp_port)},
      {"rtmpsAddress", get_public_address(config.viewer_rtmps_port)},
      {"srt", false},
      {"hls", !is_phone_side},
      {"hlsAddress", fmt::format("unix://{}", kHlsSocketName)},
      // MPEG-TS segments cannot have both AAC and Opus.
      {"hlsVariant", "fmp4"},
      {"webrtcEncryption", true},
      {"webrtcAddress", webrtc_address},
      {"webrtcLocalUDPAddress", webrtc_address},
      {"webrtcIPsFromInterfaces", is_wildcard(config.listen_host)},
      {"webrtcAdditionalHosts", webrtc_hosts},
      {"webrtcICEServers2", nlohmann::json::array()},
      // The server would packetize a phone's larger payloads again, which hides lost packets.
      {"udpMaxPayloadSize", 1472}};
  for (const std::string protocol : {"rtmp", "webrtc"}) {
    settings[protocol + "ServerCert"] = get_certificate_path(config);
    settings[protocol + "ServerKey"] = get_key_path(config.certificate_path);
  }
  // The gateway adds the viewers' paths.
  if (is_phone_side) {
    // The server would otherwise align a phone's tracks by their arrival, and a browser's video is often
    // late.
    settings["paths"]["all_others"]["useAbsoluteTimestamp"] = config.is_sound_enabled;
  }
  return settings.dump(2);
}

// Without a publisher the server plays a still picture of its own, so viewers outlast a gateway's restart.
std::string format_viewer_path_config(const GatewayConfig& config) {
  nlohmann::json tracks = nlohmann::json::array({{{"codec", "H264"}}});
  if (config.is_sound_enabled) {
    tracks.push_back(
        {{"codec", "MPEG4Audio"}, {"sampleRate", kSoundSampleRate}, {"channelCount", kSoundChannelCount}});
    tracks.push_back({{"codec", "Opus"}});
  }
  return nlohmann::json{{"alwaysAvailable", true}, {"alwaysAvailableTracks", tracks}}.dump();
}

}  // namespace privacy_relay::gateway
