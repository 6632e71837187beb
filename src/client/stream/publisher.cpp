#include "client/stream/publisher.h"

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

#include "client/stream/path_comparator.h"
#include "client/stream/placement.h"
#include "client/stream/relay_search.h"
#include "client/stream/resend_queue.h"
#include "client/stream/silence_detector.h"
#include "protocol/codec.h"

namespace privacy_relay {
namespace {

constexpr Duration kIdlePingPeriod = 1s;
// While the publisher waits for the confirmation of the end, which takes a frame deadline and a store write.
constexpr Duration kEndPingPeriod = kFrameDeadline;
// For the report of an end that no relay has received. It outlasts a restart of the controllers.
constexpr Duration kEndReportTimeout = 8s;
// The report starts in the last part of end_timeout at the latest.
constexpr int kEndReportDivisor = 4;
constexpr Duration kMovePollPeriod = 50ms;
// After this much silence the connection may be half open, so the same relay is tried on a new one.
constexpr Duration kHalfOpenTimeout = 500ms;
// After this much silence, frames are sent without their payloads. The backlog of a shorter stall fits in the
// relay's burst allowance.
constexpr Duration kOfflineTimeout = kBurstAllowance - 1s;
// For the output to a silent relay that the stream has left.
constexpr Duration kMovedDeliveryTimeout = 250ms;
constexpr Duration kSlowRelayReportTimeout = 5s;
constexpr Duration kCongestionReportPeriod = 1s;

}  // namespace

// Events only record what happened. update_state(), which always runs from the timer, acts on it.
class Publisher::Session : private ConnectionHandler {
 public:
  Session(Runtime& runtime, ControllerSession& controllers, PublisherOptions options,
          PublisherHandler& handler)
      : runtime_(runtime),
        controllers_(controllers),
        grant_{options.creator, std::move(options.get_token)},
        handler_(handler),
        end_timeout_(options.end_timeout),
        frames_(options.bytes_per_second),
        timer_(runtime.create_timer([this] { update_state(); })),
        standby_(runtime, grant_) {
    admission_.set_creator_id(to_integer(options.creator));
    admission_.set_format(static_cast<wire::FrameFormat>(options.format));
    admission_.set_frames_per_second(options.frames_per_second);
    admission_.set_bytes_per_second(options.bytes_per_second);
    admission_.set_zone(options.zone);
    request_admission(options.admission_timeout);
  }

  SequenceNumber publish_frame(Buffer frame) {
    if (is_ending_) {
      throw std::logic_error("publish_frame() was called after finish()");
    }
    const TimePoint now = runtime_.now();
    if (connection_ && silence_.record_send(now) && !is_update_due_ && !move_) {
      timer_->arm_at(silence_.get_deadline(kIdlePingPeriod));
    }
    compare_paths(now);  // Before this frame, behind which a Ping would wait.
    frames_.set_is_offline(silence_.get_silence(now) >= kOfflineTimeout);
    return frames_.append_frame(std::move(frame), now, connection_.get());
  }

  void finish() {
    end_deadline_ = std::min(end_deadline_, runtime_.now() + end_timeout_);
    if (epoch_ == Epoch{} && frames_.get_next_sequence() == SequenceNumber{} && !is_stopped_) {
      // A PublishOpen would replace the creator's live stream, possibly a later one, with an empty stream.
      stop(std::nullopt);
      if (grant_.placement.stream_id() != 0) {
        report_end();  // Subscribers may already have the placement.
      }
    }
    if (!std::exchange(is_ending_, true) && connection_) {
      send_end();
      schedule_update();
    }
  }

  [[nodiscard]] const wire::Placement& get_placement() const { return grant_.placement; }

 private:
  void request_admission(Duration timeout) {
    admission_.set_token(grant_.get_token(grant_.creator));
    admission_request_ =
        controllers_.send_request(MessageType::kAdmitRequest, admission_, timeout,
                                  [this](const auto& response) { handle_admission(response); });
  }

  // No relay has ingested a frame, so a new grant can take the place of the expired one.
  void replace_expired_grant(Duration timeout) {
    move_.reset();
    connection_.reset();
    standby_.set_address({});
    relay_.Clear();
    epoch_ = Epoch{};
    request_admission(timeout);
  }

  void handle_admission(const wire::PlacementResponse& response) {
    admission_request_.reset();
    if (response.has_error()) {
      is_stopped_ = true;
      timer_->cancel();
      handler_.on_finished(response.error());
      return;
    }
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

  void on_message(Connection& connection, const Message& message) override {
    if (&connection != connection_.get()) {
      return;
    }
    silence_.record_answer(runtime_.now());
    if (move_) {
      schedule_update();
    }
    bool is_valid = message.type == MessageType::kPong;
    if (message.type == MessageType::kPong) {
      paths_.record_pong(message.arrival_time, standby_.get_ready_time());
      if (paths_.is_standby_faster()) {
        schedule_update();
      }
    } else if (message.type == MessageType::kAcknowledgment) {
      const auto header = parse_header<AcknowledgmentHeader>(message);
      is_valid = header.has_value();
      handle_acknowledgment(header.value_or(AcknowledgmentHeader{}).next_sequence);
    } else if (message.type == MessageType::kPublishUpdate) {
      is_valid =
          handle_proto<wire::PublishUpdate>(message, [this](const auto& update) { handle_update(update); });
    }
    if (is_valid) {
      outage_start_time_ = is_epoch_confirmed_ ? std::nullopt : outage_start_time_;
      return;
    }
    const wire::Error error = parse_error(message);
    if (error.code() == wire::UNKNOWN_STREAM || error.code() == wire::UNAVAILABLE) {
      on_closed(connection, error.description());
    } else {
      stop(error);
    }
  }

  void on_closed(Connection& connection, const std::string& reason) override {
    if (&connection == connection_.get() && !is_epoch_confirmed_ &&
        std::exchange(open_failure_, reason) != reason) {
      handler_.on_relay_unreachable(relay_.address(), reason);
    }
    (&connection == connection_.get() ? connection_ : previous_connection_).reset();
    schedule_update();
  }

  void handle_acknowledgment(SequenceNumber next_sequence) {
    const TimePoint now = runtime_.now();
    frames_.acknowledge(next_sequence, now);
    acknowledged_end_ = next_sequence;
    const UplinkController& uplink = frames_.get_uplink();
    if (const std::optional<Duration> latency = uplink.get_latency()) {
      silence_.record_latency(*latency);
      paths_.record_latency(*latency, standby_.get_round_trip());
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

  void handle_update(const wire::PublishUpdate& update) {
    adopt_newer_placement(grant_.placement, update.placement());
    redirect_ = update.redirect();
    frames_.set_omits_payloads(update.omit_payloads());
    schedule_update();
    if (update.is_ended()) {
      stop(std::nullopt);
    }
    if (!std::exchange(is_epoch_confirmed_, true)) {
      if (std::exchange(has_opened_, true)) {
        handler_.on_moved(relay_, epoch_);
      } else {
        handler_.on_opened();
      }
    }
  }

  void schedule_update() {
    is_update_due_ = true;
    timer_->arm_at(runtime_.now());
  }

  void update_state() {
    is_update_due_ = false;
    if (is_stopped_) {
      if (!end_request_) {
        timer_->cancel();
        handler_.on_finished(std::exchange(result_, std::nullopt));
      }
      return;
    }
    const TimePoint now = runtime_.now();
    if (now >= end_deadline_) {
      stop(make_error(
          wire::UNAVAILABLE,
          fmt::format("the cluster has not stored the end of stream {} within {} s{}",
                      grant_.placement.stream_id(), to_seconds(end_timeout_),
                      is_relay_responsive() ? "" : ", or its confirmation is lost: no relay answers")));
      return;
    }
    if (admission_request_) {
      timer_->arm_at(now + kMovePollPeriod);  // finish() may set the deadline above.
      return;
    }
    if (now >= end_deadline_ - std::min(kEndReportTimeout, end_timeout_ / kEndReportDivisor)) {
      report_end();
    }
    if (connection_ && frames_.get_uplink().has_excessive_queue()) {
      discard_output_after(Duration{});
      connection_.reset();
    }
    const Duration idle_period = is_ending_ ? kEndPingPeriod : kIdlePingPeriod;
    if (connection_ && silence_.is_ping_due(now, idle_period)) {
      frames_.send_pending_frames(*connection_, now);
      send_proto(*connection_, MessageType::kPing, wire::Ping{});
      silence_.record_ping(now);
    }
    // A draining relay still completes a stream whose end it has received.
    const bool is_redirected =
        redirect_ == wire::REDIRECT_IMMEDIATE || (redirect_ == wire::REDIRECT_GRACEFUL && !is_ending_);
    if (is_relay_responsive() && !is_redirected) {
      move_.reset();
      standby_.set_address(get_standby_address());
      timer_->arm_at(silence_.get_deadline(idle_period));
      if (paths_.is_standby_faster() && !is_ending_) {
        report_slow_relay();
      }
    } else {
      timer_->arm_at(now + kMovePollPeriod);
      continue_move(now);
    }
  }

  void compare_paths(TimePoint now) {
    if (paths_.is_comparison_due(now) && connection_ && !frames_.get_uplink().get_bytes_per_second() &&
        standby_.is_confirmed(get_standby_address())) {
      paths_.start_comparison(now);
      send_proto(*connection_, MessageType::kPing, wire::Ping{});
      standby_.measure_round_trip();
    }
  }

  // The leader redirects the stream if the standby has room for its viewers.
  void report_slow_relay() {
    paths_.record_report();
    wire::ResumeRequest report = grant_.create_resume_request();
    report.add_unusable_relays(relay_.address());
    slow_relay_request_ =
        controllers_.send_request(MessageType::kResumeRequest, report, kSlowRelayReportTimeout,
                                  [this](const auto& /*response*/) { slow_relay_request_.reset(); });
  }

  [[nodiscard]] bool is_relay_responsive() const {
    return connection_ && silence_.get_silence(runtime_.now()) < Duration{};
  }

  [[nodiscard]] CurrentRelayState get_relay_state() const {
    if (!connection_) {
      return CurrentRelayState::kLost;
    }
    return is_relay_responsive() ? CurrentRelayState::kResponsive : CurrentRelayState::kSilent;
  }

  // After a move, the placement names the current relay as the standby until the leader replaces it.
  [[nodiscard]] const std::string& get_standby_address() const {
    const wire::Placement& placement = grant_.placement;
    return (placement.primary().address() == relay_.address() ? placement.standby() : placement.primary())
        .address();
  }

  [[nodiscard]] std::vector<wire::RelayEndpoint> get_other_relays() const {
    std::vector<wire::RelayEndpoint> relays = get_placement_relays(grant_.placement);
    std::erase_if(relays, [this](const auto& relay) { return relay.address() == relay_.address(); });
    return relays;
  }

  void continue_move(TimePoint now) {
    const TimePoint outage_start_time = outage_start_time_.value_or(now);
    outage_start_time_ = outage_start_time;
    std::vector<wire::RelayEndpoint> candidates = get_other_relays();
    if (!connection_ && !candidates.empty() && standby_.is_confirmed(candidates[0].address())) {
      // Without a connection there is no relay to stay with, so the probe would only cost a round trip.
      open_stream(candidates[0], standby_.take_connection(candidates[0].address()));
      return;
    }
    if (!move_) {
      const auto on_selected = [this](wire::RelayEndpoint relay, std::unique_ptr<Connection> connection) {
        open_stream(std::move(relay), std::move(connection));
      };
      const auto on_unreachable = [this](const std::string& address, const std::string& cause) {
        if (!is_relay_responsive()) {
          handler_.on_relay_unreachable(address, cause);
        }
      };
      move_ = std::make_unique<RelaySearch>(
          runtime_, controllers_, grant_, standby_,
          RelaySelector::Callbacks{on_selected, [this] { schedule_update(); }, on_unreachable},
          outage_start_time);
    }
    const bool is_relay_placed = candidates.size() < get_placement_relays(grant_.placement).size();
    if (is_relay_placed && (!connection_ || silence_.get_silence(now) >= kHalfOpenTimeout)) {
      candidates.push_back(relay_);
    }
    if (const std::optional<wire::Error> error = move_->advance(candidates, get_relay_state())) {
      if (error->code() == wire::UNKNOWN_STREAM && !has_opened_ && !is_ending_) {
        replace_expired_grant(outage_start_time + RelaySearch::kOutageTimeout - now);
        return;
      }
      // A relay has emitted every frame, and its confirmation was lost or is late.
      const bool is_complete = is_ending_ && error->has_end_sequence() && confirms_end(error->end_sequence());
      stop(is_complete ? std::nullopt : error);
    }
  }

  // The second phase of a move, after which it cannot be abandoned.
  void open_stream(wire::RelayEndpoint relay, std::unique_ptr<Connection> connection) {
    if (is_relay_responsive() && redirect_ == wire::REDIRECT_NONE) {
      // The current relay answered in the same loop iteration.
      move_.reset();
      return;
    }
    if (is_relay_responsive() && redirect_ == wire::REDIRECT_GRACEFUL) {
      frames_.send_pending_frames(*connection_, runtime_.now());
      frames_.forget_frames();
    }
    if (connection_ && !is_relay_responsive()) {
      // Its queued frames are sent again, and on a slow uplink they would starve the new connection.
      discard_output_after(kMovedDeliveryTimeout);
    }
    if (connection_) {
      // The relay closes this connection. Closing it here could reset it before the last frames are read.
      send_proto(*connection_, MessageType::kPublishMoved, wire::PublishMoved{});
      previous_connection_ = std::move(connection_);
    }
    move_.reset();
    relay_ = std::move(relay);
    connection_ = std::move(connection);
    connection_->set_handler(*this);
    redirect_ = wire::REDIRECT_NONE;
    is_epoch_confirmed_ = false;
    paths_.record_move();
    frames_.set_omits_payloads(false);

    const TimePoint now = runtime_.now();
    epoch_ = get_next_epoch();
    send_proto(*connection_, MessageType::kPublishOpen,
               grant_.create_open_message(epoch_, frames_.get_first_sequence()));
    silence_.record_open(now);
    frames_.resend_frames(*connection_, now);
    if (is_ending_) {
      send_end();
    }
    schedule_update();
  }

  // Closing alone would keep sending the queue.
  void discard_output_after(Duration timeout) {
    connection_->limit_retransmission(kMovedDeliveryTimeout);
    connection_->set_delivery_deadline(runtime_.now() + timeout);
  }

  [[nodiscard]] Epoch get_next_epoch() const { return Epoch{to_integer(epoch_) + 1}; }

  void send_end() {
    frames_.send_pending_frames(*connection_, runtime_.now());
    wire::PublishEnd end;
    end.set_end_sequence(to_integer(frames_.get_next_sequence()));
    send_proto(*connection_, MessageType::kPublishEnd, end);
    silence_.record_send(runtime_.now());
  }

  void stop(const std::optional<wire::Error>& error) {
    is_stopped_ = true;
    result_ = error;
    admission_request_.reset();
    slow_relay_request_.reset();
    move_.reset();
    connection_.reset();
    previous_connection_.reset();
    standby_.set_address({});
    schedule_update();
    if (is_ending_ && error &&
        (error->code() == wire::UNKNOWN_STREAM || error->code() == wire::UNAVAILABLE)) {
      report_end();
    } else {
      end_request_.reset();
    }
  }

  // With the frame count, subscribers complete the stream with black frames.
  void report_end() {
    const Duration timeout = std::min(kEndReportTimeout, end_deadline_ - runtime_.now());
    if (timeout <= Duration{} || std::exchange(is_end_reported_, true)) {
      return;
    }
    wire::ResumeRequest report = grant_.create_resume_request();
    report.set_end_sequence(to_integer(frames_.get_next_sequence()));
    end_request_ =
        controllers_.send_request(MessageType::kResumeRequest, report, timeout, [this](const auto& response) {
          end_request_.reset();
          schedule_update();
          if (!is_stopped_ && response.placement().has_end_sequence() &&
              confirms_end(response.placement().end_sequence())) {
            stop(std::nullopt);
          }
        });
  }

  // A stored count shows that a relay has emitted every frame, unless it may be from this publisher's report.
  [[nodiscard]] bool confirms_end(std::uint64_t stored_frame_count) const {
    return SequenceNumber{stored_frame_count} == frames_.get_next_sequence() &&
           (!is_end_reported_ || acknowledged_end_ == frames_.get_next_sequence());
  }

  Runtime& runtime_;
  ControllerSession& controllers_;
  StreamGrant grant_;
  PublisherHandler& handler_;
  Duration end_timeout_;
  ResendQueue frames_;
  std::unique_ptr<Timer> timer_;
  bool is_update_due_ = false;

  wire::AdmitRequest admission_;
  std::unique_ptr<PlacementRequest> admission_request_;

  wire::RelayEndpoint relay_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<Connection> previous_connection_;
  Epoch epoch_{};
  bool is_epoch_confirmed_ = false;
  bool has_opened_ = false;
  SilenceDetector silence_;
  std::uint64_t reported_drop_count_ = 0;
  TimePoint next_congestion_report_time_ = TimePoint::min();
  wire::Redirect redirect_ = wire::REDIRECT_NONE;
  StandbyConnection standby_;
  PathComparator paths_;
  std::unique_ptr<PlacementRequest> slow_relay_request_;
  std::unique_ptr<RelaySearch> move_;
  // It outlasts a search whose relay answers the probe, and then does not accept the stream.
  std::optional<TimePoint> outage_start_time_;
  std::string open_failure_;  // The last reported cause for that.

  bool is_ending_ = false;
  TimePoint end_deadline_ = TimePoint::max();
  SequenceNumber acknowledged_end_{};
  bool is_end_reported_ = false;
  bool is_stopped_ = false;
  std::unique_ptr<PlacementRequest> end_request_;
  std::optional<wire::Error> result_;
};

Publisher::Publisher(Runtime& runtime, ControllerSession& controllers, PublisherOptions options,
                     PublisherHandler& handler)
    : session_(std::make_unique<Session>(runtime, controllers, std::move(options), handler)) {}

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
