#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include "foundation/base/write_file.h"
#include "foundation/process/core_count.h"
#include "foundation/process/cpu_time.h"

namespace privacy_relay::gateway {
namespace {

using ingest::Answer;
using Phase = Broadcast::Phase;

constexpr Duration kPollPeriod = 1s;
// While a stream starts or ends, or a media server does not answer.
constexpr Duration kFastPollPeriod = 40ms;
// From a phone's request until the media server has its tracks.
constexpr Duration kStartTimeout = 15s;
// libsrt receives nothing from any phone meanwhile, and its default latency is 120 ms.
constexpr Duration kProbeTimeout = 50ms;
// Viewers stay connected for this long after a stream, so that they see the phone's next one.
constexpr Duration kViewerGrace = 30s;
// For the encoders and the phones' server, after a drain has ended the streams.
constexpr Duration kFlushTimeout = 5s;
constexpr Duration kOverloadDuration = 10s;
// What a frame is assumed to cost until its stream is measured: one core at 30 frames/s.
constexpr double kInitialFrameSeconds = 1.0 / 30;
constexpr const char* kDrainRefusal = "the gateway is draining";

}  // namespace

Gateway::Gateway(EventLoop& loop, const Config& config, const TokenAuthority& tokens, const Metrics& metrics)
    : context_(loop, config, tokens, metrics),
      capacity_(config.gateway.core_count > 0 ? config.gateway.core_count : count_usable_cores(),
                kInitialFrameSeconds * config.gateway.max_frames_per_second),
      stream_gauge_(metrics.add_gauge("gateway_streams", "Phones that are admitted or await admission.")),
      utilization_gauge_(metrics.add_gauge("gateway_utilization",
                                           "The fraction of the gateway's cores that its streams need.")),
      refused_phones_(metrics.add_counter("gateway_refused_phones_total",
                                          "Phones with a valid token that were refused.")),
      failed_streams_(
          metrics.add_counter("gateway_failed_streams_total", "Admitted streams that ended with an error.")),
      media_servers_(loop, config),
      authorization_server_(loop, get_authorization_address(config.gateway, MediaSide::kPhones)),
      ingest_(loop, config.gateway,
              [this](const std::string& body, FileDescriptor socket) {
                const auto input = std::make_shared<FileDescriptor>(std::move(socket));
                handle_request(body, input, [input](const Answer& answer) { write_answer(*input, answer); });
              }),
      poll_timer_(loop.create_timer([this] { poll_media_servers(); })) {
  write_private_file(get_encoder_secret_path(config), encoder_secret_);
  authorization_server_.add_deferred_route(
      "POST", std::string(kAuthorizationPath), [this](const HttpRequest& request, const HttpReply& reply) {
        handle_request(request.body, nullptr, [reply](const Answer& answer) {
          reply(answer.status == Answer::kAccepted ? HttpResponse{.body = "{}"}
                                                   : make_error_response(answer.status, answer.text));
        });
      });
  poll_timer_->arm_at(loop.now());
}

void Gateway::start_drain(Duration timeout, std::function<void()> on_drained) {
  on_drained_ = std::move(on_drained);
  drain_end_time_ = context_.loop.now() + timeout;
  poll_timer_->arm_at(context_.loop.now());
}

void Gateway::handle_request(const std::string& body, const SharedSocket& input, const Reply& reply) {
  const Decision decision = authorize_phone_side(body, context_.tokens, context_.config, decoder_secret_);
  if (const auto* denial = std::get_if<Denial>(&decision)) {
    spdlog::warn("refused {}: {}", denial->client, denial->cause);
    reply({Answer::kDenied, denial->cause});
    return;
  }
  const auto* phone = std::get_if<PhoneRequest>(&decision);
  const auto is_predecessor = [&](const Session& other) {
    return other.phone.creator == phone->creator && other.is_active();
  };
  if (phone == nullptr) {
    reply({Answer::kAccepted});
  } else if (const std::optional<std::string> refusal = find_refusal(phone->creator)) {
    refuse_phone(phone->creator, *refusal, reply);
  } else if (phone->connection_id.empty()) {
    answer_handshake(*phone, reply);
  } else if (!input && std::ranges::any_of(sessions_, is_predecessor)) {
    // Its admission would end the live stream, although the connection may still fail.
    successors_[phone->connection_id] = {*phone, context_.loop.now() + kStartTimeout};
    poll_timer_->arm_at(context_.loop.now());
    reply({Answer::kAccepted});
  } else {
    start_session(*phone, input, reply);
  }
}

void Gateway::answer_handshake(const PhoneRequest& phone, const Reply& reply) {
  const auto probe = probes_.emplace(probes_.end());
  *probe = context_.controllers.send_request(
      MessageType::kAdmitRequest, create_admission_probe(context_, phone.creator), kProbeTimeout,
      [this, probe, phone, reply](const wire::PlacementResponse& response) {
        if (response.error().code() == wire::NO_CAPACITY) {
          refuse_phone(phone.creator, "NO_CAPACITY: " + response.error().description(), reply);
        } else {
          reply({Answer::kAccepted, phone.srt_passphrase});
        }
        probes_.erase(probe);
      });
}

void Gateway::start_session(const PhoneRequest& phone, const SharedSocket& input, const Reply& reply) {
  const GatewayConfig& config = context_.config.gateway;
  const std::string input_url =
      !input ? format_codec_url(config, MediaSide::kPhones, phone.creator, decoder_secret_)
      : phone.srt_passphrase.empty() ? std::string(kRtmpRecordInput)
                                     : std::string(kSrtRecordInput);
  Session& session = sessions_.emplace_back(Session{phone, !input, input, reply, context_.loop.now()});
  session.broadcast = std::make_unique<Broadcast>(
      context_,
      BroadcastOptions{phone.creator, phone.policy, input_url,
                       format_codec_url(config, MediaSide::kViewers, phone.creator, encoder_secret_)},
      [this, &session] { handle_phase_change(session); });
}

Gateway::StreamCounts Gateway::count_streams() const {
  StreamCounts counts;
  for (const Session& session : sessions_) {
    if (session.is_active()) {
      const bool is_measured =
          session.live_time < context_.loop.now() - CapacityEstimator::kMeasurementDuration;
      ++(is_measured ? counts.measured : counts.unmeasured);
    }
  }
  return counts;
}

std::optional<std::string> Gateway::find_refusal(std::optional<CreatorId> creator) const {
  if (on_drained_) {
    return kDrainRefusal;
  }
  if (!is_ready()) {
    return media_error_;
  }
  bool is_live_here = false;
  for (const Session& session : sessions_) {
    if (session.phone.creator == creator && session.reply) {
      return "an earlier connection of the creator awaits its admission";
    }
    is_live_here |= session.phone.creator == creator && session.is_active();
  }
  // A phone that reconnects replaces its own stream.
  if (is_live_here) {
    return std::nullopt;
  }
  const StreamCounts counts = count_streams();
  const std::uint32_t max_count = context_.config.gateway.max_stream_count;
  if (max_count > 0 && counts.measured + counts.unmeasured >= max_count) {
    return fmt::format("the gateway is full: it carries gateway.max_stream_count = {} streams", max_count);
  }
  // Streams that wait for cores use little CPU time. A single one may only have many faces.
  const auto overloaded_count = std::ranges::count_if(sessions_, [this](const Session& session) {
    return session.broadcast->was_overloaded_since(context_.loop.now() - kOverloadDuration);
  });
  if (overloaded_count > 1) {
    return fmt::format("the gateway is full: {} streams drop pictures for lack of CPU time",
                       overloaded_count);
  }
  return capacity_.find_refusal(counts.measured, counts.unmeasured + 1);
}

void Gateway::refuse_phone(CreatorId creator, const std::string& cause, const Reply& reply) {
  refused_phones_.Increment();
  refusal_reporter_.report_refusal(creator, cause);
  spdlog::warn("refused the phone of creator {}: {}", to_integer(creator), cause);
  reply({Answer::kUnavailable, cause});
}

void Gateway::handle_phase_change(Session& session) {
  Broadcast& broadcast = *session.broadcast;
  const Phase phase = broadcast.get_phase();
  const std::string name = fmt::format("stream {} of creator {}", to_integer(broadcast.get_stream()),
                                       to_integer(session.phone.creator));
  if (phase == Phase::kAdmitted) {
    replace_predecessors(session);
    if (session.reply) {
      spdlog::info("admitted {}", name);
      std::exchange(session.reply, nullptr)({Answer::kAccepted});
    }
  } else if (phase == Phase::kConfirming && !session.is_whip) {
    broadcast.confirm_input();  // The decoder reads the connection itself.
  } else if (phase == Phase::kLive) {
    session.live_time = context_.loop.now();
    spdlog::info("{} is live", name);
  } else if (phase == Phase::kEnding && session.reply) {
    const std::string& failure = broadcast.get_failure();
    refuse_phone(session.phone.creator,
                 on_drained_       ? kDrainRefusal
                 : failure.empty() ? "another connection of the creator has replaced this one"
                                   : failure,
                 std::exchange(session.reply, nullptr));
  } else if (phase == Phase::kEnding && broadcast.get_failure().empty()) {
    spdlog::info("{} has ended", name);
  } else if (phase == Phase::kEnding) {
    failed_streams_.Increment();
    spdlog::error("{} has failed: {}", name, broadcast.get_failure());
  } else if (auto output = phase == Phase::kEnded ? broadcast.release_output() : nullptr) {
    idle_outputs_[session.phone.creator] = std::move(output);
  }
  if (phase > Phase::kAdmitted) {
    session.input.reset();
  }
  poll_timer_->arm_at(context_.loop.now());
}

void Gateway::replace_predecessors(Session& session) {
  std::unique_ptr<OutputStage> output = std::move(idle_outputs_[session.phone.creator]);
  idle_outputs_.erase(session.phone.creator);
  for (const Session& other : sessions_) {
    if (&other != &session && other.phone.creator == session.phone.creator) {
      other.broadcast->end("");
      if (std::unique_ptr<OutputStage> released = other.broadcast->release_output()) {
        output = std::move(released);
      }
      // If it has not sent yet, it could still take the path from this one.
      if (other.is_whip) {
        media_servers_.disconnect_phone(other.phone.connection_id);
      }
    }
  }
  // A new process loads its libraries while the phone starts to send.
  session.broadcast->start_output(std::move(output));
}

void Gateway::poll_media_servers() {
  std::erase_if(sessions_,
                [](const Session& session) { return session.broadcast->get_phase() == Phase::kEnded; });
  measure_load();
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
    if (on_drained_) {
      advance_drain(state && !state->phones.empty());
    }
    const auto is_live = [](const Session& session) {
      return session.broadcast->get_phase() == Phase::kLive;
    };
    const bool is_steady = state && successors_.empty() && std::ranges::all_of(sessions_, is_live);
    poll_timer_->arm_at(context_.loop.now() + (is_steady ? kPollPeriod : kFastPollPeriod));
  });
}

void Gateway::measure_load() {
  const auto is_live = [](const Session& session) { return session.broadcast->get_phase() == Phase::kLive; };
  if (capacity_.is_sample_due(context_.loop.now())) {
    capacity_.record_sample(context_.loop.now(), read_cpu_time_with_children(),
                            std::ranges::count_if(sessions_, is_live));
  }
  const StreamCounts counts = count_streams();
  stream_gauge_.Set(static_cast<double>(counts.measured + counts.unmeasured));
  utilization_gauge_.Set(capacity_.estimate_utilization(counts.measured, counts.unmeasured));
}

void Gateway::advance_drain(bool has_whip_phones) {
  const TimePoint now = context_.loop.now();
  if ((sessions_.empty() && !has_whip_phones) || now >= drain_end_time_ + kFlushTimeout) {
    on_drained_();
  } else if (now >= drain_end_time_) {
    for (const Session& session : sessions_) {
      session.broadcast->end("");
    }
  }
}

void Gateway::reconcile_phones(const MediaServerState& state) {
  for (const auto& [creator, connection_id] : state.phones) {
    if (const auto successor = successors_.extract(connection_id); successor && !find_refusal(creator)) {
      start_session(successor.mapped().phone, nullptr, [](const Answer& /*answer*/) {});
    }
  }
  std::erase_if(successors_, [&](const auto& entry) { return context_.loop.now() > entry.second.expiry; });
  std::map<CreatorId, std::string> orphans = state.phones;
  const TimePoint now = context_.loop.now();
  for (const Session& session : sessions_) {
    const CreatorId creator = session.phone.creator;
    const auto phone = state.phones.find(creator);
    const bool is_sending =
        session.is_whip && phone != state.phones.end() && phone->second == session.phone.connection_id;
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
    if ((is_sending || !session.is_whip) && state.viewer_paths.contains(creator)) {
      session.broadcast->start_media(session.input ? session.input->get() : -1);
    } else if (now > session.start_time + kStartTimeout) {
      session.broadcast->end(fmt::format("the phone has sent no video within {} s", kStartTimeout / 1s));
    }
  }
  // Their streams have ended, or an earlier process of the gateway admitted them.
  for (const auto& [creator, connection_id] : orphans) {
    media_servers_.disconnect_phone(connection_id);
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
  std::erase_if(idle_outputs_, [&](const auto& entry) {
    return !expiries.contains(entry.first) || now > expiries.at(entry.first);
  });
  for (const auto& [creator, expiry] : expiries) {
    if (now > expiry) {
      media_servers_.remove_viewer_path(creator);
    }
  }
  viewer_path_expiries_ = std::move(expiries);
}

}  // namespace privacy_relay::gateway
