#include "client/stream/relay_pool.h"

#include <algorithm>
#include <utility>

#include "protocol/codec.h"

namespace privacy_relay {
namespace {

constexpr Duration kLivenessPeriod = 100ms;
// Silence before a ping, on a link that receives frames and on one that only watches.
constexpr Duration kReceiverPingDelay = 200ms;
constexpr Duration kWatcherPingDelay = 2s;
// Silence after a ping until the link counts as unresponsive, and until it is closed. The first is at least
// the duration of the handshake, which is two round trips.
constexpr Duration kMinPongTimeout = 300ms;
constexpr Duration kReconnectTimeout = 3s;
constexpr Duration kMinReconnectDelay = 20ms;
constexpr Duration kMaxReconnectDelay = 500ms;

}  // namespace

RelayLink::RelayLink(RelayPool& pool, std::string address)
    : pool_(pool),
      address_(std::move(address)),
      pong_timeout_(kMinPongTimeout),
      backoff_(kMinReconnectDelay, kMaxReconnectDelay),
      liveness_timer_(pool.runtime_, kLivenessPeriod, [this] { check_liveness(); }) {}

RelayLink::~RelayLink() {
  pool_.links_.erase(address_);
}

std::unique_ptr<Connection> RelayLink::connect() {
  connect_time_ = pool_.runtime_.now();
  std::unique_ptr<Connection> connection = pool_.runtime_.connect(address_, Role::kRelay, *this);
  if (!pool_.is_reading_enabled_) {
    connection->set_reading_enabled(false);
  }
  return connection;
}

std::uint32_t RelayLink::subscribe(wire::Subscribe request, LinkObserver& observer) {
  if (!connection_) {
    connection_ = connect();
  }
  request.set_subscription_id(++last_subscription_id_);
  subscriptions_[last_subscription_id_] = {&observer, request.is_watch()};
  receiver_count_ += request.is_watch() ? 0 : 1;
  send_proto(*connection_, MessageType::kSubscribe, request);
  return last_subscription_id_;
}

LinkObserver* RelayLink::remove_subscription(std::uint32_t subscription_id) {
  const auto entry = subscriptions_.find(subscription_id);
  if (entry == subscriptions_.end()) {
    return nullptr;
  }
  LinkObserver* observer = entry->second.observer;
  receiver_count_ -= entry->second.is_watch ? 0 : 1;
  subscriptions_.erase(entry);
  return observer;
}

void RelayLink::unsubscribe(std::uint32_t subscription_id) {
  if (remove_subscription(subscription_id) == nullptr) {
    return;
  }
  wire::Unsubscribe request;
  request.set_subscription_id(subscription_id);
  send_proto(*connection_, MessageType::kUnsubscribe, request);
}

void RelayLink::set_reading_enabled(bool is_enabled) {
  replacement_.reset();
  if (connection_) {
    connection_->set_reading_enabled(is_enabled);
  }
}

bool RelayLink::is_responsive() const {
  return connection_ && silence_ - ping_silence_.value_or(silence_) < pong_timeout_;
}

// Restarting a slow handshake would only move it to the end of an overloaded relay's queue.
void RelayLink::on_connected(Connection& connection) {
  if (&connection == replacement_.get()) {
    send_proto(connection, MessageType::kPing, wire::Ping{});
    return;
  }
  is_connected_ = true;
  received_bytes_ = connection.get_received_bytes();
  pong_timeout_ = std::clamp(pool_.runtime_.now() - connect_time_, kMinPongTimeout, kReconnectTimeout / 2);
  silence_ = ping_silence_.value_or(silence_);
}

void RelayLink::on_message(Connection& connection, const Message& message) {
  if (&connection == replacement_.get()) {
    std::unique_ptr<Connection> replacement = std::move(replacement_);
    disconnect(std::nullopt);
    connection_ = std::move(replacement);
    is_connected_ = true;
    return;
  }
  record_input();
  backoff_.reset();
  bool is_valid = message.type == MessageType::kPong;
  if (message.type == MessageType::kOutputFrame) {
    const auto header = parse_header<OutputFrameHeader>(message);
    is_valid = header.has_value();
    if (LinkObserver* observer = header ? find_observer(header->subscription_id) : nullptr) {
      observer->on_output(*header, message);
    }
  } else if (message.type == MessageType::kSubscriptionUpdate) {
    is_valid = handle_proto<wire::SubscriptionUpdate>(message, [this](const auto& update) {
      // After an error, an Unsubscribe would count against the read limit of the whole connection.
      const std::uint32_t id = update.subscription_id();
      if (LinkObserver* observer = update.has_error() ? remove_subscription(id) : find_observer(id)) {
        observer->on_update(update);
      }
    });
  }
  if (!is_valid) {
    disconnect(parse_error(message));
  }
}

void RelayLink::on_closed(Connection& connection, const std::string& reason) {
  failure_cause_ = reason;
  if (&connection == replacement_.get()) {
    replacement_.reset();
  } else {
    disconnect(std::nullopt);
  }
}

LinkObserver* RelayLink::find_observer(std::uint32_t subscription_id) const {
  const auto entry = subscriptions_.find(subscription_id);
  return entry == subscriptions_.end() ? nullptr : entry->second.observer;
}

void RelayLink::record_input() {
  received_bytes_ = connection_->get_received_bytes();
  replacement_.reset();
  silence_ = {};
  ping_silence_.reset();
}

void RelayLink::check_liveness() {
  if (!connection_ || !pool_.is_reading_enabled_) {
    return;
  }
  // A large frame takes many round trips while TCP starts slowly.
  if (is_connected_ && connection_->get_received_bytes() != received_bytes_) {
    record_input();
  }
  const bool was_responsive = is_responsive();
  silence_ += kLivenessPeriod;
  if (!ping_silence_) {
    ping_if_silent_for(receiver_count_ > 0 ? kReceiverPingDelay : kWatcherPingDelay);
  } else if (is_connected_ && silence_ - *ping_silence_ >= kReconnectTimeout) {
    disconnect(std::nullopt);
  } else if (was_responsive && !is_responsive()) {
    if (is_connected_) {
      replacement_ = connect();
    }
    for (const auto& [subscription_id, entry] : subscriptions_) {
      entry.observer->on_link_silent();
    }
  }
}

void RelayLink::check_liveness_early() {
  ping_if_silent_for(kReceiverPingDelay);
}

void RelayLink::ping_if_silent_for(Duration delay) {
  if (connection_ && !ping_silence_ && silence_ >= delay) {
    send_proto(*connection_, MessageType::kPing, wire::Ping{});
    ping_silence_ = silence_;
  }
}

void RelayLink::disconnect(const std::optional<wire::Error>& error) {
  connection_.reset();
  replacement_.reset();
  is_connected_ = false;
  silence_ = {};
  ping_silence_.reset();
  receiver_count_ = 0;
  reconnect_time_ = pool_.runtime_.now() + backoff_.take_delay();
  for (const auto& [subscription_id, entry] : std::exchange(subscriptions_, {})) {
    entry.observer->on_link_lost(error);
  }
}

std::shared_ptr<RelayLink> RelayPool::acquire_link(const std::string& address) {
  std::weak_ptr<RelayLink>& entry = links_[address];
  std::shared_ptr<RelayLink> link = entry.lock();
  if (!link) {
    link = std::make_shared<RelayLink>(*this, address);
    entry = link;
  }
  return link;
}

void RelayPool::set_reading_enabled(bool is_enabled) {
  if (std::exchange(is_reading_enabled_, is_enabled) == is_enabled) {
    return;
  }
  resume_time_ = runtime_.now();
  for (const auto& [address, link] : links_) {
    link.lock()->set_reading_enabled(is_enabled);
  }
}

}  // namespace privacy_relay
