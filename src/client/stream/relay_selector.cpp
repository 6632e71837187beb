#include "client/stream/relay_selector.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "foundation/base/backoff.h"
#include "protocol/client.pb.h"
#include "protocol/codec.h"

namespace privacy_relay {
namespace {

// A slow handshake usually means overload, which a second handshake makes worse.
constexpr Duration kCandidateStagger = 1s;
// The standby connection may be half open, for example after the publisher has changed its network. A new
// connection is tried beside it after this time.
constexpr Duration kStandbyAnswerTime = 90ms;
constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 500ms;
// Replaces an established connection that does not answer. A handshake has the Runtime's own timeout:
// restarting one would only move it to the end of an overloaded relay's queue.
constexpr Duration kProbeTimeout = 10s;

}  // namespace

class RelaySelector::Probe : private ConnectionHandler {
 public:
  Probe(RelaySelector& selector, wire::RelayEndpoint relay, Duration start_delay)
      : selector_(selector),
        relay_(std::move(relay)),
        timer_(selector.runtime_.create_timer([this] { send_ping(); })) {
    timer_->arm_at(selector.runtime_.now() + start_delay);
  }

  Probe(const Probe&) = delete;
  Probe& operator=(const Probe&) = delete;
  ~Probe() override {
    if (standby_connection_ || (connection_ && is_connected_)) {
      selector_.standby_.offer_connection(relay_.address(),
                                          std::move(standby_connection_ ? standby_connection_ : connection_));
    }
  }

  void send_ping() {
    if (!has_started()) {
      standby_connection_ = selector_.standby_.take_connection(relay_.address());
    }
    if (standby_connection_ && !has_started()) {
      standby_connection_->set_handler(*this);
      timer_->arm_at(selector_.runtime_.now() + kStandbyAnswerTime);
    } else if (!connection_ || is_waiting_) {
      connection_ = selector_.runtime_.connect(relay_.address(), Role::kRelay, *this);
      is_connected_ = false;
      timer_->cancel();
    } else {
      timer_->arm_at(selector_.runtime_.now() + kProbeTimeout);
    }
    wire::Ping ping;
    ping.set_stream_id(to_integer(selector_.stream_));
    send_proto(connection_ ? *connection_ : *standby_connection_, MessageType::kPing, ping);
    is_waiting_ = true;
  }

  [[nodiscard]] const std::string& get_address() const { return relay_.address(); }
  [[nodiscard]] bool has_started() const { return is_waiting_ || has_failed_ || has_yielded_; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] bool is_unreachable() const { return is_unreachable_; }
  [[nodiscard]] const std::string& get_outcome() const { return outcome_; }

 private:
  void on_connected(Connection& /*connection*/) override {
    is_connected_ = true;
    timer_->arm_at(selector_.runtime_.now() + kProbeTimeout);
  }

  void on_message(Connection& connection, const Message& message) override {
    is_unreachable_ = false;
    if (!is_waiting_ || message.type == MessageType::kHedgeResult) {
      return;  // The standby connection had a request of its own outstanding.
    }
    if (&connection == standby_connection_.get()) {
      connection_ = std::move(standby_connection_);
      is_connected_ = true;
    }
    standby_connection_.reset();
    const auto pong = message.type == MessageType::kPong ? parse_proto<wire::Pong>(message) : std::nullopt;
    const TimePoint now = selector_.runtime_.now();
    // Any relay is better than none, but leaving a responsive relay pays only for a ready one.
    const bool requires_ready_relay = selector_.current_state_ == CurrentRelayState::kResponsive;
    if (!pong || !pong->has_stream() || (!pong->is_ready() && requires_ready_relay)) {
      outcome_ = pong && pong->has_stream() ? "not ready" : "it does not have the stream";
      schedule_retry();
    } else if (selector_.current_state_ == CurrentRelayState::kSilent && !std::exchange(has_yielded_, true)) {
      // The publisher's own uplink may just have recovered from a stall, and this Ping overtaken its frames.
      // One more round trip lets the current relay answer first, and keeps the frames queued for it.
      is_waiting_ = false;
      timer_->arm_at(now + kMinRetryDelay);
    } else {
      const auto on_selected = selector_.callbacks_.on_selected;  // The call may destroy the original.
      on_selected(relay_, std::move(connection_));
    }
  }

  void on_closed(Connection& connection, const std::string& reason) override {
    const bool is_standby_connection = &connection == standby_connection_.get();
    standby_connection_.reset();
    if (is_standby_connection) {
      // That says nothing about the relay yet: it may have closed an idle connection.
      if (!connection_) {
        send_ping();
      }
      return;
    }
    outcome_ = reason;
    is_unreachable_ = true;
    connection_.reset();
    if (!std::exchange(has_reported_failure_, true)) {
      selector_.callbacks_.on_unreachable(relay_.address(), outcome_);
    }
    schedule_retry();
  }

  void schedule_retry() {
    is_waiting_ = false;
    has_failed_ = true;
    timer_->arm_at(selector_.runtime_.now() + backoff_.take_delay());
    selector_.start_next_probe();
    const auto on_progress = selector_.callbacks_.on_progress;
    on_progress();
  }

  RelaySelector& selector_;
  wire::RelayEndpoint relay_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<Connection> standby_connection_;  // Until the first answer on either connection.
  std::string outcome_ = "no answer";
  bool is_connected_ = false;  // Of connection_.
  bool has_reported_failure_ = false;
  bool is_unreachable_ = false;
  bool is_waiting_ = false;
  bool has_failed_ = false;
  bool has_yielded_ = false;
  Backoff backoff_{kMinRetryDelay, kMaxRetryDelay};
};

RelaySelector::RelaySelector(Runtime& runtime, StreamId stream, StandbyConnection& standby,
                             Callbacks callbacks)
    : runtime_(runtime), stream_(stream), standby_(standby), callbacks_(std::move(callbacks)) {}

RelaySelector::~RelaySelector() = default;

void RelaySelector::set_candidates(const std::vector<wire::RelayEndpoint>& candidates,
                                   CurrentRelayState current_state) {
  current_state_ = current_state;
  std::vector<std::unique_ptr<Probe>> previous = std::exchange(probes_, {});
  for (const wire::RelayEndpoint& relay : candidates) {
    const auto match = std::find_if(previous.begin(), previous.end(), [&](const auto& probe) {
      return probe && probe->get_address() == relay.address();
    });
    probes_.push_back(
        match != previous.end()
            ? std::move(*match)
            : std::make_unique<Probe>(*this, relay, kCandidateStagger * static_cast<int>(probes_.size())));
  }
  start_next_probe();
}

bool RelaySelector::have_all_failed() const {
  return !probes_.empty() &&
         std::all_of(probes_.begin(), probes_.end(), [](const auto& probe) { return probe->has_failed(); });
}

std::vector<std::string> RelaySelector::list_unreachable_candidates() const {
  std::vector<std::string> addresses;
  for (const auto& probe : probes_) {
    if (probe->is_unreachable()) {
      addresses.push_back(probe->get_address());
    }
  }
  return addresses;
}

std::string RelaySelector::describe_candidates() const {
  std::string description;
  for (const auto& probe : probes_) {
    description += fmt::format("; {}: {}", probe->get_address(), probe->get_outcome());
  }
  return description;
}

void RelaySelector::start_next_probe() {
  const auto probe =
      std::find_if(probes_.begin(), probes_.end(), [](const auto& entry) { return !entry->has_failed(); });
  if (probe != probes_.end() && !(*probe)->has_started()) {
    (*probe)->send_ping();
  }
}

}  // namespace privacy_relay
