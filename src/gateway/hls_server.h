#pragma once

#include <list>

#include "foundation/http/http_server.h"
#include "foundation/security/authorizer.h"
#include "gateway/hls_origin.h"
#include "gateway/hls_session.h"

namespace privacy_relay::gateway {

// Serves HLS to viewers. It checks each request's token and HlsSession, which index.m3u8 starts.
class HlsServer {
 public:
  // `loop` has the certificate that viewers trust. `config` and `tokens` must outlive it. Throws
  // std::runtime_error if it cannot listen.
  HlsServer(EventLoop& loop, const Config& config, const Authorizer& tokens);

 private:
  struct Request {
    CreatorId creator{};
    std::string token_parameter;  // For the playlists' URIs, if the query has the token.
    HttpReply reply;
    TimePoint deadline;
  };

  void handle_request(const HttpRequest& http_request, const HttpReply& reply);
  void start_session(const Request& request);
  // Replies with the multivariant playlist once `session` has enough segments for a player.
  void await_segments(const Request& request, const HlsSession& session);
  void send_file(const Request& request, const std::string& file_name, const HlsSession& session);
  void run_after(Duration delay, std::function<void()> task);

  EventLoop& loop_;
  const Config& config_;
  const Authorizer& tokens_;
  std::string secret_;
  HlsOrigin origin_;
  std::list<std::unique_ptr<Timer>> timers_;
  HttpServer server_;
};

}  // namespace privacy_relay::gateway
