#include "protocol/relay_links.h"

#include <utility>

#include "protocol/codec.h"

namespace privacy_relay {
namespace {

// A failed link stays in the table until the next cleanup, so this also limits the rate of reconnections.
constexpr Duration kCleanupPeriod = 100ms;
constexpr Duration kIdleTimeout = 30s;
// After a partition, a new connection delivers sooner than one whose retransmissions have backed off.
constexpr Duration kRetransmissionTimeout = 1500ms;
constexpr std::size_t kMaxQueuedBytes = std::size_t{1} << 20U;

}  // namespace

class RelayLinks::Link : public ConnectionHandler {
 public:
  Link(RelayLinks& owner, std::string address)
      : owner_(owner),
        address_(std::move(address)),
        connection_(owner.runtime_.connect(address_, Role::kRelay, *this)) {
    wire::RelayEndpoint identity;
    identity.set_address(owner.own_address_);
    send(MessageType::kRelayIdentity, identity);
  }

  Link(RelayLinks& owner, std::unique_ptr<Connection> connection)
      : owner_(owner), connection_(std::move(connection)) {
    connection_->set_handler(*this);
    connection_->limit_retransmission(kRetransmissionTimeout);
  }

  [[nodiscard]] const std::string& get_address() const { return address_; }
  [[nodiscard]] bool is_unused(TimePoint now) const {
    return !connection_ || now - last_use_time_ > kIdleTimeout;
  }

  void send(MessageType type, const google::protobuf::MessageLite& proto) {
    if (connection_ && connection_->get_queued_bytes() <= kMaxQueuedBytes) {
      last_use_time_ = owner_.runtime_.now();
      send_proto(*connection_, type, proto);
    }
  }

 private:
  void on_connected(Connection& connection) override {
    connection.limit_retransmission(kRetransmissionTimeout);
  }

  void on_message(Connection& /*connection*/, const Message& message) override {
    last_use_time_ = owner_.runtime_.now();
    if (address_.empty()) {
      read_identity(message);
      return;
    }
    for (Observer* observer : owner_.observers_) {
      observer->on_relay_message(address_, message);
    }
  }

  void on_closed(Connection& /*connection*/, const std::string& /*reason*/) override { connection_.reset(); }

  // The newest link replaces an older one for sending, because the peer may have restarted.
  void read_identity(const Message& message) {
    const auto identity = parse_proto<wire::RelayEndpoint>(message);
    if (message.type != MessageType::kRelayIdentity || !identity || identity->address().empty()) {
      send_malformed_error(*connection_, message);
      connection_.reset();
      return;
    }
    address_ = identity->address();
    owner_.links_by_address_[address_] = this;
  }

  RelayLinks& owner_;
  std::string address_;  // Empty until an accepted peer has identified itself.
  TimePoint last_use_time_ = owner_.runtime_.now();
  std::unique_ptr<Connection> connection_;
};

RelayLinks::RelayLinks(Runtime& runtime, std::string own_address)
    : runtime_(runtime),
      own_address_(std::move(own_address)),
      cleanup_timer_(runtime, kCleanupPeriod, [this] { remove_unused_links(); }) {}

RelayLinks::~RelayLinks() = default;

void RelayLinks::add_connection(std::unique_ptr<Connection> connection) {
  links_.emplace_back(*this, std::move(connection));
}

void RelayLinks::send(const std::string& address, MessageType type,
                      const google::protobuf::MessageLite& proto) {
  Link*& link = links_by_address_[address];
  if (link == nullptr) {
    link = &links_.emplace_back(*this, address);
  }
  link->send(type, proto);
}

void RelayLinks::remove_unused_links() {
  const TimePoint now = runtime_.now();
  links_.remove_if([&](const Link& link) {
    if (!link.is_unused(now)) {
      return false;
    }
    if (const auto entry = links_by_address_.find(link.get_address());
        entry != links_by_address_.end() && entry->second == &link) {
      links_by_address_.erase(entry);
    }
    return true;
  });
}

}  // namespace privacy_relay
