#pragma once

#include <memory>
#include <optional>
#include <string>

#include "protocol/runtime.h"
#include "store/client/store.h"

namespace privacy_relay::registry {

// A restarted controller has forgotten the leases that it granted, so it confirms nothing until they have
// expired. Their duration is in the store: the configuration may have changed, and a controller that has
// never run need not wait.
class RestartGuard {
 public:
  // `has_run_before` makes it wait for `lease` if the store has no duration.
  RestartGuard(Runtime& runtime, store::Store& store, std::size_t controller_index, Duration lease,
               bool has_run_before);

  // Must be called for each change. The store is read and written only while it is verified.
  void set_store_verified(bool is_verified);

  // True once the store has recorded that this controller may hold leases of the configured duration.
  [[nodiscard]] bool can_grant() const { return confirmation_start_time_.has_value(); }
  [[nodiscard]] bool can_confirm() const {
    return confirmation_start_time_ && runtime_.now() >= *confirmation_start_time_;
  }

 private:
  void record_lease();
  void on_result(const store::StoreResult& result);

  Runtime& runtime_;
  store::Store& store_;
  std::string key_;
  std::chrono::milliseconds lease_;
  TimePoint start_time_;
  std::int64_t key_revision_ = 0;
  std::chrono::milliseconds previous_lease_{};
  std::optional<TimePoint> confirmation_start_time_;
  std::unique_ptr<Timer> retry_timer_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace privacy_relay::registry
