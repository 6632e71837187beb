#include "controller/leases/membership_guard.h"

#include <spdlog/spdlog.h>

#include "controller/registry/guarded_store_call.h"
#include "controller/registry/store_format.h"

namespace privacy_relay::registry {
namespace {

constexpr Duration kRetryDelay = 50ms;

}  // namespace

MembershipGuard::MembershipGuard(Runtime& runtime, store::Store& store, RegistryOptions options,
                                 std::function<void(bool)> on_change)
    : runtime_(runtime),
      store_(store),
      options_(std::move(options)),
      on_change_(std::move(on_change)),
      retry_timer_(runtime.create_timer([this] { write_membership({}, 0); })) {}

void MembershipGuard::set_store_verified(bool is_verified) {
  lifetime_ = std::make_shared<bool>();  // Discards the result of a transaction in flight.
  retry_timer_->cancel();
  if (is_verified) {
    write_membership({}, 0);
  } else {
    on_change_(false);
  }
}

void MembershipGuard::write_membership(wire::StoredControllers controllers, std::int64_t key_revision) {
  controllers.set_deployment_id(options_.deployment_id);
  while (controllers.addresses_size() < std::ssize(options_.controller_addresses)) {
    controllers.add_addresses();
  }
  controllers.set_addresses(static_cast<int>(options_.controller_index), get_own_address());
  const std::string key = get_controllers_key();
  execute_guarded(store_, lifetime_,
                  {.conditions = {{key, key_revision}},
                   .puts = {{key, controllers.SerializeAsString()}},
                   .reads = {{.begin_key = key}}},
                  [this](const store::StoreResult& result) { on_result(result); });
}

void MembershipGuard::on_result(const store::StoreResult& result) {
  if (!result.error.empty() || result.ranges[0].empty()) {
    retry_timer_->arm_at(runtime_.now() + kRetryDelay);
    return;
  }
  const store::StoreEntry& entry = result.ranges[0].front();
  wire::StoredControllers stored;
  if (!stored.ParseFromString(entry.value) || stored.deployment_id() != options_.deployment_id) {
    write_membership({}, entry.modification_revision);
    return;
  }
  refusal_ = find_conflict(stored);
  if (!refusal_.empty()) {
    spdlog::critical("registry alarm: {}", refusal_);
  } else if (stored.addresses(static_cast<int>(options_.controller_index)) == get_own_address()) {
    on_change_(true);
  } else {
    write_membership(std::move(stored), entry.modification_revision);
  }
}

std::string MembershipGuard::find_conflict(const wire::StoredControllers& stored) const {
  if (stored.addresses_size() != std::ssize(options_.controller_addresses)) {
    return fmt::format(
        "the configuration has {} controllers, but the cluster has {}; to change that number, stop every "
        "relay and controller, and change registry.deployment_id",
        options_.controller_addresses.size(), stored.addresses_size());
  }
  const std::string& address = stored.addresses(static_cast<int>(options_.controller_index));
  if (!address.empty() && address != get_own_address() && address != options_.replaced_address) {
    return fmt::format(
        "controller {0} was at {1}, and may still grant leases there; once that process has stopped for "
        "good, start this one with --replaces {1}",
        options_.controller_index, address);
  }
  return {};
}

}  // namespace privacy_relay::registry
