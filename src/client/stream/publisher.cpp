#include "client/stream/publisher.h"

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

#include "client/stream/end_reporter.h"
#include "client/stream/hedger.h"
#include "client/stream/placement.h"
#include "client/stream/stream_mover.h"
#include "protocol/codec.h"

namespace privacy_relay {
namespace {

constexpr Duration kIdlePingPeriod = 1s;
// While the publisher waits for the confirmation of the end, which takes a frame deadline and a store write.
constexpr Duration kEndPingPeriod = kFrameDeadline;
constexpr Duration kMovePollPeriod = 50ms;
constexpr Duration kCongestionReportPeriod = 1s;

}  // namespace

// Events only record what happened. update_state(), which always runs from the timer, acts on it.
class Publisher::Session : private PublisherLink::Delegate, private StreamMover::Delegate {
 public:
  Session(Runtime& runtime, ControllerSession& controllers, PublisherOptions options,
          PublisherHandler& handler)
      : runtime_(runtime),
        controllers_(controllers),
        handler_(handler),
        grant_{.creator = options.creator,
               .get_token = std::move(options.get_token),
               .is_hedging = options.is_hedging.value_or(options.format != FrameFormat::kPicture)},
        frames_(options.bytes_per_second),
        timer_(runtime.create_timer([this] { update_state(); })),
        link_(runtime, frames_, *this),
        standby_(runtime, grant_, *this),
        mover_(runtime, controllers, grant_, link_, standby_, *this),
        hedger_(runtime, frames_, link_, standby_, options.frames_per_second, options.bytes_per_second,
                [this] { mover_.get_comparator().record_late_frame(runtime_.now()); }),
        end_(runtime, controllers, grant_, frames_, options.end_timeout, [this](bool is_confirmed) {
          schedule_update();
          if (is_confirmed && phase_ != Phase::kStopped) {
            stop(std::nullopt);
          }
        }) {
    admission_.set_creator_id(to_integer(options.creator));
    admission_.set_format(static_cast<wire::FrameFormat>(options.format));
    admission_.set_frames_per_second(options.frames_per_second);
    admission_.set_bytes_per_second(options.bytes_per_second);
    admission_.set_has_thumbnails(options.has_thumbnails);
    admission_.set_zone(options.zone);
    request_admission(options.admission_timeout);
  }

  SequenceNumber publish_frame(Buffer frame) {
    if (end_.is_ending()) {
      throw std::logic_error("publish_frame() was called after finish()");
    }
    const TimePoint now = runtime_.now();
    const SequenceNumber sequence = frames_.get_next_sequence();
    if (!frames_.get_uplink().get_bytes_per_second()) {
      mover_.probe_relays_if_due(now);
    }
    if (link_.send_frame(std::move(frame), now) && !is_update_due_ && !mover_.is_searching()) {
      timer_->arm_at(link_.get_deadline(kIdlePingPeriod));
    }
    hedger_.send_due_hedges();
    return sequence;
  }

  void finish() {
    if (!end_.start_ending() || phase_ == Phase::kStopped) {
      return;
    }
    if (link_.get_epoch() == Epoch{} && frames_.get_next_sequence() == SequenceNumber{}) {
      // A PublishOpen would replace the creator's live stream, possibly a later one, with an empty stream.
      stop(std::nullopt);
      if (grant_.placement.stream_id() != 0) {
        end_.report_end();  // Subscribers may already have the placement.
      }
    } else if (link_.is_connected()) {
      link_.send_end();
      schedule_update();
    }
  }

  [[nodiscard]] const wire::Placement& get_placement() const { return grant_.placement; }

 private:
  // kAdmitting ◀──▶ kAdmitted ──▶ kOpened, and from each to kStopped.
  enum class Phase : std::uint8_t { kAdmitting, kAdmitted, kOpened, kStopped };

  void request_admission(Duration timeout) {
    phase_ = Phase::kAdmitting;
    admission_.set_token(grant_.get_token(grant_.creator));
    admission_request_ =
        controllers_.send_request(MessageType::kAdmitRequest, admission_, timeout,
                                  [this](const auto& response) { handle_admission(response); });
  }

  void handle_admission(const wire::PlacementResponse& response) {
    admission_request_.reset();
    if (response.has_error()) {
      phase_ = Phase::kStopped;
      timer_->cancel();
      handler_.on_finished(response.error());
      return;
    }
    phase_ = Phase::kAdmitted;
    const bool is_first = std::exchange(grant_.placement, response.placement()).stream_id() == 0;
    grant_.ticket = response.ticket();
    grant_.stream_token = response.stream_token();
    schedule_update();
    if (is_first) {
      handler_.on_admitted(grant_.placement);
    } else {
      handler_.on_readmitted(grant_.placement);
    }
  }

  void on_verified_acknowledgment(const VerifiedAcknowledgmentHeader& header,
                                  TimePoint arrival_time) override {
    hedger_.record_acknowledgment(header, arrival_time);
  }

  void on_acknowledgment(SequenceNumber next_sequence) override {
    const TimePoint now = runtime_.now();
    end_.record_acknowledgment(next_sequence);
    hedger_.send_due_hedges();
    const UplinkController& uplink = frames_.get_uplink();
    if (uplink.get_latency() > standby_.get_round_trip() + kFrameDeadline) {
      mover_.get_comparator().record_late_frame(now);
    }
    if (uplink.has_excessive_queue()) {
      schedule_update();
    }
    const std::optional<double> bytes_per_second = uplink.get_bytes_per_second();
    if (bytes_per_second && now >= next_congestion_report_time_ &&
        std::exchange(reported_drop_count_, frames_.get_dropped_count()) < frames_.get_dropped_count()) {
      next_congestion_report_time_ = now + kCongestionReportPeriod;
      handler_.on_congested(*bytes_per_second);
    }
  }

  void on_update(const wire::PublishUpdate& update, bool is_first) override {
    adopt_newer_placement(grant_.placement, update.placement());
    schedule_update();
    if (is_first && std::exchange(phase_, Phase::kOpened) == Phase::kOpened) {
      handler_.on_moved(link_.get_relay(), link_.get_epoch());
    } else if (is_first) {
      handler_.on_opened();
    }
    if (update.is_ended()) {
      stop(std::nullopt);
    }
  }

  // A Pong counts from when it is read, so that a stall of this process makes both relays late.
  void on_pong(const wire::Pong& pong, TimePoint /*arrival_time*/) override {
    // The publisher may share a gray relay's host or link, so its frames must show that a move would pay.
    mover_.get_comparator().record_current_pong(
        pong.probe_number(), runtime_.now(),
        !pong.is_gray() || !hedger_.is_current_relay_losing(runtime_.now()));
  }

  void on_answer() override {
    if (link_.is_open()) {
      mover_.record_contact();
    }
    if (mover_.is_searching() || is_standby_better(runtime_.now())) {
      schedule_update();
    }
  }

  void on_fatal_error(const wire::Error& error) override { stop(error); }

  void on_disconnected(const std::optional<std::string>& open_failure) override {
    schedule_update();
    if (open_failure) {
      handler_.on_relay_unreachable(link_.get_relay().address(), *open_failure);
    }
  }

  void on_standby_pong(const wire::Pong& pong) override {
    mover_.get_comparator().record_standby_pong(pong.probe_number(), runtime_.now(),
                                                pong.is_ready() && !pong.is_gray());
    if (pong.has_placement()) {
      adopt_newer_placement(grant_.placement, pong.placement());
      schedule_update();
    }
    hedger_.send_due_hedges();
  }

  void on_hedge_result(const HedgeResultHeader& result, TimePoint arrival_time) override {
    hedger_.record_result(result, arrival_time);
    if (result.outcome == HedgeOutcome::kVerified && result.plain_watch_count == 0) {
      frames_.mark_covered(result.sequence);
    }
    hedger_.send_due_hedges();
    if (!link_.is_responsive()) {
      schedule_update();
    }
  }

  void on_standby_change() override {
    if (mover_.is_searching() || mover_.is_leaving_slow_relay(runtime_.now())) {
      schedule_update();
    }
  }

  void on_unreachable(const std::string& address, const std::string& cause) override {
    if (!link_.is_responsive()) {
      handler_.on_relay_unreachable(address, cause);
    }
  }

  void schedule_update() {
    is_update_due_ = true;
    timer_->arm_at(runtime_.now());
  }

  void update_state() {
    is_update_due_ = false;
    const TimePoint now = runtime_.now();
    if (phase_ == Phase::kStopped) {
      if (!end_.is_reporting()) {
        timer_->cancel();
        handler_.on_finished(std::exchange(result_, std::nullopt));
      }
    } else if (end_.has_timed_out(now)) {
      stop(make_error(
          wire::UNAVAILABLE,
          fmt::format("the cluster has not stored the end of stream {} within {} s{}",
                      grant_.placement.stream_id(), to_seconds(end_.get_timeout()),
                      link_.is_responsive() ? "" : ", or its confirmation is lost: no relay answers")));
    } else if (phase_ == Phase::kAdmitting) {
      timer_->arm_at(now + kMovePollPeriod);  // finish() may set the deadline above.
    } else {
      end_.report_end_if_due(now);
      const Duration idle_period = end_.is_ending() ? kEndPingPeriod : kIdlePingPeriod;
      link_.check_connection(now, idle_period);
      const bool is_move_needed = should_move(now);
      timer_->arm_at(is_move_needed || !link_.is_responsive() ? now + kMovePollPeriod
                                                              : link_.get_deadline(idle_period));
      if (!is_move_needed) {
        mover_.stay(!end_.is_ending() && is_standby_better(now));
        hedger_.send_due_hedges();
      } else if (const std::optional<wire::Error> error = mover_.continue_move(now)) {
        handle_move_failure(*error, now);
      }
    }
  }

  [[nodiscard]] bool is_standby_better(TimePoint now) {
    const RelayComparator& comparator = mover_.get_comparator();
    return comparator.is_standby_better() && comparator.is_standby_better(hedger_.can_cover(now));
  }

  [[nodiscard]] bool should_move(TimePoint now) {
    // A draining relay still completes a stream whose end it has received.
    if (!link_.is_connected() || link_.get_redirect() == wire::REDIRECT_IMMEDIATE ||
        (link_.get_redirect() == wire::REDIRECT_GRACEFUL && !end_.is_ending()) ||
        mover_.is_leaving_slow_relay(now)) {
      return true;
    }
    // A stall costs nothing while hedges cover it, and a move leaves the stream without a standby for a
    // while.
    return !link_.is_responsive() &&
           (end_.is_ending() || link_.get_silence() >= StreamMover::kHalfOpenTimeout ||
            !hedger_.is_covering(now));
  }

  void handle_move_failure(const wire::Error& error, TimePoint now) {
    if (error.code() == wire::UNKNOWN_STREAM && phase_ == Phase::kAdmitted && !end_.is_ending()) {
      // No relay has ingested a frame, so a new grant can replace the expired one.
      mover_.cancel_requests();
      standby_.set_address({});
      link_.reset();
      request_admission(mover_.get_remaining_outage(now));
    } else if (error.has_end_sequence() && end_.confirms_end(error.end_sequence())) {
      stop(std::nullopt);  // A relay has emitted every frame, and its confirmation was lost or is late.
    } else if (error.code() == wire::UNKNOWN_STREAM &&
               frames_.get_first_sequence() < frames_.get_next_sequence()) {
      wire::Error failure = error;
      failure.set_description(fmt::format("{}; no relay has acknowledged frames {} to {}",
                                          error.description(), to_integer(frames_.get_first_sequence()),
                                          to_integer(frames_.get_next_sequence()) - 1));
      stop(failure);
    } else {
      stop(error);
    }
  }

  // The second phase of a move, after which it cannot be abandoned.
  void on_selected(wire::RelayEndpoint relay, std::unique_ptr<Connection> connection) override {
    // A relay that is often late may not finish its frames in time.
    if (link_.is_responsive() && link_.get_redirect() == wire::REDIRECT_GRACEFUL &&
        !mover_.get_comparator().is_current_relay_suspect()) {
      link_.send_pending_frames();
      frames_.discard_frames();
    }
    link_.open_epoch(std::move(relay), std::move(connection),
                     grant_.create_open_message(link_.get_next_epoch(), frames_.get_first_sequence()));
    hedger_.reset(link_.get_epoch());
    if (end_.is_ending()) {
      link_.send_end();
    }
    schedule_update();
  }

  void stop(const std::optional<wire::Error>& error) {
    phase_ = Phase::kStopped;
    result_ = error;
    admission_request_.reset();
    mover_.cancel_requests();
    standby_.set_address({});
    link_.reset();
    hedger_.reset({});
    schedule_update();
    if (error && (error->code() == wire::UNKNOWN_STREAM || error->code() == wire::UNAVAILABLE)) {
      end_.report_end();
    } else {
      end_.cancel_report();
    }
  }

  Runtime& runtime_;
  ControllerSession& controllers_;
  PublisherHandler& handler_;
  StreamGrant grant_;
  ResendQueue frames_;
  std::unique_ptr<Timer> timer_;
  PublisherLink link_;
  StandbyConnection standby_;
  StreamMover mover_;
  Hedger hedger_;
  EndReporter end_;

  Phase phase_ = Phase::kAdmitting;
  bool is_update_due_ = false;
  wire::AdmitRequest admission_;
  std::unique_ptr<PlacementRequest> admission_request_;
  std::uint64_t reported_drop_count_ = 0;
  TimePoint next_congestion_report_time_ = TimePoint::min();
  std::optional<wire::Error> result_;  // In kStopped.
};

Publisher::Publisher(Runtime& runtime, ControllerSession& controllers, PublisherOptions options,
                     PublisherHandler& handler) {
  SharedConnections* const shared = options.shared_connections;
  session_ = std::make_unique<Session>(shared == nullptr ? runtime : shared->get_publisher_runtime(),
                                       controllers, std::move(options), handler);
}

Publisher::~Publisher() = default;

SequenceNumber Publisher::publish_frame(Buffer frame) {
  return session_->publish_frame(std::move(frame));
}

void Publisher::finish() {
  session_->finish();
}

const wire::Placement& Publisher::get_placement() const {
  return session_->get_placement();
}

}  // namespace privacy_relay
