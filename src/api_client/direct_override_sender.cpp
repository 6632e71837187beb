#include "api_client/direct_override_sender.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/codec.h"

namespace privacy_relay {
namespace {

constexpr Duration kRetryDelay = 100ms;

}  // namespace

// Repeats the request until its relay has stored the override.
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
    error_ = "the relay has no list of the other relays";
    owner_.apply_status(*status);
    if (status->storage() == wire::DirectOverrideStatus::STORAGE_PENDING) {
      retry_timer_->arm_at(owner_.runtime_.now() + kRetryDelay);
    } else {
      connection_.reset();
    }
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
  storage_states_[status.address()] = status.storage();
  unconfirmed_addresses_.erase(status.address());
  has_all_relays_ = has_all_relays_ || status.has_all_relays();
  for (const std::string& address : status.relay_addresses()) {
    if (!storage_states_.contains(address)) {
      unconfirmed_addresses_.insert(address);
      add_link(address);
    }
  }
}

std::size_t DirectOverrideSender::count_storage(wire::DirectOverrideStatus::Storage storage) const {
  return std::ranges::count_if(storage_states_,
                               [storage](const auto& entry) { return entry.second == storage; });
}

bool DirectOverrideSender::is_complete() const {
  return has_all_relays_ && unconfirmed_addresses_.empty() &&
         count_storage(wire::DirectOverrideStatus::STORAGE_PENDING) <=
             count_storage(wire::DirectOverrideStatus::STORAGE_DURABLE) / 2;
}

std::string DirectOverrideSender::describe_failures() const {
  std::string lines;
  for (const auto& [address, link] : links_) {
    const auto state = storage_states_.find(address);
    if (state != storage_states_.end() && state->second == wire::DirectOverrideStatus::STORAGE_PENDING) {
      lines += fmt::format("\n  relay {}: applied, but not on its disk yet", address);
    } else if (unconfirmed_addresses_.contains(address) ||
               (!has_all_relays_ && unconfirmed_addresses_.empty())) {
      lines += fmt::format("\n  relay {}: {}", address, link->get_error());
    }
  }
  return lines;
}

}  // namespace privacy_relay
