#include "gateway/hls_origin.h"

#include <fmt/format.h>

#include "foundation/process/system_call.h"
#include "gateway/hls_session.h"
#include "gateway/media_server_client.h"

namespace privacy_relay::gateway {
namespace {

// The viewers of a stream fetch a segment within a few seconds of each other.
constexpr Duration kMaxSegmentAge = 4s;
// A new muxer answers once it has two segments.
constexpr Duration kCallTimeout = 10s;

}  // namespace

HlsOrigin::HlsOrigin(EventLoop& loop, const Config& config)
    : loop_(loop),
      directory_(open_file(create_media_directory(config), O_PATH)),
      client_(loop, Role::kClient),
      expiry_timer_(loop, kMaxPlaylistAge, [this] {
        std::erase_if(entries_, [this](const auto& entry) { return entry.second->expiry <= loop_.now(); });
      }) {}

void HlsOrigin::fetch_file(CreatorId creator, const std::string& file_name, Callback on_response) {
  fetch_target(std::string(kHlsSocketName), fmt::format("/{}/{}", get_media_path(creator), file_name),
               parse_segment_name(file_name) ? kMaxSegmentAge : kMaxPlaylistAge, std::move(on_response));
}

void HlsOrigin::fetch_muxer(CreatorId creator, Callback on_response) {
  fetch_target(get_socket_name(MediaSide::kViewers), "/v3/hlsmuxers/get/" + get_media_path(creator),
               kMaxPlaylistAge, std::move(on_response));
}

void HlsOrigin::fetch_target(const std::string& socket_name, const std::string& target, Duration max_age,
                             Callback on_response) {
  std::shared_ptr<Entry>& slot = entries_[target];
  if (!slot || slot->expiry <= loop_.now()) {
    slot = std::make_shared<Entry>(Entry{.expiry = loop_.now() + max_age});
    HttpCall call = address_call({.target = target, .timeout = kCallTimeout}, directory_, socket_name);
    client_.send(std::move(call), [entry = slot](HttpResult result) {
      entry->response = result.error.empty()
                            ? std::move(result.response)
                            : make_error_response(502, "the viewers' media server does not answer");
      // Otherwise a viewer who asks for a segment too early would withhold it from the others.
      if (entry->response->status != 200 || entry->response->body.empty()) {
        entry->expiry = TimePoint::min();
      }
      for (const Callback& callback : std::exchange(entry->callbacks, {})) {
        callback(*entry->response);
      }
    });
  }
  if (const std::shared_ptr<Entry> entry = slot; entry->response) {
    on_response(*entry->response);
  } else {
    entry->callbacks.push_back(std::move(on_response));
  }
}

}  // namespace privacy_relay::gateway
