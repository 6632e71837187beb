#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/common.pb.h"
#include "protocol/runtime.h"

namespace privacy_relay::registry {

// The relays that request leases from one controller.
class RelayList {
 public:
  // A relay that makes no request for `max_silent_periods` serials is unresponsive.
  explicit RelayList(std::uint64_t max_silent_periods) : max_silent_periods_(max_silent_periods) {}

  // Replaces an earlier connection of the relay at the same address.
  void add_connection(Connection& connection, const wire::RelayEndpoint& endpoint);
  void remove_connection(const Connection& connection);
  void record_request(const Connection& connection, std::uint64_t serial, TimePoint lease_expiry);
  void remove_expired_leases(TimePoint now);

  // These return null if the relay is not connected.
  [[nodiscard]] const std::string* find_address(const Connection& connection) const;
  [[nodiscard]] Connection* find_connection(const std::string& address) const;
  [[nodiscard]] std::vector<const wire::RelayEndpoint*> list_responsive_relays(std::uint64_t serial) const;
  // The number of periods for which the relay has been responsive on its current connection.
  [[nodiscard]] std::uint64_t count_responsive_periods(const std::string& address,
                                                       std::uint64_t serial) const;
  [[nodiscard]] std::vector<std::string> list_leased_addresses() const;
  // Changes whenever list_leased_addresses() does.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }

 private:
  struct Relay {
    wire::RelayEndpoint endpoint;
    Connection* connection = nullptr;
    std::optional<std::uint64_t> first_serial;  // Of its first request after a connection or a silence.
    std::uint64_t last_serial = 0;
    std::optional<TimePoint> lease_expiry;
  };

  [[nodiscard]] bool is_responsive(const Relay& relay, std::uint64_t serial) const {
    return relay.connection != nullptr && relay.first_serial &&
           relay.last_serial + max_silent_periods_ >= serial;
  }

  std::uint64_t max_silent_periods_;
  std::map<std::string, Relay> relays_;  // By address.
  absl::flat_hash_map<const Connection*, Relay*> relays_by_connection_;
  std::uint64_t version_ = 0;
};

}  // namespace privacy_relay::registry
