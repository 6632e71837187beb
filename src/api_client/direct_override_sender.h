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

  // True once every relay that may hold a lease has applied the override, and most have finished storing it.
  // A relay that does not answer may be running with the controllers on the other side of a partition.
  [[nodiscard]] bool is_complete() const;
  // True if a relay has the override on its disk.
  [[nodiscard]] bool is_durable() const {
    return count_storage(wire::DirectOverrideStatus::STORAGE_DURABLE) > 0;
  }
  [[nodiscard]] std::size_t count_confirmations() const { return storage_states_.size(); }
  // Names what is_complete() waits for, one line for each relay.
  [[nodiscard]] std::string describe_failures() const;

 private:
  class Link;

  void add_link(const std::string& address);
  void apply_status(const wire::DirectOverrideStatus& status);
  [[nodiscard]] std::size_t count_storage(wire::DirectOverrideStatus::Storage storage) const;

  Runtime& runtime_;
  wire::DirectOverride request_;
  std::map<std::string, std::unique_ptr<Link>> links_;
  // These are by advertised address, which a seed need not be.
  std::map<std::string, wire::DirectOverrideStatus::Storage> storage_states_;
  std::set<std::string> unconfirmed_addresses_;
  bool has_all_relays_ = false;
};

}  // namespace privacy_relay
