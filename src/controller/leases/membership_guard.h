#pragma once

#include <functional>
#include <memory>
#include <string>

#include "controller/registry/registry.h"

namespace privacy_relay::registry {

// The majority that grants a relay's leases must intersect the one that confirms a write. That requires one
// number of controllers, and one process for each index. This class registers the controller's address in the
// store, and refuses another number of controllers, or an index whose process may still run elsewhere.
class MembershipGuard {
 public:
  // `on_change` runs when the controller becomes a member of a verified store, and when that ends.
  MembershipGuard(Runtime& runtime, store::Store& store, RegistryOptions options,
                  std::function<void(bool is_member)> on_change);

  // Must be called for each change. The store is read and written only while it is verified.
  void set_store_verified(bool is_verified);
  // Empty unless the controller is refused.
  [[nodiscard]] const std::string& get_refusal() const { return refusal_; }

 private:
  void write_membership(wire::StoredControllers controllers, std::int64_t key_revision);
  void on_result(const store::StoreResult& result);
  [[nodiscard]] std::string find_conflict(const wire::StoredControllers& stored) const;
  [[nodiscard]] const std::string& get_own_address() const {
    return options_.controller_addresses[options_.controller_index];
  }

  Runtime& runtime_;
  store::Store& store_;
  RegistryOptions options_;
  std::function<void(bool)> on_change_;
  std::string refusal_;
  std::unique_ptr<Timer> retry_timer_;
  std::shared_ptr<bool> lifetime_;
};

}  // namespace privacy_relay::registry
