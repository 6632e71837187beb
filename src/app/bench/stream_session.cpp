#include "app/bench/stream_session.h"

#include <algorithm>

namespace privacy_relay::bench {
namespace {

// Frames start when the relay has accepted the stream, or this long after admission if it has not.
constexpr Duration kOpenTimeout = 1s;
constexpr Duration kResubscribeDelay = 200ms;
constexpr double kSlowViewerRateFraction = 0.1;

}  // namespace

StreamSession::StreamSession(LoadContext& context, Subscriber& egress, const PlannedStream& stream,
                             const PlannedSession& session)
    : context_(context),
      controllers_(context.options.shares_controller_connections && &session == &stream.sessions.front()
                       ? context.shared_controllers
                       : context.create_controller_session()),
      egress_(egress),
      stream_(stream),
      session_(session),
      group_(context.scenario.stream_groups[stream.group_index]),
      planted_stream_(FrameGenerator(group_, context.scenario.seed, get_creator_id(session.creator_index),
                                     context.options.transform),
                      context.get_history(session.creator_index), stream.viewer_count > 0),
      checker_(planted_stream_, context.statistics.violations),
      publisher_(context.runtime, *controllers_,
                 {.creator = get_creator_id(session.creator_index),
                  .frames_per_second = group_.frames_per_second,
                  .bytes_per_second = group_.get_bytes_per_second(),
                  .get_token = context.options.get_publish_token,
                  .zone = context.options.zone,
                  .is_hedging = group_.is_hedging,
                  .shared_connections =
                      context.options.shares_relay_connections ? &context.relay_connections : nullptr},
                 *this),
      frame_timer_(context.runtime.create_timer([this] { publish_due_frames(); })),
      resubscribe_timer_(context.runtime.create_timer([this] { subscribe_egress(); })),
      finish_timer_(context.runtime.create_timer([this] { record_results(); })) {}

void StreamSession::on_admitted(const wire::Placement& placement) {
  is_admitted_ = true;
  record_primary(placement.primary());
  LoadStatistics& statistics = context_.statistics;
  ++(&session_ == &stream_.sessions.front() ? statistics.admitted_streams
                                            : statistics.details["streams/replacements"]);
  context_.record_admission(session_.start);
  subscribe_egress();
  start_viewers();
  frame_timer_->arm_at(context_.runtime.now() + kOpenTimeout);
}

void StreamSession::on_readmitted(const wire::Placement& placement) {
  ++context_.statistics.details["streams/readmissions"];
  record_primary(placement.primary());
  resubscribe_timer_->cancel();
  subscribe_egress();
  start_viewers();
}

void StreamSession::start_viewers() {
  viewers_.clear();
  const Duration slow_read_interval = from_seconds(1 / (group_.frames_per_second * kSlowViewerRateFraction));
  for (std::uint32_t index = 0; index < stream_.viewer_count; ++index) {
    viewers_.emplace_back(
        context_, static_cast<const Source&>(*this),
        index < stream_.slow_viewer_count ? std::optional(slow_read_interval) : std::nullopt);
  }
}

void StreamSession::on_opened() {
  if (!schedule_) {
    frame_timer_->arm_at(context_.runtime.now());
  }
}

void StreamSession::on_moved(const wire::RelayEndpoint& relay, Epoch /*epoch*/) {
  has_moved_ = true;
  record_primary(relay);
}

void StreamSession::record_primary(const wire::RelayEndpoint& relay) {
  is_primary_local_ = relay.address().starts_with(context_.options.host + ":");
}

void StreamSession::on_finished(const std::optional<wire::Error>& error) {
  is_publisher_finished_ = true;
  if (error) {
    context_.record_error(is_admitted_ ? "publisher" : "admission", *error);
  }
  if (!is_admitted_) {
    ++context_.statistics.refused_streams;
    is_finished_ = true;
  }
  finish_when_complete();
}

void StreamSession::subscribe_egress() {
  egress_subscription_ = egress_.subscribe(
      {get_creator_id(session_.creator_index), SequenceNumber{checker_.get_next_sequence()}, get_placement()},
      egress_handler_);
}

void StreamSession::publish_due_frames() {
  const Duration now = context_.get_elapsed_time();
  if (!schedule_) {
    schedule_.emplace(group_, session_, now);
    recorder_.emplace(*schedule_, group_.frames_per_second, context_.scenario.warmup, context_.statistics);
  }
  while (schedule_->has_frame(planted_stream_.get_frame_count())) {
    const Duration due_time = schedule_->get_due_time(planted_stream_.get_frame_count());
    if (due_time > now) {
      frame_timer_->arm_at(context_.options.start_time + due_time);
      return;
    }
    lag_seconds_[planted_stream_.get_frame_count() % lag_seconds_.size()] =
        static_cast<float>(to_seconds(now - due_time));
    // A dropped stream keeps creating frames, which count as missing.
    Buffer frame = planted_stream_.create_next_frame();
    if (!is_publisher_finished_) {
      publisher_.publish_frame(std::move(frame));
    }
    Duration& max_lag = context_.statistics.get_interval(due_time).max_generator_lag;
    max_lag = std::max(max_lag, now - due_time);
    if (due_time >= context_.scenario.warmup) {
      context_.statistics.generator_lag.record_duration(now - due_time);
      context_.statistics.local_frames += is_primary_local_ ? 1 : 0;
    }
  }
  // All streams end together only because the run does. Their end messages wait until the last frames are
  // due at egress, because each costs a TLS handshake with the standby and would delay those frames.
  const Duration end_time = context_.scenario.duration + kMaxFrameDelay;
  if (session_.stop == context_.scenario.duration && now < end_time) {
    frame_timer_->arm_at(context_.options.start_time + end_time);
    return;
  }
  has_stopped_ = true;
  overdue_time_ = now + kMaxTailDelay;
  if (!is_publisher_finished_) {
    publisher_.finish();
  }
  finish_timer_->arm_at(context_.runtime.now() + kDrainTimeout);
  finish_when_complete();
}

void StreamSession::record_start(Duration time) {
  has_verified_frame_ = true;
  ++context_.statistics.details["started_streams"];
  ++context_.statistics.get_interval(time).started_streams;
  context_.statistics.start_time.record_duration(time - session_.start);
}

void StreamSession::record_late_frame(const OutputFrame& frame) {
  const std::uint64_t sequence = to_integer(frame.sequence);
  const Duration due_time = schedule_->get_due_time(sequence);
  const Duration delay = context_.get_elapsed_time() - due_time;
  if (frame.black_reason || delay <= kMaxFrameDelay || due_time < context_.scenario.warmup) {
    return;
  }
  const Duration lag = from_seconds(lag_seconds_[sequence % lag_seconds_.size()]);
  const Duration read_wait = context_.runtime.now() - frame.arrival_time;
  // The relay's clock is not comparable with this host's, so the ways to and from it are one remainder.
  const Duration remainder = std::max(delay - lag - frame.relay_delay - read_wait, Duration{});
  context_.statistics.late_frames.record_frame({lag, remainder, frame.relay_delay, read_wait});
}

void StreamSession::finish_when_complete() {
  if (has_stopped_ && is_publisher_finished_ && is_egress_finished_ && !is_finished_) {
    // Leaves the viewers time to read the last frames.
    finish_timer_->arm_at(context_.runtime.now() + kMaxFrameDelay);
  }
}

void StreamSession::record_results() {
  is_finished_ = true;
  egress_subscription_.reset();
  resubscribe_timer_->cancel();
  viewers_.clear();
  checker_.check_completeness();
  recorder_->record_missing_frames(planted_stream_.get_frame_count());
  if (!is_egress_finished_) {
    context_.statistics.record_error("egress: no end of stream");
  }
  const std::uint64_t blank_count = recorder_->get_blank_count();
  for (const std::string category : {has_moved_ ? "streams/moved" : "streams/not_moved",
                                     recorder_->was_shed() ? "streams/shed" : "streams/kept"}) {
    auto& details = context_.statistics.details;
    ++details[category + "/count"];
    details[category + "/with_blanks"] += blank_count > 0 ? 1 : 0;
    details[category + "/blank_frames"] += blank_count;
  }
}

void StreamSession::EgressHandler::on_frame(const OutputFrame& frame) {
  const Duration arrival_time = session_.context_.get_elapsed_time();
  if (session_.checker_.check_frame(observe_frame(frame))) {
    session_.recorder_->record_frame(to_integer(frame.sequence), frame.black_reason, arrival_time);
    session_.record_late_frame(frame);
    if (!frame.black_reason && !session_.has_verified_frame_) {
      session_.record_start(arrival_time);
    }
    session_.context_.statistics.violations.overdue_frames += arrival_time > session_.overdue_time_ ? 1 : 0;
  }
}

void StreamSession::EgressHandler::on_protocol_violation(const OutputFrame& frame, SequenceNumber expected) {
  session_.checker_.check_rejected_frame(observe_frame(frame), to_integer(expected));
}

void StreamSession::EgressHandler::on_finished(const std::optional<wire::Error>& error) {
  if (error) {
    session_.context_.record_error("egress", *error);
    session_.resubscribe_timer_->arm_at(session_.context_.runtime.now() + kResubscribeDelay);
    return;
  }
  session_.is_egress_finished_ = true;
  session_.finish_when_complete();
}

}  // namespace privacy_relay::bench
