#include "gateway/media_server_client.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "foundation/process/system_call.h"

namespace privacy_relay::gateway {
namespace {

constexpr Duration kCallTimeout = 2s;
constexpr std::string_view kSinglePageQuery = "?itemsPerPage=100000";

// Invokes `on_item` with the creator and the description of each listed path. Returns the cause of a failure.
std::string visit_paths(MediaSide side, const HttpResult& result, const auto& on_item) {
  try {
    if (result.response.status != 200) {
      throw std::runtime_error(result.error.empty() ? result.response.body
                                                    : "no answer on " + get_socket_name(side));
    }
    const nlohmann::json page = nlohmann::json::parse(result.response.body);
    for (const nlohmann::json& item : page.at("items")) {
      if (const std::optional<CreatorId> creator = parse_media_path(item.at("name").get<std::string>())) {
        on_item(*creator, item);
      }
    }
    return {};
  } catch (const std::exception& error) {
    return fmt::format("the {}' media server has not listed its paths: {}", get_name(side), error.what());
  }
}

}  // namespace

HttpCall address_call(HttpCall call, const FileDescriptor& directory, const std::string& socket_name) {
  // The directory's own path may exceed the 107 bytes of a socket address.
  call.socket_path = fmt::format("/proc/self/fd/{}/{}", directory.get(), socket_name);
  call.address = "127.0.0.1:80";  // Only for the Host header.
  return call;
}

MediaServerClient::MediaServerClient(EventLoop& loop, const Config& config)
    : config_(config),
      directory_(open_file(create_media_directory(config), O_PATH)),
      client_(loop, Role::kClient) {}

void MediaServerClient::read_state(StateCallback on_state) {
  const auto report_state = [on_state = std::move(on_state)](const HttpResult& phones,
                                                             const HttpResult& viewers) {
    MediaServerState state;
    std::string error =
        visit_paths(MediaSide::kPhones, phones, [&](CreatorId creator, const nlohmann::json& path) {
          if (path.at("ready").get<bool>()) {
            state.phones[creator] = path.at("source").at("id");
          }
        });
    if (error.empty()) {
      error = visit_paths(
          MediaSide::kViewers, viewers,
          [&](CreatorId creator, const nlohmann::json& /*path*/) { state.viewer_paths.insert(creator); });
    }
    on_state(error.empty() ? std::optional(state) : std::nullopt, error);
  };
  const HttpCall call{.target = fmt::format("/v3/paths/list{}", kSinglePageQuery)};
  send_call(MediaSide::kViewers, call, [this, call, report_state](const HttpResult& viewers) {
    send_call(MediaSide::kPhones, call,
              [report_state, viewers](const HttpResult& phones) { report_state(phones, viewers); });
  });
}

void MediaServerClient::disconnect_phone(const std::string& connection_id) {
  send_call(MediaSide::kPhones, {.method = "POST", .target = "/v3/webrtcsessions/kick/" + connection_id});
}

void MediaServerClient::add_viewer_path(CreatorId creator) {
  send_call(MediaSide::kViewers, {.method = "POST",
                                  .target = "/v3/config/paths/add/" + get_media_path(creator),
                                  .body = format_viewer_path_config(config_.gateway)});
}

void MediaServerClient::remove_viewer_path(CreatorId creator) {
  send_call(MediaSide::kViewers,
            {.method = "DELETE", .target = "/v3/config/paths/delete/" + get_media_path(creator)});
}

void MediaServerClient::send_call(MediaSide side, HttpCall call, std::function<void(HttpResult)> on_result) {
  call.timeout = kCallTimeout;
  client_.send(address_call(std::move(call), directory_, get_socket_name(side)), std::move(on_result));
}

}  // namespace privacy_relay::gateway
