#include "client/stream/controller_session.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <stdexcept>
#include <utility>

#include "foundation/base/backoff.h"
#include "protocol/codec.h"

namespace privacy_relay {
namespace {

// A request goes to the next controller after this much silence. A late answer is still accepted.
constexpr Duration kAttemptTimeout = 500ms;
// The same, after a response with is_pending.
constexpr Duration kPendingTimeout = 1s;
// The pause after each round over all controllers doubles, so that retries cannot keep them overloaded.
constexpr Duration kMinRoundDelay = 50ms;
constexpr Duration kMaxRoundDelay = 1s;
// A connection that answers nothing for this long is replaced, which also bounds its queue. A shorter time
// would restart handshakes that an overloaded controller is about to complete.
constexpr Duration kLinkTimeout = 10s;
// A connection is closed this long after its last request, so that a running stream holds no controller
// socket.
constexpr Duration kIdleTimeout = 3s;
// No further request usually follows a grant, and thousands of publishers get theirs in each second of a
// storm.
constexpr Duration kIdleTimeoutAfterGrant = 500ms;

}  // namespace

class ControllerSession::Link : private ConnectionHandler {
 public:
  Link(ControllerSession& session, std::size_t index, std::string address)
      : session_(session),
        index_(index),
        address_(std::move(address)),
        idle_timer_(session.runtime_.create_timer([this] { close_if_idle(); })) {}

  // Returns true if send() may follow. Otherwise on_connected() or on_closed() does.
  [[nodiscard]] bool open_connection();

  void send(MessageType type, const Buffer& body) {
    unanswered_since_ = unanswered_since_.value_or(session_.runtime_.now());
    connection_->send(type, {}, body);
  }

  void set_idle_timeout(Duration timeout) { idle_timer_->arm_at(session_.runtime_.now() + timeout); }
  // A controller spends no handshake on a connection that is closed before its turn.
  void cancel_unused_handshake();

  [[nodiscard]] const std::string& get_address() const { return address_; }

 private:
  void close_if_idle() {
    if (session_.requests_.empty()) {
      connection_.reset();
    } else {
      set_idle_timeout(kIdleTimeout);
    }
  }

  void on_connected(Connection& connection) override;
  void on_message(Connection& connection, const Message& message) override;
  void on_closed(Connection& connection, const std::string& reason) override;

  ControllerSession& session_;
  std::size_t index_;
  std::string address_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<Timer> idle_timer_;
  bool is_connected_ = false;
  std::optional<TimePoint> unanswered_since_;
};

class ControllerSession::PendingRequest : public PlacementRequest {
 public:
  PendingRequest(ControllerSession& session, MessageType type, std::uint64_t request_id,
                 RequestProvider get_request, Duration timeout, Duration answer_delay,
                 ResponseCallback on_response, ResponseCallback on_unavailable)
      : session_(session),
        type_(type),
        request_id_(request_id),
        get_request_(std::move(get_request)),
        deadline_(session.runtime_.now() + timeout),
        attempt_timeout_(kAttemptTimeout + answer_delay),
        on_response_(std::move(on_response)),
        on_unavailable_(std::move(on_unavailable)),
        timer_(session.runtime_.create_timer([this] { on_timer(); })),
        link_states_(session.links_.size()),
        controller_index_(session.preferred_index_) {
    session_.requests_[request_id_] = this;
    start_attempt();
  }
  ~PendingRequest() override { session_.requests_.erase(request_id_); }

  void handle_response(std::size_t controller_index, const wire::PlacementResponse& response) {
    if (response.is_pending()) {
      wait_for_controller(controller_index, kPendingTimeout);
      return;
    }
    link_states_[controller_index] = LinkState::kUnused;
    const wire::Error& error = response.error();
    if (error.code() == wire::NOT_LEADER) {
      fail_attempt(controller_index, error.description());
    } else if (error.code() == wire::UNAVAILABLE) {
      leader_cause_ = error.description();
      on_unavailable_(response);
      fail_attempt(controller_index, error.description(), std::chrono::milliseconds(error.retry_after_ms()),
                   response.is_authoritative());
    } else {
      if (!response.has_error()) {
        session_.preferred_index_ = controller_index;
      }
      if (type_ == MessageType::kAdmitRequest) {
        session_.links_[controller_index]->set_idle_timeout(kIdleTimeoutAfterGrant);
      }
      complete(response);
    }
  }

  // The first handshake to complete gets the request, also if its attempt has timed out.
  void handle_connection(std::size_t controller_index) {
    if (is_connecting(controller_index)) {
      send_request(controller_index);
    }
  }

  void handle_disconnection(std::size_t controller_index, const std::string& reason) {
    link_states_[controller_index] = LinkState::kUnused;
    fail_attempt(controller_index, reason);
  }

  [[nodiscard]] bool is_connecting(std::size_t controller_index) const {
    return link_states_[controller_index] == LinkState::kConnecting;
  }

 private:
  enum class LinkState : std::uint8_t { kUnused, kConnecting, kSent };

  void start_attempt() {
    const std::size_t index = controller_index_;
    const bool is_connected = session_.links_[index]->open_connection();
    if (is_connected && link_states_[index] != LinkState::kSent) {
      send_request(index);
      return;
    }
    link_states_[index] = is_connected ? LinkState::kSent : LinkState::kConnecting;
    wait_for_controller(index, kAttemptTimeout);
  }

  void send_request(std::size_t controller_index) {
    session_.links_[controller_index]->send(type_, serialize_proto(get_request_()));
    link_states_[controller_index] = LinkState::kSent;
    wait_for_controller(controller_index, attempt_timeout_);
    for (std::size_t index = 0; index < link_states_.size(); ++index) {
      if (is_connecting(index)) {
        link_states_[index] = LinkState::kUnused;
        session_.links_[index]->cancel_unused_handshake();
      }
    }
  }

  void wait_for_controller(std::size_t controller_index, Duration timeout) {
    controller_index_ = controller_index;
    is_waiting_ = true;
    timer_->arm_at(std::min(deadline_, session_.runtime_.now() + timeout));
  }

  void fail_attempt(std::size_t controller_index, const std::string& cause, Duration retry_delay = {},
                    bool keeps_controller = false) {
    if (controller_index != controller_index_ || !is_waiting_) {
      return;
    }
    is_waiting_ = false;
    last_cause_ = fmt::format("{}: {}", session_.links_[controller_index]->get_address(), cause);
    controller_index_ = (controller_index + (keeps_controller ? 0 : 1)) % session_.links_.size();
    if (session_.preferred_index_ == controller_index && retry_delay == Duration{}) {
      session_.preferred_index_ = controller_index_;
    }
    if (++failure_count_ % session_.links_.size() == 0) {
      const Duration round_delay = round_backoff_.take_delay();
      const Duration jitter(session_.runtime_.generate_random() % (round_delay / 2).count());
      retry_delay = std::max(retry_delay, round_delay - jitter);
    }
    timer_->arm_at(std::min(deadline_, session_.runtime_.now() + retry_delay));
  }

  void on_timer() {
    if (session_.runtime_.now() >= deadline_) {
      wire::PlacementResponse response;
      *response.mutable_error() =
          make_error(wire::UNAVAILABLE, fmt::format("no leading controller accepted the request in time ({})",
                                                    leader_cause_.empty() ? last_cause_ : leader_cause_));
      complete(response);
    } else if (is_waiting_) {
      fail_attempt(controller_index_, "no response");
    } else {
      start_attempt();
    }
  }

  void complete(const wire::PlacementResponse& response) {
    session_.requests_.erase(request_id_);
    timer_->cancel();
    // The callback may destroy this object.
    std::exchange(on_response_, nullptr)(response);
  }

  ControllerSession& session_;
  MessageType type_;
  std::uint64_t request_id_;
  RequestProvider get_request_;
  TimePoint deadline_;
  Duration attempt_timeout_;
  ResponseCallback on_response_;
  ResponseCallback on_unavailable_;
  std::unique_ptr<Timer> timer_;
  std::vector<LinkState> link_states_;
  std::size_t controller_index_;  // Of the current attempt, or of the next one unless is_waiting_.
  bool is_waiting_ = false;
  std::size_t failure_count_ = 0;
  Backoff round_backoff_{kMinRoundDelay, kMaxRoundDelay};
  std::string last_cause_ = "no response";
  std::string leader_cause_;
};

bool ControllerSession::Link::open_connection() {
  const TimePoint now = session_.runtime_.now();
  if (connection_ && now - unanswered_since_.value_or(now) > kLinkTimeout) {
    on_closed(*connection_, "no response");
  }
  if (!connection_) {
    connection_ = session_.runtime_.connect(address_, Role::kController, *this);
    is_connected_ = false;
    unanswered_since_ = now;
  }
  set_idle_timeout(kIdleTimeout);
  return is_connected_;
}

void ControllerSession::Link::cancel_unused_handshake() {
  if (!is_connected_ && std::ranges::none_of(session_.requests_, [this](const auto& entry) {
        return entry.second->is_connecting(index_);
      })) {
    connection_.reset();
  }
}

void ControllerSession::Link::on_connected(Connection& /*connection*/) {
  is_connected_ = true;
  unanswered_since_.reset();
  for (const auto& [request_id, request] : session_.requests_) {
    request->handle_connection(index_);
  }
}

void ControllerSession::Link::on_message(Connection& connection, const Message& message) {
  unanswered_since_.reset();
  const auto response = message.type == MessageType::kPlacementResponse
                            ? parse_proto<wire::PlacementResponse>(message)
                            : std::nullopt;
  if (!response) {
    on_closed(connection, parse_error(message).description());
  } else if (const auto entry = session_.requests_.find(response->request_id());
             entry != session_.requests_.end()) {
    entry->second->handle_response(index_, *response);
  }
}

void ControllerSession::Link::on_closed(Connection& /*connection*/, const std::string& reason) {
  for (const auto& [request_id, request] : session_.requests_) {
    request->handle_disconnection(index_, reason);
  }
  connection_.reset();
}

ControllerSession::ControllerSession(Runtime& runtime, const std::vector<std::string>& addresses,
                                     std::optional<std::size_t> first_index)
    : runtime_(runtime) {
  if (addresses.empty()) {
    throw std::invalid_argument("addresses is empty; a ControllerSession needs at least one controller");
  }
  for (const std::string& address : addresses) {
    links_.push_back(std::make_unique<Link>(*this, links_.size(), address));
  }
  preferred_index_ = (first_index ? *first_index : runtime.generate_random()) % links_.size();
}

ControllerSession::~ControllerSession() = default;

std::unique_ptr<PlacementRequest> ControllerSession::start_request(MessageType type, std::uint64_t request_id,
                                                                   RequestProvider get_request,
                                                                   Duration timeout, Duration answer_delay,
                                                                   ResponseCallback on_response,
                                                                   ResponseCallback on_unavailable) {
  return std::make_unique<PendingRequest>(*this, type, request_id, std::move(get_request), timeout,
                                          answer_delay, std::move(on_response), std::move(on_unavailable));
}

}  // namespace privacy_relay
