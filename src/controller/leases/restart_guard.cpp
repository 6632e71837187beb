#include "controller/leases/restart_guard.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "controller/registry/guarded_store_call.h"
#include "controller/registry/store_format.h"

namespace privacy_relay::registry {
namespace {

constexpr Duration kRetryDelay = 50ms;

}  // namespace

RestartGuard::RestartGuard(Runtime& runtime, store::Store& store, std::size_t controller_index,
                           Duration lease, bool has_run_before)
    : runtime_(runtime),
      store_(store),
      key_(get_lease_key(controller_index)),
      lease_(std::chrono::ceil<std::chrono::milliseconds>(lease)),
      start_time_(runtime.now()),
      previous_lease_(has_run_before ? lease_ : 0ms),
      retry_timer_(runtime.create_timer([this] { record_lease(); })) {}

void RestartGuard::set_store_verified(bool is_verified) {
  lifetime_ = std::make_shared<bool>();  // Discards the result of a transaction in flight.
  retry_timer_->cancel();
  if (is_verified) {
    key_revision_ = 0;
    confirmation_start_time_.reset();
    record_lease();
  }
}

void RestartGuard::record_lease() {
  // This process may exit before the earlier leases have expired, so the stored value decreases only then.
  if (can_confirm()) {
    previous_lease_ = {};
  }
  execute_guarded(store_, lifetime_,
                  {.conditions = {{key_, key_revision_}},
                   .puts = {{key_, std::to_string(std::max(lease_, previous_lease_).count())}},
                   .reads = {{.begin_key = key_}}},
                  [this](const store::StoreResult& result) { on_result(result); });
}

void RestartGuard::on_result(const store::StoreResult& result) {
  if (!result.error.empty()) {
    retry_timer_->arm_at(runtime_.now() + kRetryDelay);
    return;
  }
  if (result.conditions_held) {
    confirmation_start_time_ = confirmation_start_time_.value_or(start_time_ + previous_lease_);
    if (previous_lease_ > lease_) {
      retry_timer_->arm_at(*confirmation_start_time_);
    }
    return;
  }
  key_revision_ = 0;
  for (const store::StoreEntry& entry : result.ranges[0]) {
    std::uint32_t milliseconds = 0;
    previous_lease_ =
        absl::SimpleAtoi(entry.value, &milliseconds) ? std::chrono::milliseconds(milliseconds) : lease_;
    key_revision_ = entry.modification_revision;
  }
  record_lease();
}

}  // namespace privacy_relay::registry
