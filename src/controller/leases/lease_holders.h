#pragma once

#include <optional>
#include <set>

#include "controller/registry/registry.h"

namespace privacy_relay::registry {

// Follows the relays that may show frames, including those that cannot reach this controller. A controller
// grants leases only to the relays of its stored roster, and a relay needs the leases of a majority.
class LeaseHolders {
 public:
  LeaseHolders(Runtime& runtime, store::Store& store, const RegistryOptions& options);

  // Absent until the rosters have been read.
  [[nodiscard]] const std::optional<std::set<std::string>>& get_addresses() const { return addresses_; }
  [[nodiscard]] bool may_hold_lease(const std::string& address) const {
    return !addresses_ || addresses_->contains(address);
  }

 private:
  void read_rosters();
  void apply_rosters(const store::StoreResult& result);

  Runtime& runtime_;
  store::Store& store_;
  const RegistryOptions& options_;
  std::optional<std::set<std::string>> addresses_;
  std::int64_t revision_ = 0;
  std::unique_ptr<Timer> read_timer_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace privacy_relay::registry
