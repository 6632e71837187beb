#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/common.pb.h"
#include "protocol/runtime.h"

namespace privacy_relay {

// The relays that request leases from one controller.
class RelayList {
 public:
  // Replaces an earlier connection of the relay at the same address.
  void add_connection(Connection& connection, const wire::RelayEndpoint& endpoint);
  void remove_connection(const Connection& connection);
  void record_request(const Connection& connection, std::uint64_t serial, TimePoint lease_expiry);
  void remove_expired_leases(TimePoint now);

  // These return null if the relay is not connected.
  [[nodiscard]] const std::string* find_address(const Connection& connection) const;
  [[nodiscard]] Connection* find_connection(const std::string& address) const;
  // The connected relays whose last request was made at `min_serial` or later.
  [[nodiscard]] std::vector<const wire::RelayEndpoint*> list_responsive_relays(
      std::uint64_t min_serial) const;
  [[nodiscard]] std::vector<std::string> list_leased_addresses() const;
  // Changes whenever list_leased_addresses() does.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }

 private:
  struct Relay {
    wire::RelayEndpoint endpoint;
    Connection* connection = nullptr;
    std::uint64_t last_serial = 0;
    std::optional<TimePoint> lease_expiry;
  };

  std::map<std::string, Relay> relays_;  // By address.
  absl::flat_hash_map<const Connection*, Relay*> relays_by_connection_;
  std::uint64_t version_ = 0;
};

}  // namespace privacy_relay
