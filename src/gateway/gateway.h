#pragma once

#include <list>

#include "foundation/http/http_server.h"
#include "gateway/broadcast.h"
#include "gateway/media_authorizer.h"
#include "gateway/media_server_client.h"

namespace privacy_relay::gateway {

// Admits phones, runs a Broadcast for each, and keeps the media servers' state equal to its own.
class Gateway {
 public:
  // `config` and `tokens` must outlive it. Throws std::runtime_error if it cannot load its models or listen.
  Gateway(EventLoop& loop, const Config& config, const TokenAuthority& tokens, const Metrics& metrics);

  // True while both media servers answer.
  [[nodiscard]] bool is_ready() const { return media_error_.empty(); }
  // Refuses further phones, ends every stream and disconnects its phone, which can then use another gateway.
  void start_drain(std::function<void()> on_drained);

 private:
  struct Session {
    PhoneRequest phone;
    TimePoint start_time;
    HttpReply reply;  // Until the admission is decided.
    std::unique_ptr<Broadcast> broadcast;
    bool had_picture_before_poll = false;

    [[nodiscard]] bool is_active() const { return broadcast->get_phase() < Broadcast::Phase::kEnding; }
  };

  // A permitted connection of a creator who is live here. It is admitted once it sends.
  struct Successor {
    PhoneRequest phone;
    TimePoint expiry;
  };

  void handle_authorization(MediaSide side, const HttpRequest& request, const HttpReply& reply);
  void admit_phone(const PhoneRequest& phone, const HttpReply& reply);
  void start_session(const PhoneRequest& phone, const HttpReply& reply);
  [[nodiscard]] std::optional<std::string> find_refusal(CreatorId creator) const;
  void refuse_phone(CreatorId creator, const std::string& cause, const HttpReply& reply);
  void handle_phase_change(Session& session);
  void poll_media_servers();
  void reconcile_phones(const MediaServerState& state);
  void reconcile_viewer_paths(const MediaServerState& state);

  GatewayContext context_;
  std::size_t max_stream_count_;
  prometheus::Gauge& stream_gauge_;
  prometheus::Counter& refused_phones_;
  prometheus::Counter& failed_streams_;
  MediaAuthorizer authorizer_;
  MediaServerClient media_servers_;
  std::string media_error_ = "the media servers have not answered yet";
  std::map<CreatorId, TimePoint> viewer_path_expiries_;
  HttpServer authorization_server_;
  std::list<Session> sessions_;
  std::map<std::string, Successor> successors_;  // By connection ID.
  std::unique_ptr<Timer> poll_timer_;
  bool is_polling_ = false;
  std::function<void()> on_drained_;
  TimePoint drain_deadline_;
};

}  // namespace privacy_relay::gateway
