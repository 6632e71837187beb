#include "client/api/direct_override_sender.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/codec.h"
#include "protocol/relay_identity.h"

namespace privacy_relay {
namespace {

constexpr Duration kRetryDelay = 100ms;

}  // namespace

// Repeats the request, because the relay's storage state and rosters change.
class DirectOverrideSender::Link : public ConnectionHandler {
 public:
  Link(DirectOverrideSender& owner, std::string address)
      : owner_(owner),
        address_(std::move(address)),
        retry_timer_(owner.runtime_.create_timer([this] { send_request(); })) {
    send_request();
  }

  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  void send_request() {
    if (!connection_) {
      connection_ = owner_.runtime_.connect(address_, Role::kRelay, *this);
    }
    send_proto(*connection_, MessageType::kDirectOverride, owner_.request_);
  }

  void on_message(Connection& connection, const Message& message) override {
    const auto status = parse_proto<wire::DirectOverrideStatus>(message);
    if (message.type != MessageType::kDirectOverrideStatus || !status) {
      on_closed(connection, parse_error(message).description());
      return;
    }
    error_.clear();
    owner_.apply_status(*status);
    retry_timer_->arm_at(owner_.runtime_.now() + kRetryDelay);
  }

  void on_closed(Connection& /*connection*/, const std::string& reason) override {
    error_ = reason;
    connection_.reset();
    retry_timer_->arm_at(owner_.runtime_.now() + kRetryDelay);
  }

  DirectOverrideSender& owner_;
  std::string address_;
  std::string error_ = "no answer";
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<Timer> retry_timer_;
};

DirectOverrideSender::DirectOverrideSender(Runtime& runtime, const std::vector<std::string>& seed_addresses,
                                           wire::DirectOverride request)
    : runtime_(runtime), request_(std::move(request)) {
  for (const std::string& address : seed_addresses) {
    add_link(address);
  }
}

DirectOverrideSender::~DirectOverrideSender() = default;

void DirectOverrideSender::add_link(const std::string& address) {
  if (!links_.contains(address)) {
    links_[address] = std::make_unique<Link>(*this, address);
  }
}

void DirectOverrideSender::apply_status(const wire::DirectOverrideStatus& status) {
  storage_states_[status.identity()] = status.storage();
  std::vector<Roster>& rosters = rosters_[status.cell_id()];
  rosters.resize(std::max<std::size_t>(rosters.size(), status.rosters_size()));
  for (int index = 0; index < status.rosters_size(); ++index) {
    const wire::KnownRoster& known = status.rosters(index);
    Roster& roster = rosters[index];
    if (known.version() > roster.version || (known.version() == roster.version && roster.relays.empty())) {
      roster.version = known.version();
      roster.relays = {known.relays().begin(), known.relays().end()};
    }
    if (known.has_delegation() && status.storage() == wire::DirectOverrideStatus::STORAGE_DURABLE) {
      roster.confirmed_relays.insert(status.identity());
    }
    for (const auto* identities : {&known.relays(), &known.group_members()}) {
      for (const std::string& identity : *identities) {
        add_link(get_relay_address(identity));
      }
    }
  }
}

bool DirectOverrideSender::Roster::is_confirmed() const {
  return !relays.empty() && std::ranges::includes(confirmed_relays, relays);
}

bool DirectOverrideSender::is_complete() const {
  return std::ranges::any_of(rosters_, [](const auto& cell) {
    return std::ranges::count_if(cell.second, &Roster::is_confirmed) > std::ssize(cell.second) / 2;
  });
}

std::string DirectOverrideSender::describe_failure(const std::string& identity) const {
  const auto state = storage_states_.find(identity);
  if (state == storage_states_.end()) {
    const std::string& error = links_.at(get_relay_address(identity))->get_error();
    return error.empty() ? "another relay answers at its address" : error;
  }
  switch (state->second) {
    case wire::DirectOverrideStatus::STORAGE_PENDING:
      return "applied, but not on its disk yet";
    case wire::DirectOverrideStatus::STORAGE_DURABLE:
      return "applied, but it cannot tell which relays have joined, because it has had no lease since its "
             "start or for max_outage_ms";
    default:
      return "applied, but it cannot write its state directory";
  }
}

std::string DirectOverrideSender::describe_failures() const {
  std::map<std::string, std::string> failures;  // By address.
  std::vector<Roster> rosters;
  for (const auto& [cell_id, cell_rosters] : rosters_) {
    rosters.insert(rosters.end(), cell_rosters.begin(), cell_rosters.end());
  }
  for (const Roster& roster : rosters) {
    for (const std::string& identity : roster.relays) {
      if (!roster.confirmed_relays.contains(identity)) {
        failures[get_relay_address(identity)] = describe_failure(identity);
      }
    }
  }
  if (failures.empty()) {
    for (const auto& [address, link] : links_) {
      failures[address] =
          link->get_error().empty() ? "it has no list of the other relays" : link->get_error();
    }
  }
  std::string lines;
  for (const auto& [address, failure] : failures) {
    lines += fmt::format("\n  relay {}: {}", address, failure);
  }
  return lines;
}

}  // namespace privacy_relay
