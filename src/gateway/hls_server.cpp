#include "gateway/hls_server.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "foundation/base/address.h"
#include "foundation/base/read_file.h"
#include "foundation/base/write_file.h"
#include "foundation/net/loop_core.h"
#include "gateway/media_authorizer.h"

namespace privacy_relay::gateway {
namespace {

constexpr const char* kIndexName = "index.m3u8";
constexpr const char* kVideoPlaylistName = "video1_stream.m3u8";
// With one, a player stalls after its first second.
constexpr int kInitialSegmentCount = 2;
// By then the muxer has every frame whose mask predates the request, and the AAC that its encoder held.
constexpr Duration kSessionStartDelay = kFrameDeadline + 200ms + HlsOrigin::kMaxPlaylistAge;
constexpr Duration kSessionStartTimeout = 15s;
constexpr std::size_t kMaxConnectionCount = 16'384;
// Each slow viewer holds a segment of up to 0.5 MB. Beyond this, the largest connections are closed.
constexpr std::size_t kMaxBufferedBytes = std::size_t{1} << 30U;

// It outlasts the process, so that sessions do.
std::string load_session_secret(const Config& config) {
  const std::filesystem::path path = create_media_directory(config) / "hls.secret";
  if (!std::filesystem::exists(path)) {
    write_private_file(path, generate_codec_secret());
  }
  return read_file(path, kMaxSecretBytes);
}

bool is_plain_name(const std::string& name) {
  return std::ranges::all_of(
      name, [](char byte) { return absl::ascii_isalnum(byte) || byte == '_' || byte == '.'; });
}

std::string get_value(const std::map<std::string, std::string>& values, const std::string& name) {
  return values.contains(name) ? values.at(name) : "";
}

// A player's page may have any origin.
HttpResponse allow_origin(HttpResponse response) {
  response.headers = {{"access-control-allow-origin", "*"},
                      {"access-control-allow-headers", "Authorization, Range"}};
  return response;
}

}  // namespace

HlsServer::HlsServer(EventLoop& loop, const Config& config, const Authorizer& tokens)
    : loop_(loop),
      config_(config),
      tokens_(tokens),
      secret_(load_session_secret(config)),
      origin_(loop, config),
      server_(loop, format_address({config.gateway.listen_host, config.gateway.viewer_hls_port})) {
  loop.get_core().anonymous_clients.set_limits(kMaxConnectionCount, kMaxBufferedBytes);
  server_.set_max_body_bytes(0);
  for (const std::string pattern : {"/live/{creator}/", "/live/{creator}/{file}"}) {
    server_.add_route("OPTIONS", pattern, [](const HttpRequest&) { return allow_origin({.status = 204}); });
    server_.add_deferred_route("GET", pattern, [this](const HttpRequest& request, const HttpReply& reply) {
      handle_request(request, [reply](const HttpResponse& response) { reply(allow_origin(response)); });
    });
  }
}

void HlsServer::handle_request(const HttpRequest& http_request, const HttpReply& reply) {
  const std::optional<CreatorId> creator =
      parse_media_path("live/" + http_request.path_parameters.at("creator"));
  const std::string name = get_value(http_request.path_parameters, "file");
  if (!creator || !is_plain_name(name)) {
    return reply(make_error_response(404, "the path must be /live/CREATOR_ID/index.m3u8"));
  }
  Request request{*creator, "", reply, loop_.now() + kSessionStartTimeout};
  // MediaMTX's player has no content of a stream.
  if (name.empty() || name == "hls.min.js") {
    return send_file(request, name, {});
  }
  if (!config_.gateway.are_streams_public) {
    const std::string token = get_value(http_request.query_parameters, "token");
    if (const std::optional<std::string> denial = tokens_.find_denial(
            token.empty() ? http_request.get_bearer_token() : token, Action::kSubscribe, *creator)) {
      return reply(make_error_response(401, *denial));
    }
    request.token_parameter = token.empty() ? "" : "&token=" + token;
  }
  if (name == kIndexName) {
    return run_after(kSessionStartDelay, [this, request] { start_session(request); });
  }
  const std::optional<HlsSession> session =
      HlsSession::verify_session(get_value(http_request.query_parameters, "session"), *creator, secret_);
  const std::optional<HlsSegment> segment = parse_segment_name(name);
  if (!session) {
    reply(make_error_response(403, "the query parameter session is missing or invalid; open index.m3u8"));
  } else if (segment ? session->permits_segment(*segment)
                     : name.ends_with("_stream.m3u8") || name.ends_with("_init.mp4")) {
    send_file(request, name, *session);
  } else {
    reply(make_error_response(404, "the file is not part of this session"));
  }
}

void HlsServer::start_session(const Request& request) {
  origin_.fetch_muxer(request.creator, [this, request](const HttpResponse& muxer) {
    if (muxer.status == 404) {
      return await_segments(request, {});
    }
    origin_.fetch_file(request.creator, kVideoPlaylistName, [this, request](const HttpResponse& playlist) {
      if (const std::optional<HlsSession> session = HlsSession::start_after(playlist.body)) {
        await_segments(request, *session);
      } else {
        request.reply(make_error_response(503, "the viewers' media server has no playlist of the stream"));
      }
    });
  });
}

void HlsServer::await_segments(const Request& request, const HlsSession& session) {
  origin_.fetch_file(
      request.creator, kVideoPlaylistName, [this, request, session](const HttpResponse& playlist) {
        if (playlist.status != 200) {
          request.reply(playlist.status == 404 ? make_error_response(404, "the creator has no stream")
                                               : playlist);
        } else if (filter_playlist(playlist.body, session, "").segment_count >= kInitialSegmentCount) {
          send_file(request, kIndexName, session);
        } else if (loop_.now() > request.deadline) {
          request.reply(make_error_response(503, "the stream has no new segments"));
        } else {
          run_after(HlsOrigin::kMaxPlaylistAge,
                    [this, request, session] { await_segments(request, session); });
        }
      });
}

void HlsServer::send_file(const Request& request, const std::string& file_name, const HlsSession& session) {
  origin_.fetch_file(
      request.creator, file_name, [this, request, file_name, session](const HttpResponse& file) {
        if (file.status != 200 || !file_name.ends_with(".m3u8")) {
          return request.reply(file);
        }
        const std::string query = fmt::format("?session={}{}", session.sign_session(request.creator, secret_),
                                              request.token_parameter);
        request.reply(
            {.body = filter_playlist(file.body, session, query).text, .content_type = file.content_type});
      });
}

void HlsServer::run_after(Duration delay, std::function<void()> task) {
  const auto timer = timers_.emplace(timers_.end());
  *timer = loop_.create_timer([this, timer, task = std::move(task)] {
    task();
    timers_.erase(timer);
  });
  (*timer)->arm_at(loop_.now() + delay);
}

}  // namespace privacy_relay::gateway
