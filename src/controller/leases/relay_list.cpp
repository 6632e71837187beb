#include "controller/leases/relay_list.h"

namespace privacy_relay::registry {

void RelayList::add_connection(Connection& connection, const std::string& identity,
                               const wire::RelayEndpoint& endpoint) {
  remove_connection(connection);
  Relay& relay = relays_[identity];
  relays_by_connection_.erase(relay.connection);
  relay.identity = identity;
  relay.endpoint = endpoint;
  relay.connection = &connection;
  relay.first_serial.reset();
  relay.unanswered_roster_versions.clear();
  relays_by_connection_[&connection] = &relay;
}

void RelayList::remove_connection(const Connection& connection) {
  if (const auto node = relays_by_connection_.extract(&connection)) {
    node.mapped()->connection = nullptr;
  }
}

void RelayList::record_request(const Connection& connection, std::uint64_t serial, TimePoint lease_expiry) {
  Relay& relay = *relays_by_connection_.at(&connection);
  if (!is_responsive(relay, serial)) {
    relay.first_serial = serial;
  }
  relay.last_serial = serial;
  relay.lease_expiry = lease_expiry;
}

void RelayList::remove_relays(const std::function<bool(const Relay&)>& has_lease_ended) {
  std::erase_if(relays_, [&](const auto& entry) {
    return entry.second.connection == nullptr && has_lease_ended(entry.second);
  });
}

RelayList::Relay* RelayList::find_relay(const Connection& connection) const {
  const auto entry = relays_by_connection_.find(&connection);
  return entry == relays_by_connection_.end() ? nullptr : entry->second;
}

RelayList::Relay* RelayList::find_relay(const std::string& identity) const {
  const auto entry = relays_.find(identity);
  return entry == relays_.end() || entry->second.connection == nullptr
             ? nullptr
             : find_relay(*entry->second.connection);
}

}  // namespace privacy_relay::registry
