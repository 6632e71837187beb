#pragma once

#include <list>

#include "foundation/http/http_server.h"
#include "gateway/broadcast.h"
#include "gateway/capacity_estimator.h"
#include "gateway/ingest_process.h"
#include "gateway/media_authorizer.h"
#include "gateway/media_server_client.h"
#include "gateway/refusal_reporter.h"

namespace privacy_relay::gateway {

// Admits phones, runs a Broadcast for each, and keeps the media servers' state equal to its own. RTMPS and
// SRT come from the ingest process, and WHIP from the phones' media server.
class Gateway {
 public:
  // `config` and `tokens` must outlive it. Throws std::runtime_error if it cannot load its models or listen.
  Gateway(EventLoop& loop, const Config& config, const TokenAuthority& tokens, const Metrics& metrics);

  // True while both media servers answer.
  [[nodiscard]] bool is_ready() const { return media_error_.empty(); }
  // Returns why a phone of `creator` would be refused now. nullopt is a creator who has no stream here.
  [[nodiscard]] std::optional<std::string> find_refusal(std::optional<CreatorId> creator) const;
  // Throws std::runtime_error if the files cannot be read.
  void reload_certificate() const { ingest_.reload_certificate(); }
  // Refuses further phones. After `timeout` it ends the remaining streams and disconnects their phones.
  void start_drain(Duration timeout, std::function<void()> on_drained);

 private:
  using Reply = std::function<void(const ingest::Answer&)>;
  using SharedSocket = std::shared_ptr<FileDescriptor>;

  struct Session {
    PhoneRequest phone;
    bool is_whip = false;
    SharedSocket input;  // From the ingest process, until the decoder has it.
    Reply reply;         // Until the admission is decided.
    TimePoint start_time;
    TimePoint live_time = TimePoint::max();
    std::unique_ptr<Broadcast> broadcast;
    bool had_picture_before_poll = false;

    [[nodiscard]] bool is_active() const { return broadcast->get_phase() < Broadcast::Phase::kEnding; }
  };

  // A permitted WHIP connection of a creator who is live here. It is admitted once it sends.
  struct Successor {
    PhoneRequest phone;
    TimePoint expiry;
  };

  struct StreamCounts {
    std::size_t measured = 0;
    std::size_t unmeasured = 0;
  };

  // `input` is null for the media server's requests.
  void handle_request(const std::string& body, const SharedSocket& input, const Reply& reply);
  // The peer may not be the phone yet, so this must not replace or delay the creator's stream.
  void answer_handshake(const PhoneRequest& phone, const Reply& reply);
  void start_session(const PhoneRequest& phone, const SharedSocket& input, const Reply& reply);
  [[nodiscard]] StreamCounts count_streams() const;
  void refuse_phone(CreatorId creator, const std::string& cause, const Reply& reply);
  void handle_phase_change(Session& session);
  void replace_predecessors(Session& session);
  void poll_media_servers();
  void measure_load();
  void advance_drain(bool has_whip_phones);
  void reconcile_phones(const MediaServerState& state);
  void reconcile_viewer_paths(const MediaServerState& state);

  GatewayContext context_;
  CapacityEstimator capacity_;
  RefusalReporter refusal_reporter_{context_.loop, context_.config};
  prometheus::Gauge& stream_gauge_;
  prometheus::Gauge& utilization_gauge_;
  prometheus::Counter& refused_phones_;
  prometheus::Counter& failed_streams_;
  // Each process has new ones.
  std::string decoder_secret_ = generate_codec_secret();
  std::string encoder_secret_ = generate_codec_secret();
  MediaServerClient media_servers_;
  std::string media_error_ = "the media servers have not answered yet";
  std::map<CreatorId, TimePoint> viewer_path_expiries_;
  HttpServer authorization_server_;
  IngestProcess ingest_;
  std::list<std::unique_ptr<PlacementRequest>> probes_;
  std::list<Session> sessions_;
  std::map<CreatorId, std::unique_ptr<OutputStage>> idle_outputs_;  // Until their paths are removed.
  std::map<std::string, Successor> successors_;                     // By connection ID.
  std::unique_ptr<Timer> poll_timer_;
  bool is_polling_ = false;
  std::function<void()> on_drained_;
  TimePoint drain_end_time_;
};

}  // namespace privacy_relay::gateway
