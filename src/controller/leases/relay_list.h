#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "protocol/common.pb.h"
#include "protocol/runtime.h"

namespace privacy_relay::registry {

// The relays that request leases from one controller process.
class RelayList {
 public:
  struct Relay {
    std::string identity;
    wire::RelayEndpoint endpoint;
    Connection* connection = nullptr;
    std::optional<std::uint64_t> first_serial;  // Of its first request after a connection or a silence.
    std::uint64_t last_serial = 0;
    std::uint64_t last_grant_serial = 0;  // 0 if it has only waited for its admission.
    TimePoint lease_expiry = TimePoint::min();
    TimePoint accepted_grant_time = TimePoint::min();  // When the last grant that it has accepted was sent.
    std::deque<std::uint64_t> unanswered_roster_versions;  // Of the fences on `connection`, oldest first.
  };

  // A relay that makes no request for `max_silent_periods` serials is unresponsive.
  explicit RelayList(std::uint64_t max_silent_periods) : max_silent_periods_(max_silent_periods) {}

  // Replaces an earlier connection of the same relay.
  void add_connection(Connection& connection, const std::string& identity,
                      const wire::RelayEndpoint& endpoint);
  void remove_connection(const Connection& connection);
  // Requires that find_relay() finds `connection`.
  void record_request(const Connection& connection, std::uint64_t serial, TimePoint lease_expiry);
  // Removes the disconnected relays for which `has_lease_ended` is true.
  void remove_relays(const std::function<bool(const Relay&)>& has_lease_ended);

  // These return null if the relay is not connected.
  [[nodiscard]] Relay* find_relay(const Connection& connection) const;
  [[nodiscard]] Relay* find_relay(const std::string& identity) const;
  [[nodiscard]] const std::map<std::string, Relay>& get_relays() const { return relays_; }
  [[nodiscard]] bool is_responsive(const Relay& relay, std::uint64_t serial) const {
    return relay.connection != nullptr && relay.first_serial &&
           relay.last_serial + max_silent_periods_ >= serial;
  }

 private:
  std::uint64_t max_silent_periods_;
  std::map<std::string, Relay> relays_;  // By identity.
  absl::flat_hash_map<const Connection*, Relay*> relays_by_connection_;
};

}  // namespace privacy_relay::registry
