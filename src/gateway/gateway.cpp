#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include "foundation/process/core_count.h"

namespace privacy_relay::gateway {
namespace {

using Phase = Broadcast::Phase;

constexpr Duration kPollPeriod = 1s;
// While a stream starts or ends, or a media server does not answer.
constexpr Duration kFastPollPeriod = 40ms;
// From a phone's request until the media server has its tracks.
constexpr Duration kStartTimeout = 15s;
// Viewers stay connected for this long after a stream, so that they see the phone's next one.
constexpr Duration kViewerGrace = 30s;
constexpr Duration kDrainTimeout = 5s;

}  // namespace

Gateway::Gateway(EventLoop& loop, const Config& config, const TokenAuthority& tokens, const Metrics& metrics)
    : context_(loop, config, tokens, metrics),
      max_stream_count_(config.gateway.max_stream_count > 0 ? config.gateway.max_stream_count
                                                            : count_usable_cores()),
      stream_gauge_(metrics.add_gauge("gateway_streams", "Phones that are admitted or await admission.")),
      refused_phones_(metrics.add_counter("gateway_refused_phones_total",
                                          "Phones with a valid token that were refused.")),
      failed_streams_(
          metrics.add_counter("gateway_failed_streams_total", "Admitted streams that ended with an error.")),
      authorizer_(tokens, config),
      media_servers_(loop, config),
      authorization_server_(loop, get_authorization_address(config.gateway)),
      poll_timer_(loop.create_timer([this] { poll_media_servers(); })) {
  metrics.add_gauge("gateway_max_streams", "The most streams that this gateway admits.")
      .Set(static_cast<double>(max_stream_count_));
  for (const MediaSide side : {MediaSide::kPhones, MediaSide::kViewers}) {
    authorization_server_.add_deferred_route("POST", fmt::format("/v1/authorize/{}", get_name(side)),
                                             std::bind_front(&Gateway::handle_authorization, this, side));
  }
  poll_timer_->arm_at(loop.now());
}

void Gateway::start_drain(std::function<void()> on_drained) {
  on_drained_ = std::move(on_drained);
  drain_deadline_ = context_.loop.now() + kDrainTimeout;
  for (const Session& session : sessions_) {
    session.broadcast->end("");
  }
  poll_timer_->arm_at(context_.loop.now());
}

void Gateway::handle_authorization(MediaSide side, const HttpRequest& request, const HttpReply& reply) {
  const MediaAuthorizer::Decision decision = authorizer_.authorize_request(side, request.body);
  if (const auto* phone = std::get_if<PhoneRequest>(&decision)) {
    admit_phone(*phone, reply);
  } else if (const auto* denial = std::get_if<Denial>(&decision)) {
    spdlog::warn("the {}' server refuses {}: {}", get_name(side), denial->client, denial->cause);
    reply(make_error_response(401, denial->cause));
  } else {
    reply({.body = "{}"});
  }
}

void Gateway::admit_phone(const PhoneRequest& phone, const HttpReply& reply) {
  if (const std::optional<std::string> refusal = find_refusal(phone.creator)) {
    refuse_phone(phone.creator, *refusal, reply);
    return;
  }
  const auto is_predecessor = [&](const Session& other) {
    return other.phone.creator == phone.creator && other.is_active();
  };
  if (std::ranges::none_of(sessions_, is_predecessor)) {
    start_session(phone, reply);
    return;
  }
  // Its admission would end the live stream, although the server may still reject this connection.
  successors_[phone.connection_id] = {phone, context_.loop.now() + kStartTimeout};
  poll_timer_->arm_at(context_.loop.now());
  reply({.body = "{}"});
}

void Gateway::start_session(const PhoneRequest& phone, const HttpReply& reply) {
  const auto format_url = [&](MediaSide side) {
    return format_codec_url(context_.config.gateway, side, phone.creator, authorizer_.get_secret(side));
  };
  const std::string clock_url = phone.has_common_clock
                                    ? format_clock_url(context_.config.gateway, phone.creator,
                                                       authorizer_.get_secret(MediaSide::kPhones))
                                    : "";
  Session& session = sessions_.emplace_back(Session{phone, context_.loop.now(), reply});
  session.broadcast = std::make_unique<Broadcast>(
      context_,
      BroadcastOptions{phone.creator, phone.policy, format_url(MediaSide::kPhones), clock_url,
                       format_url(MediaSide::kViewers)},
      [this, &session] { handle_phase_change(session); });
}

std::optional<std::string> Gateway::find_refusal(CreatorId creator) const {
  if (on_drained_) {
    return "the gateway is draining";
  }
  if (!is_ready()) {
    return media_error_;
  }
  // A phone that reconnects replaces its own stream.
  std::set<CreatorId> creators = {creator};
  for (const Session& session : sessions_) {
    if (session.phone.creator == creator && session.reply) {
      return "an earlier connection of the creator awaits its admission";
    }
    if (session.is_active()) {
      creators.insert(session.phone.creator);
    }
  }
  for (const auto& [id, successor] : successors_) {
    creators.insert(successor.phone.creator);
  }
  if (creators.size() > max_stream_count_) {
    return fmt::format("the gateway carries gateway.max_stream_count = {} streams", max_stream_count_);
  }
  return std::nullopt;
}

void Gateway::refuse_phone(CreatorId creator, const std::string& cause, const HttpReply& reply) {
  refused_phones_.Increment();
  spdlog::warn("refused the phone of creator {}: {}", to_integer(creator), cause);
  reply(make_error_response(503, cause));
}

void Gateway::handle_phase_change(Session& session) {
  const Broadcast& broadcast = *session.broadcast;
  const std::string name = fmt::format("stream {} of creator {}", to_integer(broadcast.get_stream()),
                                       to_integer(session.phone.creator));
  if (broadcast.get_phase() == Phase::kAdmitted) {
    for (const Session& other : sessions_) {
      if (&other != &session && other.phone.creator == session.phone.creator) {
        other.broadcast->end("");
        // If it has not sent yet, it could still take the path from this one.
        media_servers_.disconnect_phone({other.phone.connection_id, other.phone.connection_type});
      }
    }
    spdlog::info("admitted {}", name);
    std::exchange(session.reply, nullptr)({.body = "{}"});
  } else if (broadcast.get_phase() == Phase::kLive) {
    spdlog::info("{} is live", name);
  } else if (broadcast.get_phase() == Phase::kEnding && session.reply) {
    refuse_phone(session.phone.creator, on_drained_ ? "the gateway is draining" : broadcast.get_failure(),
                 std::exchange(session.reply, nullptr));
  } else if (broadcast.get_phase() == Phase::kEnding && broadcast.get_failure().empty()) {
    spdlog::info("{} has ended", name);
  } else if (broadcast.get_phase() == Phase::kEnding) {
    failed_streams_.Increment();
    spdlog::error("{} has failed: {}", name, broadcast.get_failure());
  }
  poll_timer_->arm_at(context_.loop.now());
}

void Gateway::poll_media_servers() {
  std::erase_if(sessions_,
                [](const Session& session) { return session.broadcast->get_phase() == Phase::kEnded; });
  stream_gauge_.Set(static_cast<double>(std::ranges::count_if(sessions_, &Session::is_active)));
  if (std::exchange(is_polling_, true)) {
    return;
  }
  for (Session& session : sessions_) {
    session.had_picture_before_poll = session.broadcast->get_phase() == Phase::kConfirming;
  }
  media_servers_.read_state([this](const std::optional<MediaServerState>& state, const std::string& error) {
    is_polling_ = false;
    if (std::exchange(media_error_, error).empty() && !error.empty()) {
      spdlog::error("{}", error);
    }
    if (state) {
      reconcile_phones(*state);
      reconcile_viewer_paths(*state);
    }
    const TimePoint now = context_.loop.now();
    if (on_drained_ && (now >= drain_deadline_ || (sessions_.empty() && (!state || state->phones.empty())))) {
      on_drained_();
    }
    const auto is_live = [](const Session& session) {
      return session.broadcast->get_phase() == Phase::kLive;
    };
    const bool is_steady =
        state && !on_drained_ && successors_.empty() && std::ranges::all_of(sessions_, is_live);
    poll_timer_->arm_at(now + (is_steady ? kPollPeriod : kFastPollPeriod));
  });
}

void Gateway::reconcile_phones(const MediaServerState& state) {
  for (const auto& [creator, phone] : state.phones) {
    if (const auto successor = successors_.extract(phone.id); successor && !on_drained_) {
      start_session(successor.mapped().phone, [](const HttpResponse& /*response*/) {});
    }
  }
  std::erase_if(successors_, [&](const auto& entry) { return context_.loop.now() > entry.second.expiry; });
  std::map<CreatorId, PhoneConnection> orphans = state.phones;
  const TimePoint now = context_.loop.now();
  for (const Session& session : sessions_) {
    const CreatorId creator = session.phone.creator;
    const auto phone = state.phones.find(creator);
    const bool is_sending = phone != state.phones.end() && phone->second.id == session.phone.connection_id;
    if (is_sending && session.is_active()) {
      orphans.erase(creator);
    }
    // A decoder reads whichever connection has the path. None gets it twice, so one that had it before the
    // decoder started and after its first picture had it in between.
    if (session.had_picture_before_poll && session.broadcast->get_phase() == Phase::kConfirming) {
      if (is_sending) {
        session.broadcast->confirm_input();
      } else {
        session.broadcast->end("the phone has disconnected, or another connection has replaced it");
      }
    }
    if (session.broadcast->get_phase() != Phase::kAdmitted) {
      continue;
    }
    if (is_sending && state.viewer_paths.contains(creator)) {
      session.broadcast->start_media();
    } else if (now > session.start_time + kStartTimeout) {
      session.broadcast->end(fmt::format("the phone has sent no video within {} s", kStartTimeout / 1s));
    }
  }
  // Their streams have ended, or an earlier process of the gateway admitted them.
  for (const auto& [creator, phone] : orphans) {
    media_servers_.disconnect_phone(phone);
  }
}

void Gateway::reconcile_viewer_paths(const MediaServerState& state) {
  const TimePoint now = context_.loop.now();
  std::map<CreatorId, TimePoint> expiries;
  for (const CreatorId creator : state.viewer_paths) {
    expiries[creator] = viewer_path_expiries_.try_emplace(creator, now + kViewerGrace).first->second;
  }
  for (const Session& session : sessions_) {
    if (session.is_active() && !session.reply &&
        expiries.insert_or_assign(session.phone.creator, now + kViewerGrace).second) {
      media_servers_.add_viewer_path(session.phone.creator);
    }
  }
  for (const auto& [creator, expiry] : expiries) {
    if (now > expiry) {
      media_servers_.remove_viewer_path(creator);
    }
  }
  viewer_path_expiries_ = std::move(expiries);
}

}  // namespace privacy_relay::gateway
