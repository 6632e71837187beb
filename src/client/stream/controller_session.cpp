#include "client/stream/controller_session.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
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
constexpr Duration kMinRedirectDelay = 10ms;
// One failed controller does not make a request ask another cell.
constexpr std::size_t kProbeFailureCount = 2;
// After another cell has confirmed the owner. It bounds the load that the clients of a failed cell cause.
constexpr Duration kConfirmedProbePeriod = 10s;
// Of addresses that were passed without a cell.
constexpr CellId kUnknownCell{kMaxCellCount};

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
  PendingRequest(ControllerSession& session, MessageType type, std::uint64_t request_id, CreatorId creator,
                 RequestProvider get_request, Duration timeout, Duration answer_delay,
                 ResponseCallback on_response, ResponseCallback on_unavailable)
      : session_(session),
        type_(type),
        request_id_(request_id),
        creator_(creator),
        get_request_(std::move(get_request)),
        deadline_(session.runtime_.now() + timeout),
        attempt_timeout_(kAttemptTimeout + answer_delay),
        on_response_(std::move(on_response)),
        on_unavailable_(std::move(on_unavailable)),
        timer_(session.runtime_.create_timer([this] { on_timer(); })) {
    session_.requests_[request_id_] = this;
    select_cell(session_.directory_.get_cell(creator_));
    start_attempt();
  }
  ~PendingRequest() override { session_.requests_.erase(request_id_); }

  void handle_response(std::size_t link_index, const wire::PlacementResponse& response) {
    if (response.is_pending()) {
      record_owner(link_index);
      wait_for_controller(link_index, kPendingTimeout);
      return;
    }
    link_states_[link_index] = LinkState::kUnused;
    const wire::Error& error = response.error();
    if (error.code() == wire::WRONG_CELL) {
      follow_redirect(link_index, response);
    } else if (error.code() == wire::NOT_LEADER) {
      fail_attempt(link_index, error.description());
    } else if (error.code() == wire::UNAVAILABLE) {
      leader_cause_ = error.description();
      on_unavailable_(response);
      fail_attempt(link_index, error.description(), std::chrono::milliseconds(error.retry_after_ms()),
                   response.is_authoritative());
    } else {
      if (!response.has_error()) {
        record_owner(link_index);
        get_cell().preferred_position = find_position(link_index).value_or(0);
      }
      if (type_ == MessageType::kAdmitRequest) {
        session_.links_[link_index]->set_idle_timeout(kIdleTimeoutAfterGrant);
      }
      complete(response);
    }
  }

  // The first handshake to complete gets the request, also if its attempt has timed out.
  void handle_connection(std::size_t link_index) {
    if (is_connecting(link_index)) {
      send_request(link_index);
    }
  }

  void handle_disconnection(std::size_t link_index, const std::string& reason) {
    link_states_.erase(link_index);
    fail_attempt(link_index, reason);
  }

  [[nodiscard]] bool is_connecting(std::size_t link_index) const {
    const auto entry = link_states_.find(link_index);
    return entry != link_states_.end() && entry->second == LinkState::kConnecting;
  }

 private:
  enum class LinkState : std::uint8_t { kUnused, kConnecting, kSent };

  [[nodiscard]] Cell& get_cell() { return session_.cells_.at(cell_id_); }
  [[nodiscard]] std::optional<std::size_t> find_position(std::size_t link_index) {
    const std::vector<std::size_t>& indexes = get_cell().link_indexes;
    const auto entry = std::ranges::find(indexes, link_index);
    return entry == indexes.end() ? std::nullopt : std::optional<std::size_t>(entry - indexes.begin());
  }

  void select_cell(CellId id) {
    cell_id_ = id;
    link_index_ = get_cell().link_indexes[get_cell().preferred_position % get_cell().link_indexes.size()];
    failure_count_ = 0;
  }

  // The controller serves the request, so its cell owns the shard.
  void record_owner(std::size_t link_index) {
    for (const auto& [id, cell] : session_.cells_) {
      if (!find_position(link_index) && std::ranges::count(cell.link_indexes, link_index) > 0) {
        session_.directory_.set_cell(creator_, id);
        select_cell(id);
      }
    }
  }

  void follow_redirect(std::size_t link_index, const wire::PlacementResponse& response) {
    const auto& addresses = response.redirect().controller_addresses();
    const CellId owner{response.redirect().cell_id()};
    const TimePoint now = session_.runtime_.now();
    if (owner == cell_id_ && !find_position(link_index)) {
      session_.next_probe_times_[get_shard(creator_)] = now + kConfirmedProbePeriod;
      return;
    }
    if (addresses.empty() || to_integer(owner) >= kMaxCellCount) {
      fail_attempt(link_index, response.error().description());
      return;
    }
    // Configured addresses may be those of a proxy, so they stay unless they lead to another cell.
    if (owner == cell_id_ || !session_.cells_.contains(owner)) {
      session_.set_addresses({owner, {addresses.begin(), addresses.end()}},
                             session_.runtime_.generate_random());
    }
    session_.directory_.set_cell(creator_, owner);
    last_cause_ = response.error().description();
    // While a shard moves, a controller of its new cell may still name the old one.
    const bool is_repeated = std::exchange(was_redirected_, true);
    session_.cells_.at(owner).preferred_position += is_repeated ? 1 : 0;
    select_cell(owner);
    is_waiting_ = false;
    timer_->arm_at(std::min(deadline_, now + (is_repeated ? redirect_backoff_.take_delay() : Duration{})));
  }

  // The assumed cell may have failed after it gave the shard away. Any other cell then names the owner.
  void probe_other_cell() {
    const TimePoint now = session_.runtime_.now();
    TimePoint& probe_time = session_.next_probe_times_[get_shard(creator_)];
    if (now < probe_time) {
      return;
    }
    probe_time = now + kAttemptTimeout;
    auto cell = session_.cells_.upper_bound(probed_cell_id_.value_or(
        static_cast<CellId>(session_.runtime_.generate_random() % session_.cells_.size())));
    while (cell == session_.cells_.end() || cell->first == cell_id_) {
      cell = cell == session_.cells_.end() ? session_.cells_.begin() : std::next(cell);
    }
    probed_cell_id_ = cell->first;
    const std::vector<std::size_t>& indexes = cell->second.link_indexes;
    open_link(indexes[session_.runtime_.generate_random() % indexes.size()]);
  }

  // Returns true if it has sent the request.
  bool open_link(std::size_t link_index) {
    const bool is_connected = session_.links_[link_index]->open_connection();
    if (is_connected && link_states_[link_index] != LinkState::kSent) {
      send_request(link_index);
      return true;
    }
    link_states_[link_index] = is_connected ? LinkState::kSent : LinkState::kConnecting;
    return false;
  }

  void start_attempt() {
    if (!find_position(link_index_)) {
      select_cell(cell_id_);  // Its addresses have changed.
    }
    if (!open_link(link_index_)) {
      wait_for_controller(link_index_, kAttemptTimeout);
    }
  }

  void send_request(std::size_t link_index) {
    session_.links_[link_index]->send(type_, serialize_proto(get_request_()));
    link_states_[link_index] = LinkState::kSent;
    if (!find_position(link_index)) {
      return;
    }
    wait_for_controller(link_index, attempt_timeout_);
    for (const std::size_t index : get_cell().link_indexes) {
      if (is_connecting(index)) {
        link_states_[index] = LinkState::kUnused;
        session_.links_[index]->cancel_unused_handshake();
      }
    }
  }

  void wait_for_controller(std::size_t link_index, Duration timeout) {
    link_index_ = link_index;
    is_waiting_ = true;
    timer_->arm_at(std::min(deadline_, session_.runtime_.now() + timeout));
  }

  void fail_attempt(std::size_t link_index, const std::string& cause, Duration retry_delay = {},
                    bool keeps_controller = false) {
    if (link_index != link_index_ || !is_waiting_) {
      return;
    }
    is_waiting_ = false;
    last_cause_ = fmt::format("{}: {}", session_.links_[link_index]->get_address(), cause);
    Cell& cell = get_cell();
    const std::size_t controller_count = cell.link_indexes.size();
    const std::size_t position = find_position(link_index).value_or(0);
    const std::size_t next_position = (position + (keeps_controller ? 0 : 1)) % controller_count;
    link_index_ = cell.link_indexes[next_position];
    if (cell.preferred_position % controller_count == position && retry_delay == Duration{}) {
      cell.preferred_position = next_position;
    }
    if (++failure_count_ % controller_count == 0) {
      const Duration round_delay = round_backoff_.take_delay();
      const Duration jitter(session_.runtime_.generate_random() % (round_delay / 2).count());
      retry_delay = std::max(retry_delay, round_delay - jitter);
    }
    should_probe_ = failure_count_ >= kProbeFailureCount && !keeps_controller;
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
      fail_attempt(link_index_, "no response");
    } else {
      // Another request may have learned of a move.
      if (const CellId owner = session_.directory_.get_cell(creator_); owner != cell_id_) {
        select_cell(owner);
      } else if (std::exchange(should_probe_, false) && session_.cells_.size() > 1) {
        probe_other_cell();
      }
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
  CreatorId creator_;
  RequestProvider get_request_;
  TimePoint deadline_;
  Duration attempt_timeout_;
  ResponseCallback on_response_;
  ResponseCallback on_unavailable_;
  std::unique_ptr<Timer> timer_;
  std::map<std::size_t, LinkState> link_states_;
  CellId cell_id_{};
  std::optional<CellId> probed_cell_id_;
  std::size_t link_index_ = 0;  // Of the current attempt, or of the next one unless is_waiting_.
  bool is_waiting_ = false;
  bool was_redirected_ = false;
  bool should_probe_ = false;
  std::size_t failure_count_ = 0;  // In this cell.
  Backoff round_backoff_{kMinRoundDelay, kMaxRoundDelay};
  Backoff redirect_backoff_{kMinRedirectDelay, kMaxRoundDelay};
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
    : ControllerSession(runtime, std::array{CellAddresses{kUnknownCell, addresses}}, first_index) {}

ControllerSession::ControllerSession(Runtime& runtime, std::span<const CellAddresses> cells,
                                     std::optional<std::size_t> first_index)
    : runtime_(runtime), directory_(cells) {
  if (cells.empty() || std::ranges::any_of(cells, [](const auto& cell) { return cell.addresses.empty(); })) {
    throw std::invalid_argument("addresses is empty; a ControllerSession needs at least one controller");
  }
  const std::size_t first_position = first_index ? *first_index : runtime.generate_random();
  for (const CellAddresses& cell : cells) {
    set_addresses(cell, first_position);
  }
}

ControllerSession::~ControllerSession() = default;

void ControllerSession::rotate_controller() {
  for (auto& [id, cell] : cells_) {
    ++cell.preferred_position;
  }
}

void ControllerSession::set_owner(CreatorId creator, const CellAddresses& cell) {
  const auto known = cells_.find(cell.id);
  set_addresses(cell, known != cells_.end() ? known->second.preferred_position : runtime_.generate_random());
  directory_.set_cell(creator, cell.id);
}

void ControllerSession::set_addresses(const CellAddresses& cell, std::size_t first_position) {
  Cell& entry = cells_[cell.id] = {.preferred_position = first_position % cell.addresses.size()};
  for (const std::string& address : cell.addresses) {
    const auto link = std::ranges::find(links_, address, &Link::get_address);
    entry.link_indexes.push_back(link - links_.begin());
    if (link == links_.end()) {
      links_.push_back(std::make_unique<Link>(*this, links_.size(), address));
    }
  }
}

std::unique_ptr<PlacementRequest> ControllerSession::start_request(
    MessageType type, std::uint64_t request_id, CreatorId creator, RequestProvider get_request,
    Duration timeout, Duration answer_delay, ResponseCallback on_response, ResponseCallback on_unavailable) {
  return std::make_unique<PendingRequest>(*this, type, request_id, creator, std::move(get_request), timeout,
                                          answer_delay, std::move(on_response), std::move(on_unavailable));
}

}  // namespace privacy_relay
