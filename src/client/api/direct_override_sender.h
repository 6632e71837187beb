#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "protocol/overrides.pb.h"
#include "protocol/runtime.h"

namespace privacy_relay {

// Forces a creator to black without a controller. It sends the override to the relays at `seed_addresses`,
// and then to every relay that one of them names. `runtime` must present the administrator's certificate.
class DirectOverrideSender {
 public:
  DirectOverrideSender(Runtime& runtime, const std::vector<std::string>& seed_addresses,
                       wire::DirectOverride request);
  ~DirectOverrideSender();

  // True once a majority of one cell's rosters are confirmed, so no relay without the override can have
  // a majority of leases. Only relays whose cell serves the creator confirm. A relay that does not answer may
  // be running behind a partition.
  [[nodiscard]] bool is_complete() const;
  [[nodiscard]] std::size_t count_confirmations() const { return storage_states_.size(); }
  // Names what is_complete() waits for, one line for each relay.
  [[nodiscard]] std::string describe_failures() const;

 private:
  class Link;
  struct Roster {
    [[nodiscard]] bool is_confirmed() const;

    std::uint64_t version = 0;     // The highest that a relay has reported.
    std::set<std::string> relays;  // Of that version; empty while it is unknown.
    std::set<std::string> confirmed_relays;
  };

  void add_link(const std::string& address);
  void apply_status(const wire::DirectOverrideStatus& status);
  [[nodiscard]] std::string describe_failure(const std::string& identity) const;
  [[nodiscard]] std::size_t count_storage(wire::DirectOverrideStatus::Storage storage) const;

  Runtime& runtime_;
  wire::DirectOverride request_;
  std::map<std::string, std::unique_ptr<Link>> links_;                         // By address.
  std::map<std::string, wire::DirectOverrideStatus::Storage> storage_states_;  // By identity.
  std::map<std::uint32_t, std::vector<Roster>> rosters_;  // By cell and controller index.
};

}  // namespace privacy_relay
