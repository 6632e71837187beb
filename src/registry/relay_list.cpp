#include "registry/relay_list.h"

namespace privacy_relay::registry {

void RelayList::add_connection(Connection& connection, const wire::RelayEndpoint& endpoint) {
  remove_connection(connection);
  Relay& relay = relays_[endpoint.address()];
  relays_by_connection_.erase(relay.connection);
  relay.endpoint = endpoint;
  relay.connection = &connection;
  relay.first_serial.reset();
  relays_by_connection_[&connection] = &relay;
}

void RelayList::remove_connection(const Connection& connection) {
  if (const auto node = relays_by_connection_.extract(&connection)) {
    node.mapped()->connection = nullptr;
  }
}

void RelayList::record_request(const Connection& connection, std::uint64_t serial, TimePoint lease_expiry) {
  if (const auto entry = relays_by_connection_.find(&connection); entry != relays_by_connection_.end()) {
    Relay& relay = *entry->second;
    version_ += relay.lease_expiry ? 0 : 1;
    if (!is_responsive(relay, serial)) {
      relay.first_serial = serial;
    }
    relay.last_serial = serial;
    relay.lease_expiry = lease_expiry;
  }
}

void RelayList::remove_expired_leases(TimePoint now) {
  for (auto position = relays_.begin(); position != relays_.end();) {
    Relay& relay = position->second;
    if (relay.lease_expiry && *relay.lease_expiry <= now) {
      relay.lease_expiry.reset();
      ++version_;
    }
    position = relay.connection == nullptr && !relay.lease_expiry ? relays_.erase(position) : ++position;
  }
}

const std::string* RelayList::find_address(const Connection& connection) const {
  const auto entry = relays_by_connection_.find(&connection);
  return entry == relays_by_connection_.end() ? nullptr : &entry->second->endpoint.address();
}

Connection* RelayList::find_connection(const std::string& address) const {
  const auto entry = relays_.find(address);
  return entry == relays_.end() ? nullptr : entry->second.connection;
}

std::vector<const wire::RelayEndpoint*> RelayList::list_responsive_relays(std::uint64_t serial) const {
  std::vector<const wire::RelayEndpoint*> endpoints;
  for (const auto& [address, relay] : relays_) {
    if (is_responsive(relay, serial)) {
      endpoints.push_back(&relay.endpoint);
    }
  }
  return endpoints;
}

std::uint64_t RelayList::count_responsive_periods(const std::string& address, std::uint64_t serial) const {
  const auto entry = relays_.find(address);
  return entry != relays_.end() && is_responsive(entry->second, serial)
             ? serial - entry->second.first_serial.value_or(serial)
             : 0;
}

std::vector<std::string> RelayList::list_leased_addresses() const {
  std::vector<std::string> addresses;
  for (const auto& [address, relay] : relays_) {
    if (relay.lease_expiry) {
      addresses.push_back(address);
    }
  }
  return addresses;
}

}  // namespace privacy_relay::registry
